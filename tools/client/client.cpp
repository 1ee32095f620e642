#include "client/client.h"

#include <algorithm>

#include "contracts/protocol/frame.h"

namespace duelcast::client {
namespace {

// After a false alarm, twice the silence is borne for this long.
constexpr Duration kPatientFor = 5s;
constexpr Duration kSecondKept = 5s;
// After a longer silence, TCP's next resend is further off than a new connection.
constexpr Duration kShortSilence = 3s;

Error silence() { return {Code::timeout, "the edge is silent"}; }

}  // namespace

Client::Client(Transport& transport, Edges edges, uint64_t seed)
    : transport_(transport), rota_(std::move(edges), seed) {}

// Event: there is something to send.

void Client::start(Time now) {
  if (state_ != State::idle) return;
  state_ = State::connecting;
  rota_.forget_failures();
  connect(now, rota_.best());
}

void Client::reconnect(Time now) {
  if (state_ == State::idle) return;
  const bool was_open = connected();
  stop();
  state_ = State::connecting;
  rota_.forget_failures();
  rota_.forget_path();
  connect(now, edge_);
  if (was_open) lost(now, {Code::unavailable, "the client changed its connection"});
}

void Client::connect(Time now, EdgeNumber edge) {
  if (!connected()) edge_ = edge;
  const Slot slot = first().step == Step::free ? first_slot_ : second_slot();
  sockets_[slot] = {.began = now, .edge = edge, .step = Step::opening};
  rota_.dialled(now);
  transport_.connect(slot, edge);
}

// Event: a turn or a rest ends.

Rota::Pace Client::pace() const {
  if (in_line() && !wants_second() && !racing()) return Rota::Pace::in_line;
  // A second that takes votes but is not Ready may be busy or cut off. It gets more time once each edge has
  // had a turn.
  const bool seeks = wants_second() || (has_votes() && rota_.in_first_round());
  if (second_open() ? seeks : in_a_hurry()) return Rota::Pace::steady;
  return !in_a_hurry() && can_wait(rota_.dialled_at()) ? Rota::Pace::patient : Rota::Pace::usual;
}

Time Client::turn_ends() const {
  const Rota::Pace pace = this->pace();
  const bool has_attempt = first().step == Step::opening || second().step != Step::free;
  return std::min(rota_.due(pace), has_attempt ? rota_.rest_begins(pace) : kNever);
}

Time Client::second_deadline() const {
  if (state_ == State::idle) return kNever;
  if (state_ == State::connecting) return turn_ends();
  if (dials()) return excused(turn_ends());
  if (second().step == Step::free) return kNever;
  return second_open() ? second_kept_until_ : Time();
}

void Client::tend_second(Time now) {
  if (now < second_deadline()) return;
  if (dials() && now >= rota_.due(pace())) return try_another(now);
  drop(second_slot());
  if (first().step == Step::opening) drop(first_slot_);
}

void Client::try_another(Time now) {
  if (scout_ != nullptr && needs_way_abroad()) scout_->look(now);
  rota_.lengthen_turns(second_open());
  if (first().step == Step::opening && now >= first().began + Rota::kAttemptLife) drop(first_slot_);
  drop(second_slot());
  const auto busy = first().step == Step::opening ? std::optional(first().edge) : std::nullopt;
  if (const auto edge = rota_.next(edge_, busy)) return connect(now, *edge);
  rota_.set_due(first().began + Rota::kAttemptLife);
}

// Event: a socket opens.

void Client::on_open(Time now, Slot slot) {
  Socket& socket = sockets_[slot];
  if (socket.step != Step::opening) return;
  rota_.opened(now, now - socket.began);
  if (!connected()) return adopt(now, slot);
  // An edge that speaks is as fit on a new connection as on the old one.
  if (racing() && deaf() && socket.edge == edge_) return change_over(now, silence());
  socket.step = Step::open;
  second_opened(now);
}

void Client::adopt(Time now, Slot slot) {
  state_ = State::connected;
  first_slot_ = slot;
  drop(second_slot());
  sockets_[slot].step = Step::open;
  edge_ = first().edge;
  heard_ = now;
  rota_.set_due(now);
  patient_until_ = second_kept_until_ = {};
  terms_ = {.silence_ms = deadline::kLongestSilence / 1ms};
  opened(now);
}

// The first is closed before anything is asked of the second, so that the bitrate cap holds.
void Client::change_over(Time now, const Error& why) {
  state_ = State::connecting;
  drop(first_slot_);
  sockets_[first_slot_].step = Step::won;
  if (const EdgeNumber edge = first().edge; transport_.carries_to(edge)) {
    drop(first_slot_);
    connect(now, edge);
  }
  lost(now, why);
  // The listener may have closed the client.
  if (first().step == Step::won) adopt(now, first_slot_);
}

// Event: a message comes.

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
    std::vector<EdgeNumber> named;
    for (const std::string& url : goodbye.edges) {
      if (const auto edge = transport_.edge_at(url)) named.push_back(*edge);
    }
    rota_.prefer(std::move(named));
    return lose(now, slot, {goodbye.code, goodbye.message});
  }
  if (type == protocol::JoinRefused::kType) {
    const std::string url = wire::Reader(reader).get<protocol::JoinRefused>().edge;
    if (const auto edge = url.empty() ? std::nullopt : transport_.edge_at(url)) rota_.prefer({*edge});
  }
  if (slot != first_slot_) {
    if (type != protocol::Ready::kType || (!racing() && !in_line()))
      return second_received(now, type, message);
    return change_over(now, in_line() ? Error{Code::overloaded, "the edge refused the join"} : silence());
  }
  // An edge that cannot serve the picture still answers votes and taps, and enrols and probes its voters.
  if (type != protocol::VoteAnswers::kType && type != protocol::Switched::kType &&
      type != protocol::Probe::kType && type != protocol::Pass::kType)
    take_word(now, type, reader);
  if (type != protocol::Terms::kType) return received(now, type, message);
  terms_ = reader.get<protocol::Terms>();
}

