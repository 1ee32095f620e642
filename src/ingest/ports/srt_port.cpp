#include "ingest/ports/srt_port.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <srt/access_control.h>
#include <srt/srt.h>

#include <atomic>
#include <mutex>
#include <utility>

#include "ingest/media/source.h"
#include "ingest/ports/srt_handshake.h"

namespace duelcast::ingest {
namespace {

constexpr int kBacklog = 256;
// All of a port's senders share it. The kernel gives at most net.core.rmem_max.
constexpr int kUdpBufferBytes = 32 << 20;
constexpr size_t kLongestStreamId = 512;
// libsrt accepts or rejects a caller right after its check, without another round trip.
constexpr Duration kTimeToProve = 500ms;

class SrtPipe final : public Pipe {
 public:
  explicit SrtPipe(SRTSOCKET socket) : socket_(socket) {
    int size = sizeof latency_ms_;
    srt_getsockflag(socket_, SRTO_RCVLATENCY, &latency_ms_, &size);
    const bool waits = false;
    srt_setsockflag(socket_, SRTO_SNDSYN, &waits, sizeof waits);
  }
  ~SrtPipe() override { SrtPipe::close({}); }

  // It gives all packets that are due, but those after a loss only in the next call.
  size_t read(std::span<char> room) override {
    if (packet_.empty() && !receive()) return 0;
    lost_ |= follows_loss_;
    size_t filled = 0;
    do {
      filled += std::exchange(packet_, {}).copy(&room[filled], room.size() - filled);
    } while (room.size() - filled >= packet_room_.size() && has_packet_due() && receive() && !follows_loss_);
    return filled;
  }
  bool take_loss() override { return std::exchange(lost_, false); }
  Duration delay() const override { return latency_ms_ * 1ms; }
  Time answered() const override { return answered_; }

  // libsrt does not show keep-alives. But a connection carries data both ways, and she acknowledges what she
  // gets.
  void check_on_sender() override {
    constexpr Duration kAskAfter = 500ms;
    // An encoder reads none of them, and its buffer holds 8,192.
    constexpr int kMostQuestions = 8000;
    SRT_TRACEBSTATS counts{};
    if (srt_bstats(socket_, &counts, 0) != 0) return;
    if (counts.pktRecvACKTotal > answers_) answered_ = steady_now();
    answers_ = counts.pktRecvACKTotal;
    if (steady_now() < std::max<Time>(heard_, asked_) + kAskAfter ||
        counts.pktSentUniqueTotal >= kMostQuestions)
      return;
    asked_ = steady_now();
    // MPEG-TS's null packet.
    constexpr std::array<char, 188> kQuestion = {'\x47', '\x1f', '\xff', '\x10'};
    srt_send(socket_, kQuestion.data(), kQuestion.size());
  }

  void close(const Error& /*why*/) override {
    if (!closed_.exchange(true)) srt_close(socket_);
  }

 private:
  bool has_packet_due() const {
    int32_t events = 0;
    int size = sizeof events;
    return srt_getsockflag(socket_, SRTO_EVENT, &events, &size) == 0 && (events & SRT_EPOLL_IN) != 0;
  }

  bool receive() {
    SRT_MSGCTRL about = srt_msgctrl_default;
    const int count =
        srt_recvmsg2(socket_, packet_room_.data(), static_cast<int>(packet_room_.size()), &about);
    if (count <= 0) return false;
    heard_ = steady_now();
    packet_ = {packet_room_.data(), static_cast<size_t>(count)};
    // SRT gives up on a packet that is too late, and goes on with the next.
    follows_loss_ = expected_ && about.pktseq != *expected_;
    expected_ = about.pktseq == INT32_MAX ? 0 : about.pktseq + 1;
    return true;
  }

