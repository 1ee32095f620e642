#include "ingest/webrtc/child.h"

#include <sys/prctl.h>
#include <sys/select.h>
#include <sys/socket.h>
#include <sys/time.h>

#include <algorithm>
#include <csignal>

#include "base/wire.h"
#include "common/media/sandbox/sandbox.h"
#include "ingest/child_limits.h"
#include "ingest/webrtc/octets.h"
#include "ingest/webrtc/peer.h"

namespace duelcast::webrtc {
namespace {

constexpr Duration kLookEvery = 100ms;
constexpr Duration kNodeSilence = 250ms;
constexpr Duration kPathSilence = 1s;
constexpr size_t kMostPaths = 8;

Time child_now() { return std::chrono::time_point_cast<Duration>(std::chrono::steady_clock::now()); }

// Over TCP, each packet follows its length (RFC 4571).
class SocketPath final : public Peer::Path {
 public:
  SocketPath(Descriptor socket, const NewPath& news) : socket_(std::move(socket)), is_tcp_(news.is_tcp) {
    peer = news.peer;
  }

  int socket() const { return socket_.get(); }

  // What finds no room is dropped, as it would come too late.
  void send(std::string_view packet) override {
    if (!is_tcp_) return void(write(packet));
    if (!unsent_.empty()) unsent_.erase(0, write(unsent_));
    if (!unsent_.empty()) return;
    append(unsent_, packet.size(), 2);
    unsent_ += packet;
    unsent_.erase(0, write(unsent_));
  }

  // Nothing once the connection has ended.
  std::optional<std::string> read() const {
    std::array<char, 4096> room;
    const ssize_t count = recv(socket(), room.data(), room.size(), MSG_DONTWAIT);
    if (count > 0) return std::string(room.data(), count);
    return is_tcp_ && (count == 0 || errno != EAGAIN) ? std::nullopt : std::optional("");
  }

  std::vector<std::string> packets_in(std::string bytes) {
    if (!is_tcp_) return {std::move(bytes)};
    std::vector<std::string> packets;
    unread_ += bytes;
    while (unread_.size() >= 2 + number_at(unread_, 0, 2)) {
      packets.push_back(unread_.substr(2, number_at(unread_, 0, 2)));
      unread_.erase(0, 2 + packets.back().size());
    }
    return packets;
  }

 private:
  size_t write(std::string_view bytes) const {
    return std::max<ssize_t>(0, ::send(socket(), bytes.data(), bytes.size(), MSG_DONTWAIT | MSG_NOSIGNAL));
  }

  Descriptor socket_;
  bool is_tcp_;
  std::string unsent_;
  std::string unread_;
};

// Joins a Peer to the node and to her sockets.
class Child {
 public:
  [[noreturn]] void run() {
    try {
      start_srtp();
      // It may then wait for sockets, and take them from the node.
      enter_sandbox(kNodeSocket);
      for (;;) turn();
    } catch (const Refusal& refusal) {
      if (peer_) peer_->hang_up();
      report(refusal.error());
      flush();
    }
    _exit(0);
  }

 private:
  using PathPtr = std::shared_ptr<SocketPath>;

  void turn() {
    fd_set ready;
    FD_ZERO(&ready);
    FD_SET(kNodeSocket, &ready);
    int highest = kNodeSocket;
    for (const PathPtr& path : paths_) {
      FD_SET(path->socket(), &ready);
      highest = std::max(highest, path->socket());
    }
    timeval limit{0, std::max(0us, next_look_ - child_now()) / 1us};
    if (select(highest + 1, &ready, nullptr, nullptr, &limit) < 0) FD_ZERO(&ready);
    now_ = child_now();
    if (FD_ISSET(kNodeSocket, &ready)) take_orders();
    std::erase_if(paths_, [&](const PathPtr& path) {
      return FD_ISSET(path->socket(), &ready) && !take(path, path->read());
    });
    if (now_ >= next_look_) look_after();
    flush();
  }

  bool take(const PathPtr& path, std::optional<std::string> bytes) {
    if (!bytes) return false;
    for (std::string& packet : path->packets_in(std::move(*bytes))) {
      if (!is_on()) continue;
      const bool may_be_anothers = is_check(packet);
      peer_->take(path, std::move(packet), now_);
      // She has begun another connection from the same port, and only the node can tell whose that is.
      if (may_be_anothers && now_ > path->proved.value_or(now_) + kPathSilence) return false;
    }
    return true;
  }

  void take_orders() {
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
    iovec room{orders_.data(), orders_.size()};
    msghdr message{
        .msg_iov = &room, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
    const ssize_t count = recvmsg(kNodeSocket, &message, 0);
    if (count <= 0) throw Refusal(Code::ended, "the node has hung up");
    if (const cmsghdr* head = CMSG_FIRSTHDR(&message))
      passed_ = Descriptor(
          wire::decode<int>(std::string_view(reinterpret_cast<const char*>(CMSG_DATA(head)), sizeof(int))));
    node_heard_ = now_;
    for (wire::Reader reader(std::string_view(orders_.data(), count)); !reader.rest().empty();)
      std::visit([this](const auto& order) { this->obey(order); }, reader.get<Order>());
  }

  void obey(const Begin& begin) {
    peer_.emplace(identity_, begin, std::bind_front(&Child::report, this), now_);
  }
  void obey(const Beat& /*beat*/) {}
  void obey(const auto& order) { peer_->obey(order, now_); }

  // The path that has gone longest without a proof makes way.
  void obey(const NewPath& news) {
    if (paths_.size() == kMostPaths) paths_.erase(std::ranges::min_element(paths_, {}, &SocketPath::proved));
    if (passed_)
      take(paths_.emplace_back(std::make_shared<SocketPath>(std::move(passed_), news)), news.first_bytes);
  }

  // Her page must take a frozen node for a dead one, so the child falls silent with it.
  bool is_on() const { return peer_ && now_ < node_heard_ + kNodeSilence; }

  void look_after() {
    next_look_ = now_ + kLookEvery;
    if (now_ >= reported_ + kPatience / 5) report(Beat{});
    if (is_on()) peer_->look_after(now_);
  }

  void report(const Report& news) {
    if (reports_.size() > kMostReportBytes / 2) flush();
    wire::Writer(reports_).put(news);
  }

  void flush() {
    if (reports_.empty()) return;
    send(kNodeSocket, reports_.data(), reports_.size(), MSG_NOSIGNAL);
    reports_.clear();
    reported_ = now_;
  }

  const DtlsIdentity identity_;
  std::optional<Peer> peer_;
  std::vector<PathPtr> paths_;
  std::string orders_ = std::string(kMostOrderBytes, 0);
  // The socket that came with the last orders.
  Descriptor passed_;
  std::string reports_;
  Time now_ = child_now();
  Time next_look_ = now_;
  Time node_heard_ = now_;
  Time reported_ = now_;
};

}  // namespace

void run_child() {
  prctl(PR_SET_NAME, kCommand);
  // When its node has died it tells her so, since an encoder may dial again only then. But one that hangs
  // must not keep the port from the node's next life.
  std::signal(SIGUSR1, [](int /*signal*/) {
    constexpr itimerval kTimeToSayGoodbye{.it_interval = {}, .it_value = {1, 0}};
    setitimer(ITIMER_REAL, &kTimeToSayGoodbye, nullptr);
  });
  prctl(PR_SET_PDEATHSIG, SIGUSR1);
  ingest::limit_memory(size_t{256} << 20U);
  Child().run();
}

}  // namespace duelcast::webrtc
