#include "client/client.h"

#include <algorithm>

#include "base/hash.h"
#include "protocol/frame.h"

namespace duelcast::client {
namespace {

// The longest wait after a failure starts here, and doubles with each one in a row.
constexpr Duration kFirstRest = 30ms;
// Attempts are no further apart than this, so that the end of an interruption is soon noticed.
constexpr Duration kLongestRest = 2000ms;
// A crowd that full edges have turned away would otherwise take half their CPU for being refused again.
constexpr Duration kLongestRestIfFull = 8s;
// A dead edge and a long path look alike, so an attempt is not dropped after this. Another edge races it.
constexpr Duration kHeadStart = 1000ms;
// So many start that far apart. Where packets are short, a lost SYN is resent only after 1 s.
constexpr size_t kRacers = 4;
// Enough for a lost SYN, and then TCP, TLS and the upgrade at a round trip of 1 s.
constexpr Duration kAttemptLife = 4s;
// A client bears this much more silence than its edge asks for.
constexpr Duration kExtraSilence = 2200ms;

}  // namespace

Client::Client(Transport& transport, Edges edges, uint64_t seed)
    : transport_(transport), edges_(std::move(edges)), seed_(seed) {}

void Client::start(Time now) {
  if (!idle()) return;
  succeed();
  connect(now, edges_->front());
}

void Client::stop() {
  if (std::exchange(open_, false)) transport_.disconnect(edge_);
  drop_attempts(kNever);
  next_attempt_ = kNever;
}

void Client::succeed() {
  rest_ = {};
  if (round_.capacity() > 0) round_ = std::vector<EdgeNumber>();
}

void Client::reconnect(Time now) {
  if (idle()) return;
  const bool was_open = open_;
  stop();
  succeed();
  connect(now, edge_);
  if (was_open) lost(now, {Code::unavailable, "the client changed its connection"});
}

void Client::add_attempt(Time now) {
  drop_attempts(now - kAttemptLife);
  if (const auto edge = next_edge()) return connect(now, *edge);
  next_attempt_ = attempts_.front().began + kAttemptLife;
}

void Client::connect(Time now, EdgeNumber edge) {
  edge_ = edge;
  attempts_.push_back({edge, now});
  next_attempt_ = now + std::max(attempts_.size() < kRacers ? kHeadStart : kLongestRest, rest_);
  transport_.connect(edge);
}

// Each round takes the edges in a random order, which spreads a herd, and ends with the one tried last before
// it.
std::optional<EdgeNumber> Client::next_edge() {
  const auto taken = [this](EdgeNumber edge) { return trying(edge); };
  std::erase_if(round_, taken);
  if (round_.empty()) {
    std::ranges::remove_copy_if(*edges_, std::back_inserter(round_), taken);
    const uint64_t salt = random();
    std::ranges::sort(round_, {}, [&](EdgeNumber edge) { return edge == edge_ ? 0 : mix64(salt, edge); });
  }
  if (round_.empty()) return std::nullopt;
  const EdgeNumber edge = round_.back();
  round_.pop_back();
  return edge;
}

bool Client::trying(EdgeNumber edge) const { return std::ranges::count(attempts_, edge, &Attempt::edge) > 0; }

void Client::drop_attempts(Time begun_by) {
  for (; !attempts_.empty() && attempts_.front().began <= begun_by; attempts_.erase(attempts_.begin())) {
    transport_.disconnect(attempts_.front().edge);
  }
}

void Client::fail(Time now, const Error& error) {
  stop();
  if (rest_or_stop(now, error)) lost(now, error);
}

// Whether it goes on.
bool Client::rest_or_stop(Time now, const Error& error) {
  if (!goes_on_after(error.code)) {
    stop();
    stopped(now, error);
    return false;
  }
  const Duration longest = error.code == Code::overloaded ? kLongestRestIfFull : kLongestRest;
  rest_ = std::max(rest_, std::clamp(2 * rest_, kFirstRest, longest));
  next_attempt_ = now + rest_ - Duration(random() % (rest_.count() / 2));
  return true;
}

// The other edges stay known, in case these are gone too.
void Client::prefer(const std::vector<std::string>& urls) {
  std::vector<EdgeNumber> named;
  for (const std::string& url : urls) {
    if (const auto edge = transport_.edge_at(url)) named.push_back(*edge);
  }
  if (named.empty()) return;
  round_.assign(named.rbegin(), named.rend());
  std::erase_if(named, [this](EdgeNumber edge) { return std::ranges::count(*edges_, edge) > 0; });
  if (named.empty()) return;
  named.insert(named.end(), edges_->begin(), edges_->end());
  edges_ = std::make_shared<const std::vector<EdgeNumber>>(std::move(named));
}

uint64_t Client::random() { return mix64(++seed_, 1); }

void Client::on_open(Time now, EdgeNumber edge) {
  if (!take_attempt(edge)) return;
  stop();
  open_ = true;
  edge_ = edge;
  heard_ = now;
  terms_ = {.silence_ms = deadline::kLongestSilence / 1ms};
  opened(now);
}

void Client::on_closed(Time now, EdgeNumber edge, Code code) {
  if (open_ && edge == edge_) return fail(now, {code, "the connection was closed"});
  if (!take_attempt(edge)) return;
  transport_.disconnect(edge);
  rest_or_stop(now, {code, "the edge took no connection"});
}

bool Client::take_attempt(EdgeNumber edge) {
  const auto attempt = std::ranges::find(attempts_, edge, &Attempt::edge);
  if (attempt == attempts_.end()) return false;
  attempts_.erase(attempt);
  return true;
}

void Client::on_message(Time now, std::string_view message) {
  if (!open_) return;
  counted(now, message.size() + protocol::frame_header_size(message.size()));
  heard_ = now;
  try {
    wire::Reader reader(message);
    const auto type = reader.get<uint8_t>();
    if (type == protocol::Goodbye::kType) {
      const auto goodbye = reader.get<protocol::Goodbye>();
      prefer(goodbye.edges);
      fail(now, {goodbye.code, goodbye.message});
    } else if (type == protocol::Terms::kType) {
      terms_ = reader.get<protocol::Terms>();
    } else {
      received(now, type, message);
    }
  } catch (const Refusal& refusal) {
    if (open_) fail(now, {Code::unavailable, std::string("the edge sent a bad message: ") + refusal.what()});
  }
}

void Client::set_stalled(Time now, bool stalled) {
  if (stalled_ && !stalled) stall_ended_ = now;
  stalled_ = stalled;
}

Time Client::excused(Time deadline) const {
  return stalled_ ? kNever : std::max(deadline, stall_ended_ + deadline::kTransit);
}

Time Client::connection_deadline() const {
  if (!open_) return next_attempt_;
  const auto silence = patience();
  return silence ? excused(heard_ + *silence + kExtraSilence) : kNever;
}

Time Client::next_wake() const { return std::min(connection_deadline(), next_deadline()); }

void Client::on_wake(Time now) {
  if (connection_deadline() <= now) {
    if (open_) {
      fail(now, {Code::timeout, "the edge is silent"});
    } else {
      add_attempt(now);
    }
  }
  run_deadlines(now);
}

}  // namespace duelcast::client
