#include "client/client.h"

#include <algorithm>

#include "base/hash.h"
#include "protocol/frame.h"

namespace duelcast::client {
namespace {

// The longest rest before another attempt starts here, and doubles with each failure in a row.
constexpr Duration kFirstRest = 30ms;
constexpr uint8_t kMostDoublings = 5;
// A crowd that full edges have turned away would otherwise take half their CPU for being refused again.
constexpr uint8_t kMostDoublingsIfFull = 8;
// Where connecting has been quick, a silent attempt has lost a packet, which TCP sends again only after 1 s.
// Waiting longer would put the viewer further behind for nothing.
constexpr uint8_t kQuickAttempts = 4;
// Leniency shrinks by one part in this many with each sign of life.
constexpr int kForgetting = 16;
constexpr Duration kAfterOwnPause = 150ms;

}  // namespace

Client::Client(Transport& transport, Edges edges, uint64_t seed)
    : transport_(transport), edges_(std::move(edges)), seed_(seed) {}

void Client::start(Time now) {
  if (state_ != State::idle) return;
  failures_ = 0;
  edge_ = avoided_ = left_ = edges_->front();
  connect(now);
}

void Client::stop() {
  if (state_ == State::connecting || state_ == State::open) transport_.disconnect();
  state_ = State::idle;
}

void Client::connect(Time now) {
  state_ = State::connecting;
  heard_ = now;
  const uint8_t quick = served_ && handshake_ < kConnectDeadline / 2 ? kQuickAttempts : 1;
  deadline_ = now + kConnectDeadline * (failures_ <= quick ? 1 : failures_);
  transport_.connect(edge_);
}

void Client::reconnect(Time now) {
  if (state_ == State::idle) return;
  const bool was_open = connected();
  stop();
  connect(now);
  if (was_open) lost(now, {Code::unavailable, "the client changed its connection"});
}

void Client::fail(Time now, const Error& error) {
  const bool was_open = connected();
  stop();
  if (!goes_on_after(error.code)) {
    stopped(now, error);
    return;
  }
  if (failures_ == 0) left_ = edge_;
  choose_another_edge();
  state_ = State::resting;
  deadline_ = now + Duration(random() % (kFirstRest.count() << failures_));
  // An edge that is full may be too busy even to say so.
  const bool full = error.code == Code::overloaded || (error.code == Code::timeout && !served_);
  if (failures_ < (full ? kMostDoublingsIfFull : kMostDoublings)) ++failures_;
  if (was_open) lost(now, error);
}

// At random, but not one of the last two that failed, nor at first the one it left, as far as the list
// allows.
void Client::choose_another_edge() {
  const EdgeNumber failed = edge_;
  const std::vector<EdgeNumber>& edges = *edges_;
  const auto usable = [&](EdgeNumber edge) {
    return edge != failed && (edge != avoided_ || edges.size() < 3) &&
           (edge != left_ || edges.size() < 5 || failures_ >= kQuickAttempts);
  };
  const auto choices = static_cast<uint64_t>(std::ranges::count_if(edges, usable));
  edge_ = edges.front();
  uint64_t skip = choices == 0 ? 0 : random() % choices;
  for (const EdgeNumber edge : edges) {
    if (usable(edge) && skip-- == 0) edge_ = edge;
  }
  avoided_ = failed;
}

uint64_t Client::random() { return mix64(++seed_, 1); }

void Client::on_open(Time now) {
  if (state_ != State::connecting) return;
  state_ = State::open;
  handshake_ = std::min(now - std::exchange(heard_, now), kSilenceMargin);
  opened(now);
}

void Client::on_message(Time now, std::string_view message) {
  if (!connected()) return;
  counted(now, message.size() + protocol::frame_header_size(message.size()));
  try {
    wire::Reader reader(message);
    const auto type = reader.get<uint8_t>();
    if (ends_silence(type)) hear(now);
    if (type == protocol::Goodbye::kType) {
      const auto goodbye = reader.get<protocol::Goodbye>();
      fail(now, {goodbye.code, goodbye.message});
    } else {
      received(now, type, message);
    }
  } catch (const Refusal& refusal) {
    fail(now, {Code::unavailable, std::string("the edge sent a bad message: ") + refusal.what()});
  }
}

// An edge that is on time uses at most half of the margin. One that used more gets twice what it used.
void Client::hear(Time now) {
  leniency_ -= leniency_ / kForgetting;
  if (const auto silence = patience(); silence && !stalled_ && stall_ended_ < heard_) {
    const Duration used = now - heard_ - (*silence - kSilenceMargin);
    leniency_ = std::max(leniency_, std::min(2 * used - kSilenceMargin, kSilenceMargin));
  }
  heard_ = now;
}

void Client::on_closed(Time now, Code code) {
  if (state_ != State::connecting && state_ != State::open) return;
  fail(now, {code, connected() ? "the connection was closed" : "the edge took no connection"});
}

void Client::set_stalled(Time now, bool stalled) {
  if (stalled_ && !stalled) stall_ended_ = now;
  stalled_ = stalled;
}

Time Client::excused(Time deadline) const {
  return stalled_ ? kNever : std::max(deadline, stall_ended_ + kSilenceMargin);
}

Time Client::connection_deadline() const {
  if (state_ == State::idle) return kNever;
  if (state_ == State::resting) return deadline_;
  const Time earliest = resumed_ + kAfterOwnPause;
  if (state_ == State::connecting) return excused(std::max(deadline_, earliest));
  const auto silence = patience();
  if (!silence) return kNever;
  const Duration lenient = std::min(*silence + std::max(leniency_, handshake_), kLongestLenientSilence);
  return excused(std::max(heard_ + std::max(*silence, lenient), earliest));
}

Time Client::next_wake() const { return std::min(connection_deadline(), next_deadline()); }

void Client::on_wake(Time now) {
  if (connection_deadline() <= now) {
    if (state_ == State::resting) {
      connect(now);
    } else {
      if (connected()) leniency_ = kSilenceMargin;
      fail(now, {Code::timeout, "the edge is silent"});
    }
  }
  run_deadlines(now);
}

}  // namespace duelcast::client
