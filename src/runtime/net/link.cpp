#include "runtime/net/link.h"

#include <spdlog/spdlog.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/use_awaitable.hpp>

#include "runtime/net/resends.h"

namespace duelcast::net {
namespace {

// Leaves the choice of port to `connect`, which can reuse one port for many peers.
using BindAddressOnly = asio::detail::socket_option::boolean<IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT>;
// For its first six resends. Thousands of viewers may wait behind one lost packet.
using ResendWithoutBackOff = asio::detail::socket_option::boolean<IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS>;

std::string name_in(const Fleet& fleet, NodeId id) {
  const Member* member = fleet.find(id);
  return member != nullptr ? member->name : "a node that is not in the fleet";
}

}  // namespace

Link::Link(LinkContext& context, NodeId peer) : context_(context), peer_(peer) {}

Link::~Link() {
  if (connection_) connection_->close();
  for (const DialPtr& dial : dials_) dial->stream->close();
}

void Link::wake(Time now) {
  if (use_.in_use(now)) return;
  if (healthy_) last_heard_ = now;
  context_.watch();
}

bool Link::send(Bytes message) {
  const Time now = last_sent_ = context_.node.now();
  wake(now);
  use_.sent(message, now, connected());
  overflowed_ = overflowed_ || queued() + message.size() > kMaxQueued;
  if (!overflowed_ && connection_) {
    context_.sent_bytes += sizeof(uint32_t) + message.size();
    connection_->push(std::move(message));
  } else if (!overflowed_) {
    if (waiting_.empty()) last_heard_ = now;
    waiting_bytes_ += message.size();
    waiting_.push_back(std::move(message));
  }
  return !std::exchange(needs_flush_, true);
}

void Link::flush() {
  needs_flush_ = false;
  if (overflowed_) end_session("its queue is full");
  if (connection_) {
    connection_->flush();
  } else {
    dial_if_due(context_.node.now());
  }
}

Time Link::check(Time now, Duration stalled) {
  if (connection_ && context_.node.hearing().deaf()) {
    wake(now);
    use_.await();
  }
  if (connection_ && healthy_ && use_.idle(now) && now >= use_.closes_at()) end_session("it is idle");
  const bool probing = !healthy_ && listed();
  if (!probing && !use_.in_use(now)) return connection_ && healthy_ ? use_.closes_at() : kNever;
  last_heard_ = std::min(now, last_heard_ + stalled);
  if (connection_ && now - last_heard_ >= World::kLinkSilence && connection_->has_input()) last_heard_ = now;

  const auto verdict = context_.node.hearing().judge(now, peer_, last_heard_, healthy_);
  if (verdict == Hearing::Verdict::lost && (connection_ || !waiting_.empty())) {
    end_session("it is silent");
  } else if (verdict != Hearing::Verdict::fine && healthy_) {
    log_trouble("it is silent");
    set_healthy(false);
  }

  if (!connection_) {
    dial_if_due(now);
  } else if (use_.ping_due(now, now - last_sent_, now - last_heard_, context_.node.in_doubt())) {
    use_.pinged();
    signal(LinkConnection::Signal::ping, now);
  }
  const Time silent_at = last_heard_ + World::kLinkSilence;
  return std::min(now + kCheckPeriod, silent_at > now ? silent_at : kNever);
}

void Link::signal(LinkConnection::Signal signal, Time now) {
  if (connection_->queued() > 0) return;
  last_sent_ = now;
  ++context_.pings;
  context_.sent_bytes += sizeof signal;
  connection_->push(signal);
  connection_->flush();
}

void Link::hear() {
  const Time now = context_.node.now();
  const bool awaited = healthy_ ? use_.in_use(now) : connected();
  context_.node.hearing().heard(now, peer_, awaited ? now - last_heard_ : 0us);
  last_heard_ = now;
}

void Link::on_input(size_t bytes, bool mid_message) {
  context_.received_bytes += bytes;
  hear();
  use_.heard();
  if (mid_message) {
    wake(last_heard_);
    use_.busy(last_heard_);
  }
  set_healthy(true);
}

void Link::on_message(const Bytes& message) {
  wake(last_heard_);
  use_.received(message, last_heard_);
  try {
    context_.node.receive(peer_, message);
  } catch (const Refusal& refusal) {
    end_session(fmt::format("it sent a bad message: {}", refusal.what()));
  }
}

// While the link is in use here, this side's own pings are the answer.
void Link::on_ping() {
  if (!use_.in_use(last_heard_)) signal(LinkConnection::Signal::pong, last_heard_);
}

// A fresh dial finds a healed path sooner than TCP's backed-off retries. Earlier ones go on meanwhile, or a
// path with a long round trip would never connect.
void Link::dial_if_due(Time now) {
  drop_dials([now](const DialPtr& dial) { return now - dial->started >= World::kLinkReset; });
  const Duration down = now - (healthy_ || !waiting_.empty() ? last_heard_ : failed_at_);
  if (now - last_dial_ < LinkUse::dial_after(down, context_.node.in_doubt()) ||
      has_dial(Dial::Step::greeting))
    return;
  const auto endpoint = context_.config.endpoints.find(peer_);
  if (endpoint == context_.config.endpoints.end()) return;
  last_dial_ = now;
  auto stream = std::make_shared<AsyncSocket>(asio::ip::tcp::socket(context_.io), context_.config.tls);
  dials_.push_back(std::make_shared<Dial>(Dial{std::move(stream), now}));
  asio::co_spawn(context_.io, run_dial(dials_.back(), endpoint->second), rethrow);
}

asio::awaitable<void> Link::run_dial(DialPtr dial, Endpoint to) {
  bool welcome = false;
  std::string failure;
  try {
    welcome = co_await shake_hands(dial, to);
  } catch (const boost::system::system_error& error) {
    failure = error.code().message();
  } catch (const Refusal& refusal) {
    failure = refusal.what();
  }
  if (std::erase(dials_, dial) == 0) co_return;
  if (!failure.empty()) dial_failed(dial, failure);
  if (welcome) attach(dial->stream, {});
}

// A dial that is dropped meanwhile must go no further, though the step that it awaited may have succeeded.
asio::awaitable<bool> Link::shake_hands(DialPtr dial, Endpoint to) {
  const auto dropped = [&] { return std::ranges::count(dials_, dial) == 0; };
  if (dropped()) co_return false;
  AsyncSocket& stream = *dial->stream;
  const NodeId self = context_.node.id();
  stream.socket.open(to.protocol());
  stream.socket.set_option(BindAddressOnly(true));
  stream.socket.bind(Endpoint(context_.config.endpoints.at(self).address(), 0));
  co_await stream.socket.async_connect(to, asio::use_awaitable);
  if (dropped()) co_return false;
  drop_dials([&](const DialPtr& other) { return other != dial; });
  dial->step = Dial::Step::greeting;
  dial->started = context_.node.now();
  const std::string proof = co_await send_hello(stream, context_.config.secret, self, peer_);
  if (dropped()) co_return false;
  dial->step = Dial::Step::proved;
  co_return co_await send_proof(stream, proof);
}

// Once the proof is out, the peer may have begun a session on it.
void Link::dial_failed(const DialPtr& dial, const std::string& cause) {
  if (healthy_ || !waiting_.empty() || dial->step == Dial::Step::proved) {
    end_session(cause);
  } else {
    log_trouble(cause);
  }
}

void Link::drop_dials(const std::function<bool(const DialPtr&)>& which) {
  std::erase_if(dials_, [&](const DialPtr& dial) {
    if (!which(dial)) return false;
    dial->stream->close();
    return true;
  });
}

bool Link::has_dial(Dial::Step at_least) const {
  return std::ranges::any_of(dials_, [=](const DialPtr& dial) { return dial->step >= at_least; });
}

// When both have sent their proofs, the lower ID's connection wins. If a session began during this handshake,
// the peer has given this connection up for that one.
bool Link::admit(StreamPtr stream, uint64_t sessions_at_hello) {
  if (sessions_ != sessions_at_hello) return false;
  if (context_.node.id() < peer_ && has_dial(Dial::Step::proved)) return false;
  if (connection_) end_session("it has connected anew");
  attach(std::move(stream), {kWelcome});
  return true;
}

void Link::attach(StreamPtr stream, std::string greeting) {
  drop_dials([](const DialPtr&) { return true; });
  ++sessions_;
  hear();
  resend_every_second(stream->socket.native_handle());
  stream->socket.set_option(ResendWithoutBackOff(true));
  connection_ =
      std::make_shared<LinkConnection>(std::move(stream), static_cast<Listener&>(*this), std::move(greeting));
  context_.sent_bytes += std::exchange(waiting_bytes_, 0) + sizeof(uint32_t) * waiting_.size();
  for (Bytes& message : std::exchange(waiting_, {})) connection_->push(std::move(message));
  last_sent_ = last_heard_;
  use_.opened(last_heard_);
  context_.watch();
  connection_->start();
  connection_->flush();
  set_healthy(true);
}

void Link::end_session(const std::string& cause) {
  const Time now = context_.node.now();
  const bool idle = connection_ && healthy_ && use_.idle(now);
  use_.heard();
  if (connection_) std::exchange(connection_, nullptr)->close();
  waiting_.clear();
  waiting_bytes_ = 0;
  overflowed_ = false;
  if (idle) return context_.node.peer_reset(peer_);
  log_trouble(cause);
  ++context_.resets;
  context_.watch();
  const bool was_healthy = std::exchange(healthy_, false);
  if (was_healthy) failed_at_ = now;
  context_.node.peer_reset(peer_);
  if (was_healthy) context_.node.peer_health_changed(peer_);
}

void Link::set_healthy(bool healthy) {
  if (std::exchange(healthy_, healthy) == healthy) return;
  if (healthy) {
    spdlog::info("the link to {} is up", name_in(context_.node.fleet(), peer_));
    trouble_.clear();
  } else {
    failed_at_ = context_.node.now();
  }
  context_.node.peer_health_changed(peer_);
}

void Link::log_trouble(const std::string& cause) {
  if (std::exchange(trouble_, cause) == cause) return;
  spdlog::warn("the link to {} is down: {}", name_in(context_.node.fleet(), peer_), cause);
}

}  // namespace duelcast::net
