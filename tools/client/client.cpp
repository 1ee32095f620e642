#include "client/client.h"

#include <algorithm>

#include "base/hash.h"
#include "contracts/protocol/frame.h"

namespace duelcast::client {
namespace {

// The longest wait after a failure starts here, and doubles with each one in a row.
constexpr Duration kFirstRest = 30ms;
// Attempts are no further apart than this, so that the end of an interruption is soon noticed.
constexpr Duration kLongestRest = 1s;
// A crowd that live edges have turned away would otherwise take half their CPU for being turned away again.
constexpr Duration kLongestWaitIfFull = 8s;
// The time that an attempt has before another edge is tried. It doubles with each attempt in a row.
constexpr Duration kFirstTurn = 400ms;
// TCP resends a lost SYN after 1 s, and on older systems only after 2 s more.
constexpr Duration kLongestTurn = 2s;
// A dead edge and a long path look alike, so with nothing open the older attempt is kept. This is enough for
// a lost SYN, and then TCP, TLS and the upgrade at a round trip of 1 s.
constexpr Duration kAttemptLife = 4s;
// After a false alarm, twice the silence is borne for this long.
constexpr Duration kPatientFor = 5s;
constexpr Duration kSecondKept = 5s;

}  // namespace

Client::Client(Transport& transport, Edges edges, uint64_t seed)
    : transport_(transport), edges_(std::move(edges)), seed_(seed) {}

void Client::start(Time now) {
  if (!idle()) return;
  succeed();
  connect(now, edges_->front());
}

void Client::stop() {
  for (Slot slot = 0; slot < kSlots; ++slot) drop(slot);
  silent_ = false;
  next_attempt_ = kNever;
}

void Client::succeed() {
  if (racing()) return;
  rest_ = turn_ = {};
  if (connected()) next_attempt_ = {};
  if (round_.capacity() > 0) round_ = std::vector<EdgeNumber>();
}

void Client::reconnect(Time now) {
  if (idle()) return;
  const bool was_open = connected();
  stop();
  succeed();
  handshake_.reset();
  connect(now, edge_);
  if (was_open) lost(now, {Code::unavailable, "the client changed its connection"});
}

void Client::connect(Time now, EdgeNumber edge) {
  if (!connected()) edge_ = edge;
  const Slot slot = first().state == State::free ? first_slot_ : second_slot();
  sockets_[slot] = {now, edge, State::opening};
  turn_ = std::max(turn_, kFirstTurn);
  const Duration turn = std::max(kFirstTurn, jittered(std::min(turn_, kLongestTurn)));
  next_attempt_ = now + std::max(turn + handshake_.value_or(0s), rest_);
  transport_.connect(slot, edge);
}

// If it is the first, the other takes its place.
void Client::drop(Slot slot) {
  if (std::exchange(sockets_[slot].state, State::free) != State::free) transport_.disconnect(slot);
  if (slot == first_slot_) first_slot_ = second_slot();
}

void Client::on_open(Time now, Slot slot) {
  Socket& socket = sockets_[slot];
  if (socket.state != State::opening) return;
  handshake_ = std::min(handshake_.value_or(kAttemptLife), now - socket.began);
  if (!connected()) return adopt(now, slot);
  // The edge that speaks is as fit on a new connection as on the old one.
  if (racing() && doubt_ == Doubt::redialled && socket.edge == edge_) return change_over(now);
  socket.state = State::open;
  next_attempt_ = now + std::max(kFirstTurn, jittered(turn_));
  second_opened(now);
}

void Client::adopt(Time now, Slot slot) {
  first_slot_ = slot;
  drop(second_slot());
  sockets_[slot].state = State::open;
  edge_ = first().edge;
  heard_ = next_attempt_ = now;
  patient_until_ = second_kept_until_ = {};
  owed_.reset();
  awaited_.reset();
  doubt_ = Doubt::none;
  terms_ = {.silence_ms = deadline::kLongestSilence / 1ms};
  opened(now);
}

void Client::on_closed(Time now, Slot slot, Code code) {
  if (sockets_[slot].state != State::free) lose(now, slot, {code, "the connection was closed"});
}

// A refusal of the second connection is no reason to leave a first that works.
void Client::lose(Time now, Slot slot, const Error& error) {
  if (connected() && slot == first_slot_) return fail(now, error);
  drop(slot);
  if (is_transient(error.code) || (connected() && !racing())) return rest(now, error.code);
  stop();
  stopped(now, error);
}

void Client::fail(Time now, const Error& error) {
  stop();
  if (!goes_on_after(error.code)) return stopped(now, error);
  rest(now, error.code);
  lost(now, error);
}

void Client::rest(Time now, Code code) {
  const Duration longest = code == Code::overloaded ? kLongestWaitIfFull : kLongestRest;
  rest_ = std::max(rest_, std::clamp(2 * rest_, kFirstRest, longest));
  next_attempt_ = now + jittered(rest_);
}

void Client::on_message(Time now, Slot slot, std::string_view message) {
  if (!sockets_[slot].open()) return;
  counted(now, message.size() + protocol::frame_header_size(message.size()), slot == first_slot_);
  try {
    take(now, slot, message);
  } catch (const Refusal& refusal) {
    if (sockets_[slot].open())
      lose(now, slot, {Code::unavailable, std::string("the edge sent a bad message: ") + refusal.what()});
  }
  tend_second(now);
}

void Client::take(Time now, Slot slot, std::string_view message) {
  wire::Reader reader(message);
  const auto type = reader.get<uint8_t>();
  if (type == protocol::Goodbye::kType) {
    const auto goodbye = reader.get<protocol::Goodbye>();
    prefer(goodbye.edges);
    return lose(now, slot, {goodbye.code, goodbye.message});
  }
  if (slot != first_slot_) {
    return type == protocol::Ready::kType && racing() ? change_over(now)
                                                      : second_received(now, type, message);
  }
  if (ends_silence(type) && doubt_ != Doubt::redialled) hear(now);
  if (type != protocol::Terms::kType) return received(now, type, message);
  terms_ = reader.get<protocol::Terms>();
}

void Client::hear(Time now) {
  if (awaited_) return;
  heard_ = now;
  if (!std::exchange(silent_, false)) return;
  patient_until_ = now + kPatientFor;
  if (owed_) doubt_ = Doubt::unanswered;
}

// Later requests do not prolong a doubt, or a steady voter would always be owed something.
void Client::asked(Answer answer) {
  if (doubt_ == Doubt::none) owed_ = answer;
  newest_ = answer;
}

// A quiet edge drops some answers, so that to the newest request will do too.
void Client::answered(Time now, Answer answer) {
  if (answer == awaited_) {
    awaited_.reset();
    hear(now);
  }
  if (answer != owed_ && answer != newest_) return;
  owed_.reset();
  if (std::exchange(doubt_, Doubt::none) != Doubt::none) hear(now);
}

void Client::redial(Time now) {
  doubt_ = Doubt::redialled;
  silent_ = true;
  drop(second_slot());
  connect(now, edge_);
}

void Client::send_bytes(std::string_view message) {
  if (connected()) transport_.send(first_slot_, message);
}

void Client::send_on_both(std::string_view message) {
  send_bytes(message);
  if (second_open()) transport_.send(second_slot(), message);
}

void Client::keep_second(Time now) { second_kept_until_ = now + kSecondKept; }

void Client::suspect(Time now) {
  if (!connected() || silent_) return;
  // A race for votes may be far into its back-off, and its Ready is too old to prove a way. This one starts
  // afresh.
  if (second_open() || wants_second()) succeed();
  silent_ = true;
  next_attempt_ = now;
  suspected(now);
}

void Client::tend_second(Time now) {
  if (now < second_deadline()) return;
  if (!connected() || racing() || wants_second()) return try_another(now);
  drop(second_slot());
}

// The first is closed before anything is asked of the second, so that the bitrate cap holds.
void Client::change_over(Time now) {
  drop(first_slot_);
  silent_ = false;
  sockets_[first_slot_].state = State::won;
  lost(now, {Code::timeout, "the edge is silent"});
  // The listener may have closed the client.
  if (first().state == State::won) adopt(now, first_slot_);
}

void Client::try_another(Time now) {
  turn_ = std::min(2 * turn_, second_open() ? kLongestWaitIfFull : kLongestTurn);
  if (first().state == State::opening && now >= first().began + kAttemptLife) drop(first_slot_);
  drop(second_slot());
  if (const auto edge = next_edge()) return connect(now, *edge);
  next_attempt_ = first().began + kAttemptLife;
}

// Each round takes the edges in a random order, which spreads a herd, and ends with the one in use or tried
// last. A browser would queue a second handshake with one edge behind the first.
std::optional<EdgeNumber> Client::next_edge() {
  const auto taken = [this](EdgeNumber edge) {
    return first().state == State::opening && first().edge == edge;
  };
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

Duration Client::jittered(Duration longest) {
  return longest - Duration(random() % (longest.count() / 2 + 1));
}

uint64_t Client::random() { return mix64(++seed_, 1); }

void Client::set_stalled(Time now, bool stalled) {
  if (stalled_ && !stalled) stall_ended_ = now;
  stalled_ = stalled;
}

Time Client::excused(Time deadline) const {
  return stalled_ ? kNever : std::max(deadline, stall_ended_ + deadline::kTransit);
}

Time Client::silence_deadline() const {
  const auto silence = connected() && !silent_ ? patience() : std::nullopt;
  return silence ? excused(heard_ + *silence * (heard_ < patient_until_ ? 2 : 1)) : kNever;
}

Time Client::redial_deadline() const {
  return connected() && doubt_ == Doubt::unanswered ? excused(urgent_from()) : kNever;
}

// When the second socket is next tried, replaced or closed.
Time Client::second_deadline() const {
  if (!connected()) return next_attempt_;
  if (racing() || wants_second()) return excused(next_attempt_);
  if (second().state == State::free) return kNever;
  return second_open() ? second_kept_until_ : Time();
}

Time Client::next_wake() const {
  return std::min({silence_deadline(), redial_deadline(), second_deadline(), next_deadline()});
}

void Client::on_wake(Time now) {
  if (silence_deadline() <= now) suspect(now);
  run_deadlines(now);
  if (redial_deadline() <= now) redial(now);
  tend_second(now);
}

}  // namespace duelcast::client