  SRTSOCKET socket_;
  std::array<char, SRT_LIVE_MAX_PLSIZE> packet_room_{};
  // The last that was received, until it has been given.
  std::string_view packet_;
  bool follows_loss_ = false;
  std::atomic<Time> heard_ = steady_now();
  Time asked_ = kLongAgo;
  int answers_ = 0;
  std::atomic<Time> answered_ = kLongAgo;
  int32_t latency_ms_ = 0;
  std::optional<int32_t> expected_;
  bool lost_ = false;
  std::atomic<bool> closed_ = false;
};

int reason_for(Code code) {
  if (code == Code::too_large) return SRT_REJX_BAD_REQUEST;
  if (code == Code::overloaded || code == Code::rate_limited) return SRT_REJX_OVERLOAD;
  if (is_transient(code)) return SRT_REJX_DOWN;
  return code == Code::forbidden ? SRT_REJX_FORBIDDEN : SRT_REJX_UNAUTHORIZED;
}

}  // namespace

Descriptor bind_for_srt(const boost::asio::ip::udp::endpoint& endpoint) {
  Descriptor bound(socket(endpoint.protocol().family(), SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const int no = 0;
  if (endpoint.address().is_v6()) setsockopt(bound.get(), IPPROTO_IPV6, IPV6_V6ONLY, &no, sizeof no);
  if (bound && bind(bound.get(), endpoint.data(), endpoint.size()) == 0) return bound;
  const std::string cause = std::generic_category().message(errno);
  throw Refusal(Code::malformed, fmt::format("cannot listen for SRT on {}, port {}: {}",
                                             endpoint.address().to_string(), endpoint.port(), cause));
}

void start_srt() {
  static std::once_flag started;
  std::call_once(started, [] {
    srt_startup();
    srt_setloglevel(LOG_CRIT);
  });
}

SrtPort::SrtPort(const boost::asio::ip::udp::endpoint& endpoint, Check check, Take take, Refused refused)
    : SrtPort(fcntl(bind_for_srt(endpoint).get(), F_DUPFD_CLOEXEC, 0), std::move(check), std::move(take),
              std::move(refused)) {}

SrtPort::SrtPort(int socket, Check check, Take take, Refused refused)
    : check_(std::move(check)), take_(std::move(take)), refused_(std::move(refused)) {
  start_srt();
  socket_ = srt_create_socket();
  const int no = 0;
  srt_setsockflag(socket_, SRTO_UDP_RCVBUF, &kUdpBufferBytes, sizeof kUdpBufferBytes);
  srt_setsockflag(socket_, SRTO_REUSEADDR, &no, sizeof no);
  srt_setsockflag(socket_, SRTO_IPV6ONLY, &no, sizeof no);
  const auto on_call = [](void* self, SRTSOCKET caller, int /*version*/, const sockaddr* /*peer*/,
                          const char* id) { return static_cast<SrtPort*>(self)->check(caller, id); };
  if (srt_listen_callback(socket_, on_call, this) != 0 || srt_bind_acquire(socket_, socket) != 0 ||
      srt_listen(socket_, kBacklog) != 0) {
    const std::string cause = srt_getlasterror_str();
    srt_close(socket_);
    throw Refusal(Code::malformed, "cannot listen for SRT: " + cause);
  }
  acceptor_ = std::jthread([this] { accept(); });
  reporter_ = std::jthread([this](const std::stop_token& stop) {
    for (; !stop.stop_requested(); sleep_until(steady_now() + kTimeToProve, stop)) report_unproven();
  });
}

SrtPort::~SrtPort() { srt_close(socket_); }

uint16_t SrtPort::port() const {
  boost::asio::ip::udp::endpoint endpoint;
  auto size = static_cast<int>(endpoint.capacity());
  srt_getsockname(socket_, endpoint.data(), &size);
  return endpoint.port();
}

int SrtPort::check(int caller, const char* stream_id) {
  try {
    if (const auto why = excess_in_handshake(last_srt_handshake())) throw Refusal(Code::too_large, *why);
    const std::string passphrase = check_(stream_id != nullptr ? stream_id : "");
    const int result =
        srt_setsockflag(caller, SRTO_PASSPHRASE, passphrase.data(), static_cast<int>(passphrase.size()));
    const std::scoped_lock lock(mutex_);
    proving_[caller] = steady_now();
    return result;
  } catch (const Refusal& refusal) {
    refused_(refusal.what());
    srt_setrejectreason(caller, reason_for(refusal.code()));
    return -1;
  }
}

// libsrt rejects a wrong passphrase by itself, and tells nobody.
void SrtPort::report_unproven() {
  std::unique_lock lock(mutex_);
  const size_t count =
      std::erase_if(proving_, [](const auto& each) { return each.second < steady_now() - kTimeToProve; });
  lock.unlock();
  for (size_t told = 0; told < count; ++told) refused_("the SRT passphrase is wrong, missing or not wanted");
}

void SrtPort::accept() {
  while (srt_getsockstate(socket_) == SRTS_LISTENING) {
    const SRTSOCKET caller = srt_accept(socket_, nullptr, nullptr);
    if (caller == SRT_INVALID_SOCK) continue;
    {
      const std::scoped_lock lock(mutex_);
      proving_.erase(caller);
    }
    std::string id(kLongestStreamId + 1, 0);
    auto size = static_cast<int>(id.size());
    id.resize(srt_getsockflag(caller, SRTO_STREAMID, id.data(), &size) == 0 ? size : 0);
    take_(std::move(id), std::make_shared<SrtPipe>(caller));
  }
}

}  // namespace duelcast::ingest
