#include "ingest/webrtc/sandboxed_line.h"

#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "common/media/sandbox/sandbox.h"

namespace duelcast::webrtc {
namespace {

std::pair<Descriptor, Descriptor> message_sockets() {
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) != 0)
    throw std::system_error(errno, std::generic_category());
  return {Descriptor(ends[0]), Descriptor(ends[1])};
}

}  // namespace

std::shared_ptr<SandboxedLine> SandboxedLine::start(boost::asio::io_context& io, Node& node,
                                                    const Begin& begin, call::Line::Listener& listener) {
  try {
    auto line = std::make_shared<SandboxedLine>(io, node, listener, message_sockets());
    line->order(begin);
    line->receive();
    line->beat();
    return line;
  } catch (const std::runtime_error& error) {
    throw Refusal(Code::overloaded, fmt::format("the ingest node cannot start a process: {}", error.what()));
  }
}

SandboxedLine::SandboxedLine(boost::asio::io_context& io, Node& node, call::Line::Listener& listener,
                             std::pair<Descriptor, Descriptor> sockets)
    : node_(node),
      listener_(listener),
      child_(spawn_without_secrets(kCommand, sockets.second, sockets.second)),
      socket_(io, dup(sockets.first.get())) {}

// The child has a moment to tell her.
SandboxedLine::~SandboxedLine() {
  boost::system::error_code ignored;
  socket_.close(ignored);
  const auto reap = [child = child_] {
    for (int looks = 0; looks < 20; ++looks, std::this_thread::sleep_for(2ms)) {
      if (waitpid(child, nullptr, WNOHANG) == child) return;
    }
    kill(child, SIGKILL);
    TEMP_FAILURE_RETRY(waitpid(child, nullptr, 0));
  };
  node_.world().work(Workers::bulk, reap, [] {});
}

void SandboxedLine::order(const Order& order) {
  if (orders_.size() > kMostOrderBytes / 4) flush();
  wire::Writer(orders_).put(order);
  flush_.set_soon();
}

void SandboxedLine::flush() {
  send(socket_.native_handle(), orders_.data(), orders_.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
  orders_.clear();
  flush_.cancel();
}

void SandboxedLine::hand_over(const Descriptor& socket, const NewPath& path) {
  std::string bytes = wire::encode(Order(path));
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  iovec piece{bytes.data(), bytes.size()};
  msghdr message{
      .msg_iov = &piece, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
  cmsghdr* head = CMSG_FIRSTHDR(&message);
  *head = {.cmsg_len = CMSG_LEN(sizeof(int)), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
  const int number = socket.get();
  std::memcpy(CMSG_DATA(head), &number, sizeof number);
  sendmsg(socket_.native_handle(), &message, MSG_DONTWAIT | MSG_NOSIGNAL);
}

void SandboxedLine::receive() {
  const auto take_all = [this, alive = weak_from_this()](boost::system::error_code error, size_t size) {
    if (alive.expired()) return;
    silent_beats_ = 0;
    try {
      if (error) throw Refusal(Code::unavailable, "the process that held the connection has crashed");
      for (wire::Reader reader(std::string_view(reports_.data(), size)); !reader.rest().empty();)
        std::visit([this](const auto& report) { this->take(report); }, reader.get<Report>());
      receive();
    } catch (const Refusal& refusal) {
      if (error) spdlog::warn("a WebRTC caller's process has crashed");
      beat_.cancel();
      listener_.on_ended(refusal.error());
    }
  };
  socket_.async_read_some(boost::asio::buffer(reports_), take_all);
}

void SandboxedLine::take(const Error& why) {
  const bool is_known = why.code > Code::ok && why.code <= Code::unsupported;
  throw Refusal(is_known ? why.code : Code::unavailable, made_plain(why.message));
}

void SandboxedLine::beat() {
  if (++silent_beats_ * kBeat > kPatience)
    return listener_.on_ended({Code::unavailable, "the process that held the connection has hung"});
  order(Beat{});
  beat_.set_in(kBeat);
}

}  // namespace duelcast::webrtc
