#include "load/dock.h"

#include <ranges>

#include "client/net/network.h"

namespace duelcast::load {
namespace {

constexpr Duration kDockTurn = 10ms;
// While a line has more than this to send, its viewers' sockets are not read.
constexpr size_t kMostOnALine = 16 << 20;

// Of the WebSocket frame with which the bytes seem to begin. A wrong guess only hides a repeat from the line.
size_t first_frame_size(std::string_view bytes) {
  const auto byte = [bytes](size_t at) -> size_t { return static_cast<uint8_t>(bytes[at]); };
  if (bytes.size() < 4 || byte(0) < 0x80 || byte(1) > 126) return bytes.size();
  return std::min(bytes.size(), byte(1) < 126 ? 2 + byte(1) : 4 + 256 * byte(2) + byte(3));
}

}  // namespace

Dock::Dock(const std::string& url, const std::map<uint32_t, std::string>& edges)
    : acceptor_(io_, client::Address::resolve(url).endpoint), epoll_(epoll_create1(EPOLL_CLOEXEC)) {
  for (const auto& [number, edge] : edges) (edges_[number] = client::Address::resolve(edge)).own = true;
  acceptor_.set_option(boost::asio::ip::tcp::no_delay(true));
  acceptor_.non_blocking(true);
  fcntl(acceptor_.native_handle(), F_SETFD, FD_CLOEXEC);
  thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
}

void Dock::run(const std::stop_token& stop) {
  for (; !stop.stop_requested(); std::this_thread::sleep_for(kDockTurn)) {
    accept_callers();
    std::vector<FerryLine*> lines;
    for (Caller& caller : callers_) lines.push_back(&caller.line);
    FerryLine::find_idle(lines);
    callers_.remove_if([this](Caller& caller) {
      const bool open =
          caller.line.receive([&](const auto& label, auto bytes) { take(caller, label, bytes); });
      std::erase_if(caller.blocked, [&](uint32_t connection) {
        const auto found = caller.berths.find(connection);
        return found == caller.berths.end() || found->second.flush();
      });
      return !open;
    });
    read_edges();
    for (Caller& caller : callers_) caller.line.flush();
    timespec used{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
    cpu_s_ = static_cast<double>(used.tv_sec) + 1e-9 * static_cast<double>(used.tv_nsec);
  }
}

void Dock::accept_callers() {
  while (true) {
    const int accepted = accept4(acceptor_.native_handle(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC);
    if (accepted < 0) return;
    callers_.push_back({FerryLine(std::make_unique<client::PolledSocket>(accepted))});
  }
}

// A failure shows in the next read.
bool Dock::Berth::flush() {
  unsent.erase(0, socket.write(unsent).value_or(unsent.size()));
  return unsent.empty();
}

void Dock::take(Caller& caller, const FerryLine::Label& label, std::string_view bytes) {
  if (bytes.empty()) return void(caller.berths.erase(label.connection));
  if (label.connection > caller.newest) open(caller, label);
  const auto found = caller.berths.find(label.connection);
  if (found == caller.berths.end()) return caller.line.add({label.connection}, {});
  found->second.unsent += bytes;
  if (!found->second.flush()) caller.blocked.insert(label.connection);
}

void Dock::open(Caller& caller, const FerryLine::Label& label) {
  caller.newest = label.connection;
  const auto edge = edges_.find(label.edge);
  if (edge == edges_.end()) return;
  const Berth& berth = caller.berths.try_emplace(label.connection, *this, edge->second).first->second;
  const int descriptor = berth.socket.descriptor();
  epoll_event event{.events = EPOLLIN, .data = {.fd = descriptor}};
  if (epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event) != 0) {
    lacked_descriptors_ = true;
    return void(caller.berths.erase(label.connection));
  }
  if (std::ssize(by_descriptor_) <= descriptor) by_descriptor_.resize(descriptor + 1);
  by_descriptor_[descriptor] = {&caller, label.connection};
}

void Dock::read_edges() {
  const Time since = std::exchange(read_until_, client::steady_now());
  events_.resize(by_descriptor_.size() + 1);
  const int count = epoll_wait(epoll_.get(), events_.data(), static_cast<int>(events_.size()), 0);
  std::array<char, 1 << 18> buffer;
  for (const epoll_event& event : std::span(events_).first(std::max(count, 0))) {
    const auto [caller, connection] = by_descriptor_[event.data.fd];
    if (caller->line.unsent() > kMostOnALine) continue;
    const std::optional<size_t> size = caller->berths.at(connection).socket.read(buffer);
    if (size == 0) continue;
    const FerryLine::Label label{connection, 0, to_seconds(since - Time()),
                                 to_seconds(client::steady_now() - Time())};
    std::string_view bytes(buffer.data(), size.value_or(0));
    do {
      const std::string_view frame = bytes.substr(0, first_frame_size(bytes));
      caller->line.add(label, frame);
      bytes.remove_prefix(frame.size());
    } while (!bytes.empty());
    if (!size) caller->berths.erase(connection);
  }
}

}  // namespace duelcast::load