// The first beat that leaves a message unreceipted may have crossed it, and after a short outage it gives TCP
// time for a resend. No word counts after it.
void Client::take_word(Time now, uint8_t type, wire::Reader fields) {
  Socket& socket = sockets_[first_slot_];
  const bool was_deaf = deaf();
  if (type == protocol::Receipt::kType) {
    socket.receipted = fields.get<protocol::Receipt>().read;
    socket.unheeding_beats = 0;
  }
  const bool unreceipted = socket.receipted.value_or(socket.sent) != socket.sent;
  const bool stuck = unreceipted && static_cast<int16_t>(*socket.receipted - socket.sent_before_race) <= 0;
  if (stuck && racing() && now - heard_ > kShortSilence) {
    socket.unheeding_beats = kDeafBeats;
    if (was_deaf) return;
    start_race(now);
    // It has got through a rationed door, and edges come back together, so its Ready is near.
    if (second_open()) rota_.set_due(now + deadline::kTransit);
    return;
  }
  if (socket.unheeding_beats == 0) {
    heard_ = now;
    if (std::exchange(state_, State::connected) == State::racing) patient_until_ = now + kPatientFor;
  }
  const bool beat = type == Segment::kType || type == protocol::Hold::kType;
  if (beat && unreceipted && !deaf()) ++socket.unheeding_beats;
}

void Client::succeed() {
  if (racing()) return;
  rota_.forget_failures();
  if (connected()) rota_.set_due({});
}

void Client::wait_in_line(Time now, bool ask_around) {
  state_ = State::connected;
  if (!ask_around) rota_.skip_round();
  rota_.failed(now, true);
}

// Event: a silence.

Time Client::silence_deadline() const {
  const auto silence = state_ == State::connected ? patience() : std::nullopt;
  return silence ? excused(heard_ + *silence * (heard_ < patient_until_ && !deaf() ? 2 : 1)) : kNever;
}

void Client::suspect(Time now) {
  if (state_ != State::connected) return;
  sockets_[first_slot_].sent_before_race = first().sent;
  start_race(now);
  suspected(now);
}

void Client::start_race(Time now) {
  state_ = State::racing;
  // A race for votes may be far into its back-off, and its Ready is too old to prove a way.
  if (second_open() || wants_second() || deaf() || in_line()) rota_.forget_failures();
  if (deaf()) rota_.prefer({edge_});
  rota_.set_due(now);
}

// Event: a socket fails.

void Client::on_closed(Time now, Slot slot, Code code) {
  const char* cause = code == Code::unauthorized
                          ? "the token is refused: it has expired, or its key is unknown"
                      : code == Code::forbidden ? "the token does not allow this connection"
                                                : "the connection was closed";
  if (sockets_[slot].step != Step::free) lose(now, slot, {code, cause});
}

// A refusal of the second connection is no reason to leave a first that works.
void Client::lose(Time now, Slot slot, const Error& error) {
  if (connected() && slot == first_slot_) return fail(now, error);
  drop(slot);
  if (is_transient(error.code) || (connected() && !racing()))
    return rota_.failed(now, error.code == Code::overloaded);
  stop();
  stopped(now, error);
}

void Client::fail(Time now, const Error& error) {
  stop();
  if (!goes_on_after(error.code)) return stopped(now, error);
  state_ = State::connecting;
  rota_.failed(now, error.code == Code::overloaded);
  lost(now, error);
}

void Client::stop() {
  for (Slot slot = 0; slot < kSlots; ++slot) drop(slot);
  state_ = State::idle;
}

// If it is the first, the other takes its place.
void Client::drop(Slot slot) {
  if (std::exchange(sockets_[slot].step, Step::free) != Step::free) transport_.disconnect(slot);
  if (slot == first_slot_) first_slot_ = second_slot();
}

// Sending and waking.

void Client::send_on(Slot slot, std::string_view message) {
  if (!sockets_[slot].open()) return;
  ++sockets_[slot].sent;
  transport_.send(slot, message);
}

void Client::send_bytes(std::string_view message) { send_on(first_slot_, message); }

void Client::send_on_both(std::string_view message) {
  send_on(first_slot_, message);
  send_on(second_slot(), message);
}

void Client::keep_second(Time now) { second_kept_until_ = now + kSecondKept; }

void Client::set_stalled(Time now, bool stalled) {
  if (stalled_ && !stalled) stall_ended_ = now;
  stalled_ = stalled;
}

Time Client::excused(Time deadline) const {
  return stalled_ ? kNever : std::max(deadline, stall_ended_ + deadline::kTransit);
}

Time Client::next_wake() const { return std::min({silence_deadline(), second_deadline(), next_deadline()}); }

void Client::on_wake(Time now) {
  if (silence_deadline() <= now) suspect(now);
  run_deadlines(now);
  tend_second(now);
}

}  // namespace duelcast::client
