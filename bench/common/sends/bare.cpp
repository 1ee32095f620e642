// The floor: a loop that writes ready frames to its sockets, answers what is as long as a vote, and does
// nothing else.
#include <fcntl.h>
#include <sys/epoll.h>
#include <sys/sendfile.h>

#include <csignal>
#include <list>

#include "base/descriptor.h"
#include "base/files.h"
#include "client/net/network.h"
#include "common/process.h"
#include "contracts/protocol/frame.h"
#include "contracts/protocol/frame_reader.h"
#include "demo/gateway.h"
#include "fleet/self_signed.h"
#include "recording.h"
#include "runtime/net/tls.h"
#include "runtime/net/tls_session.h"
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
  bool seated() const override { return request_.empty(); }
  void received(Line& line, std::span<char> bytes) override {
    while (const auto message = frames_.next(bytes, SIZE_MAX)) line.got_message(message->payload);
  }

 private:
  std::string request_;
  FrameReader frames_{FrameReader::From::server};
};

// The loop understands nothing from seated viewers, so signals tell it when they rest.
volatile std::sig_atomic_t resting = 1;  // NOLINT(cppcoreguidelines-avoid-non-const-global-variables)

class BareLoop {
 public:
  BareLoop(uint16_t port, std::filesystem::path folder, Bare way, TlsContext tls)
      : acceptor_(io_, {asio::ip::address_v4::loopback(), port}),
        folder_(std::move(folder)),
        from_files_(way == Bare::from_files),
        tls_(std::move(tls)),
        shares_(way == Bare::evenly ? 50 : 1) {
    acceptor_.set_option(tcp::no_delay(true));
    if (way == Bare::evenly) setsockopt(acceptor_.native_handle(), IPPROTO_TCP, TCP_CONGESTION, "bbr", 3);
  }

  [[noreturn]] void run(Duration period) {
    std::vector<std::map<Layout, Frame>> frames(Recording::kLength);
    for (Index index = 0; index < frames.size(); ++index) {
      for (size_t rendition = 0; rendition < kRenditions; ++rendition) {
        const std::filesystem::path path = folder_ / Recording::segment_name(layout_of(rendition), index);
        frames[index].try_emplace(layout_of(rendition), Descriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC)),
                                  read_whole_file(path));
      }
    }
    Time due = client::steady_now();
    for (size_t turn = 0;;) {
      accept_until(due += period / std::ssize(shares_));
      answer_votes();
      if (resting != 0) continue;
      for (auto& [layout, readers] : shares_[turn % shares_.size()])
        send_to_all(readers, frames.at(turn / shares_.size()).at(layout));
      ++turn;
    }
  }

 private:
  struct Frame {
    Descriptor file;
    std::string bytes;
  };
  struct Reader {
    int socket = -1;
    std::unique_ptr<net::TlsSession> tls;
  };

  void accept_until(Time end) {
    for (Time now; (now = client::steady_now()) < end;) {
      pollfd waiting{acceptor_.native_handle(), POLLIN, 0};
      if (poll(&waiting, 1, static_cast<int>((end - now) / 1ms + 1)) <= 0) continue;
      Reader& reader = unnamed_.emplace_back(acceptor_.accept().release());
      if (tls_)
        reader.tls = std::make_unique<net::TlsSession>(tls_->native_handle(), net::TlsSession::Side::server);
    }
    unnamed_.remove_if([this](Reader& reader) { return seat(reader); });
  }

  // A reader says nothing but its layout.
  bool seat(Reader& reader) {
    std::array<char, 4096> buffer;
    const ssize_t size = recv(reader.socket, buffer.data(), buffer.size(), MSG_DONTWAIT);
    if (size <= 0) return false;
    std::span<char> said = std::span(buffer).first(size);
    if (reader.tls) {
      said = reader.tls->open({said.data(), said.size()});
      put(reader.socket, reader.tls->seal({}).wire);
    }
    if (said.empty()) return false;
    const auto layout = wire::Reader({said.data(), said.size()}).get<Layout>();
    epoll_event event{EPOLLIN, {.fd = reader.socket}};
    if (!reader.tls) epoll_ctl(voters_.get(), EPOLL_CTL_ADD, reader.socket, &event);
    shares_[tools::random_number() % shares_.size()][layout].push_back(std::move(reader));
    return true;
  }

  void answer_votes() const {
    constexpr size_t kMaskedHeaderBytes = 6;
    static const size_t kVoteBytes = kMaskedHeaderBytes + protocol::encode(protocol::CastVote{}).size();
    static const std::string kAnswer = protocol::framed(protocol::VoteAnswers{{{0, {Verdict::counted, 0}}}});
    std::array<epoll_event, 4096> events;
    std::array<char, 4096> buffer;
    const int ready = epoll_wait(voters_.get(), events.data(), events.size(), 0);
    for (const epoll_event& event : std::span(events).first(std::max(ready, 0))) {
      const ssize_t size = recv(event.data.fd, buffer.data(), buffer.size(), MSG_DONTWAIT);
      for (size_t votes = std::max<ssize_t>(size, 0) / kVoteBytes; votes > 0; --votes)
        put(event.data.fd, kAnswer);
    }
  }

  void send_to_all(std::span<Reader> readers, const Frame& frame) const {
    const std::string_view bytes = frame.bytes;
    for (Reader& reader : readers) {
      if (off_t offset = 0; from_files_) {
        std::ignore = sendfile(reader.socket, frame.file.get(), &offset, bytes.size());
      } else {
        put(reader.socket, reader.tls ? reader.tls->seal({&bytes, 1}).wire : bytes);
      }
    }
  }

  static void put(int socket, std::string_view bytes) {
    std::ignore = send(socket, bytes.data(), bytes.size(), 0);
  }

  asio::io_context io_;
  tcp::acceptor acceptor_;
  std::filesystem::path folder_;
  bool from_files_;
  TlsContext tls_;
  Descriptor voters_{epoll_create1(EPOLL_CLOEXEC)};
  std::list<Reader> unnamed_;
  std::vector<std::map<Layout, std::vector<Reader>>> shares_;
};

}  // namespace

void serve_bare_if_asked(std::span<char* const> words) {
  if (words.size() != 7 || std::string_view(words[0]) != "serve") return;
  for (const int signal : {SIGUSR1, SIGUSR2})
    std::signal(signal, [](int which) { resting = static_cast<int>(which == SIGUSR1); });
  BareLoop(std::stoi(words[1]), words[2], static_cast<Bare>(std::stoi(words[3])),
           *words[5] == 0 ? nullptr : server_tls(words[5], words[6]))
      .run(1ms * std::stoi(words[4]));
}

void with_bare(const Case& setup, Bare way, const std::function<void(const Side&)>& use) {
  const Recording recording(setup.media, true);
  const uint16_t port = free_port();
  const TlsFiles tls =
      setup.tls ? write_self_signed(recording.folder(), {{.address = "127.0.0.1"}}) : TlsFiles{};
  const Process server({"/proc/self/exe", "serve", std::to_string(port), recording.folder(),
                        std::to_string(static_cast<int>(way)), std::to_string(setup.media.segment_ms),
                        tls.cert, tls.key});
  wait_for_port(port);
  const auto talk = [](Layout layout) { return std::make_unique<Listening>(layout); };
  use({server.pid(),
       {{asio::ip::address_v4::loopback(), port}, setup.media, talk, tls.cert, setup.source},
       [&](bool its_turn) { kill(server.pid(), its_turn ? SIGUSR2 : SIGUSR1); }});
}

}  // namespace duelcast::bench
