// The floor: a loop that writes ready frames to all its sockets in a row, and does nothing else.
#include <fcntl.h>
#include <sys/sendfile.h>

#include <deque>

#include "base/files.h"
#include "client/net/network.h"
#include "common/process.h"
#include "contracts/protocol/frame_reader.h"
#include "recording.h"
#include "sides.h"

namespace duelcast::bench {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

class Listening : public Talk {
 public:
  explicit Listening(Layout layout) : request_(wire::encode(layout)) {}

  void tick(Line& line) override {
    if (!request_.empty()) line.send(std::exchange(request_, {}));
  }
  void received(Line& line, std::span<char> bytes) override {
    while (const auto message = frames_.next(bytes, SIZE_MAX)) line.got_segment(message->payload);
  }

 private:
  std::string request_;
  FrameReader frames_{FrameReader::From::server};
};

using Sockets = std::map<Layout, std::vector<int>>;

void accept_until(Time end, tcp::acceptor& acceptor, Sockets& sockets, std::vector<int>& unnamed) {
  for (Time now; (now = client::steady_now()) < end;) {
    pollfd waiting{acceptor.native_handle(), POLLIN, 0};
    if (poll(&waiting, 1, static_cast<int>((end - now) / 1ms + 1)) <= 0) continue;
    tcp::socket socket = acceptor.accept();
    socket.set_option(tcp::no_delay(true));
    unnamed.push_back(socket.release());
  }
  std::erase_if(unnamed, [&](int socket) {
    Layout layout;
    if (recv(socket, &layout, sizeof layout, MSG_DONTWAIT) != sizeof layout) return false;
    sockets[layout].push_back(socket);
    return true;
  });
}

void send_to_all(const std::vector<int>& sockets, const std::filesystem::path& path, bool from_file) {
  const OpenFile file(path, O_RDONLY);
  const size_t size = file_size(path);
  const std::string frame = from_file ? "" : read_whole_file(path);
  for (const int socket : sockets) {
    off_t offset = 0;
    std::ignore =
        from_file ? sendfile(socket, file.descriptor(), &offset, size) : write(socket, frame.data(), size);
  }
}

}  // namespace

void serve_bare(uint16_t port, const std::filesystem::path& folder, bool from_files) {
  asio::io_context io;
  tcp::acceptor acceptor(io, {asio::ip::address_v4::loopback(), port});
  Sockets sockets;
  std::vector<int> unnamed;
  const Time start = client::steady_now();
  for (Index index = 0;; ++index) {
    accept_until(start + Media().segment() * static_cast<int64_t>(index), acceptor, sockets, unnamed);
    for (const auto& [layout, readers] : sockets) {
      send_to_all(readers, folder / Recording::segment_name(layout, index), from_files);
    }
  }
}

Cost measure_bare(const Case& setup, bool from_files) {
  const Recording recording(setup.media, true);
  const uint16_t port = free_port();
  const Process server({"/proc/self/exe", "serve", std::to_string(port), recording.folder(),
                        from_files ? "sendfile" : "write"});
  wait_for_port(port);
  const auto talk = [](Layout layout) { return std::make_unique<Listening>(layout); };
  return measure({{server.pid(), {{asio::ip::address_v4::loopback(), port}, setup.media, talk}}},
                 setup.viewers, [](Duration span) { std::this_thread::sleep_for(span); })
      .at(0);
}

}  // namespace duelcast::bench
