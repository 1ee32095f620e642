#include "edge/run.h"

namespace duelcast {
namespace {

using delivery::Need;

// The promise is 2 s. The rest is for the answer's way to the viewer.
constexpr Duration kAnswerWithin = 1600ms;
constexpr Duration kPlayerBuffer = 300ms;
// A segment in the old layout waits for the new one until the player has this much left.
constexpr Duration kBufferKept = 100ms;
constexpr Duration kLeastWait = 30ms;
constexpr Duration kLongestWait = 200ms;
constexpr Duration kSocketPoll = 20ms;

bool is_auto(Layout layout) { return (layout.size & protocol::kAutoSize) != 0; }

// The layout that a request starts with. An automatic size takes the best allowed rung up to `top_rung`, or
// else the lowest above it.
Layout resolve(const Battle& battle, Layout asked, size_t top_rung = kRungs) {
  if (!is_auto(asked)) return asked;
  asked.size &= ~protocol::kAutoSize;
  const size_t lowest = asked.size - asked.rung();
  const size_t top = lowest + std::min(asked.rung(), top_rung);
  for (size_t size = lowest, found = 0; size < std::min(lowest + kRungs, kSizes); ++size) {
    if ((battle.spec.sizes >> size & 1U) != 0 && (found++ == 0 || size <= top)) asked.size = size;
  }
  return asked;
}

Focus own_room_focus(const Battle& battle, const Grant& grant, Size size) {
  for (const Host& host : battle.hosts) {
    if (host.seat && !grant.room.empty() && host.spec.room == grant.room &&
        offers(battle, {seat_focus(*host.seat), size})) {
      return seat_focus(*host.seat);
    }
  }
  Focus focus = kGridFocus;
  while (focus < kLeaderFocus && !offers(battle, {focus, size})) ++focus;
  return focus;
}

}  // namespace

void Run::Feed::on_change() {
  // A run that knows when it sends next needs no news, unless it is about a switch.
  if (run_.next_send_ == kNever || this == &run_.target_) run_.wake_.set_soon();
}

Run::Run(Audience& audience, Outlet& outlet, Timer& wake, const protocol::Join& join, bool watching)
    : audience_(audience),
      outlet_(outlet),
      wake_(wake),
      join_(join),
      joined_at_(audience.node().now()),
      next_(join.next_index),
      needed_at_(joined_at_ + kPlayerBuffer),
      newcomer_(watching          ? Newcomer::staying
                : join.next_index ? Newcomer::resuming
                                  : Newcomer::fresh) {}

Run::~Run() {
  if (carried_bits_per_s_ > 0) audience_.carry(-1, -int64_t{carried_bits_per_s_});
}

Duration Run::hold_after() const { return started_ ? media().segment() + 100ms : 300ms; }

void Run::open(const BattleId& id, const Result<Battles::Held>& battle, const Grant& grant) {
  if (battle_ || over_ || id != join_.battle) return;
  wake_.set_soon();
  if (!battle) return end(battle.error().code);
  battle_ = *battle;
  Layout layout = resolve(this->battle(), join_.layout);
  if (layout.focus == protocol::kOwnRoomFocus)
    layout.focus = own_room_focus(this->battle(), grant, layout.size);
  if (const Code code = admit(layout, grant); code != Code::ok) return end(code);

  audience_.carry(1, 0);
  follow(layout);
  set_sizing(join_.layout);
  if (join_.last_segment_age_ms != protocol::kNoLastSegment) {
    outlet_.pacer().resume(joined_at_ - join_.last_segment_age_ms * 1ms);
  }
}

Code Run::admit(Layout layout, const Grant& grant) const {
  if (!grant.opens(battle())) return Code::forbidden;
  if (battle().taken_down) return Code::taken_down;
  if (battle().phase == Phase::ended && (!next_ || !battle().newest || *next_ > *battle().newest))
    return Code::ended;
  if (!offers(battle(), layout)) return Code::unknown_layout;
  if (audience_.draining()) return Code::draining;
  return audience_.has_room(1, bits_per_s(layout), newcomer_) ? Code::ok : Code::overloaded;
}

void Run::follow(Layout layout) {
  current_.open(audience_.streams, {join_.battle, layout},
                {next_ ? Need::running : Need::joining, false, next_.value_or(0)});
  outlet_.pacer().set_rendition(media(), layout.rung());
  audience_.carry(0, int64_t{bits_per_s(layout)} - std::exchange(carried_bits_per_s_, bits_per_s(layout)));
}

void Run::set_sizing(Layout asked) {
  if (!is_auto(asked)) auto_size_.reset();
  if (is_auto(asked) && !auto_size_) auto_size_ = std::make_unique<AutoSize>();
  top_rung_ = asked.rung();
}

void Run::tap(const protocol::Switch& request) {
  answer_tap(Code::superseded);
  tap_ = {request.tap, request.layout, audience_.node().now() - request.age_ms * 1ms};
}

// Starts on a layout to change to, unless the edge has no bandwidth for it.
bool Run::aim_at(Layout layout) {
  const uint32_t bits = bits_per_s(layout);
  if (bits > carried_bits_per_s_ && !audience_.has_room(0, bits - carried_bits_per_s_, Newcomer::fresh))
    return false;
  target_.open(audience_.streams, {join_.battle, layout}, {Need::switching, false, next_.value_or(0)});
  return true;
}

// Opens the target of a new tap, and gives up a target that is refused or too late.
void Run::settle_target(Time now) {
  if (tap_ && target_.stream() == nullptr) {
    // A change of focus keeps the rung that the automatic size has found.
    const Layout layout = resolve(battle(), tap_->layout, auto_size_ ? current_.layout().rung() : kRungs);
    if (!offers(battle(), layout)) return answer_tap(Code::unknown_layout);
    if (!aim_at(layout)) return answer_tap(Code::overloaded);
  }
  if (target_.stream() == nullptr) return;
  if (const Code code = target_.stream()->refusal(); code != Code::ok)
    return answer_tap(code == Code::taken_down ? Code::ended : code);
  if (tap_ && now >= tap_->made + kAnswerWithin) answer_tap(Code::timeout);
}

void Run::answer_tap(Code code) {
  target_.close();
  if (!tap_) return;
  if (code != Code::superseded && code != Code::ended) ++audience_.counters.refused_switches;
  outlet_.queue(protocol::Switched{tap_->number, code});
  tap_.reset();
}

void Run::step_size(Time now, bool up) {
  if (tap_ || target_.stream() != nullptr) return;
  Layout layout = current_.layout();
  while (up ? layout.rung() < top_rung_ : layout.rung() > 0) {
    layout.size += up ? 1 : -1;
    if (!offers(battle(), layout)) continue;
    auto_size_->stepped(now, up);
    aim_at(layout);
    return;
  }
}

// Why the run cannot go on at this index, or Code::ok. A begun run waits out transient trouble.
Code Run::obstacle(Index index) const {
  if (battle().taken_down) return Code::taken_down;
  const delivery::Stream& stream = *current_.stream();
  const auto window = static_cast<Index>(audience_.node().settings().cut_window / media().segment());
  if (stream.head() && stream.head()->newest > index && stream.head()->newest - index > window) {
    return Code::out_of_window;
  }
  const Code code = stream.find(index) != nullptr && next_ ? Code::ok : stream.refusal(index);
  return started_ && is_transient(code) ? Code::ok : code;
}

Time Run::step(Time now) {
  next_send_ = kNever;
  Time wake = kNever;
  if (battle_ && !over_) {
    settle_target(now);
    const auto& head = current_.stream()->head();
    const Index index = next_.value_or(head ? head->newest : delivery::kNoIndex);
    if (const Code code = obstacle(index); code != Code::ok) {
      end(code);
    } else if (next_ || current_.stream()->current()) {
      wake = try_send(now, index);
    }
  }
  if (!started_ && now >= joined_at_ + kAnswerWithin) end(Code::timeout);
  if (over_) return kNever;
  if (!started_) wake = std::min(wake, joined_at_ + kAnswerWithin);
  if (tap_) wake = std::min(wake, tap_->made + kAnswerWithin);
  if (tap_ && !battle_ && now >= wake) answer_tap(Code::timeout);
  return wake;
}

// Until when a segment in the old layout waits for the tap's. The old one often comes first, so a player with
// little in its buffer would never switch, did it not wait a moment anyway, and longer at the last chance.
Time Run::wait_for_target(const delivery::Stored& old) const {
  const bool last_chance = old.arrived + media().segment() + kLongestWait > tap_->made + kAnswerWithin;
  return std::max(needed_at_ - kBufferKept, old.arrived + (last_chance ? kLongestWait : kLeastWait));
}

// Returns when to try again, or kNever to wait for a segment.
Time Run::try_send(Time now, Index index) {
  const delivery::Stored* wanted = target_.stream() != nullptr ? target_.stream()->get(index) : nullptr;
  const delivery::Stored* segment = wanted != nullptr ? wanted : current_.stream()->get(index);
  // Before its slot a run needs no news of the segment, which saves it a wake-up in every period.
  if (segment == nullptr) return started_ && slot_ > now ? next_send_ = slot_ : kNever;
  // The answers of the run before must go first.
  if (!started_ && outlet_.has_messages()) return now + kSocketPoll;

  std::string prefix;
  if (outlet_.slowed(now)) prefix += protocol::framed(protocol::Busy{});
  if (!started_) prefix += protocol::framed(protocol::Joined{join_.request, current_.layout(), media()});
  if (wanted != nullptr && tap_) prefix += protocol::framed(protocol::Switched{tap_->number, Code::ok});
  Pacer pacer = outlet_.pacer();
  if (wanted != nullptr) pacer.set_rendition(media(), target_.layout().rung());
  Time due = std::max(slot_, pacer.segment_time(prefix.size() + segment->frame.bytes.size()));
  if (tap_ && wanted == nullptr) due = std::max(due, wait_for_target(*segment));
  if (due > now) return next_send_ = due;

  if (outlet_.congested(now)) {
    held_up_since_ = std::min(held_up_since_, now);
    if (auto_size_ && auto_size_->wants_lower(now - held_up_since_)) step_size(now, false);
    // After a late segment the pacer waits for longer than this anyway. Looking more often at thousands of
    // stuck sockets would take the core that a jammed machine needs for its packets.
    const Time allowed = outlet_.pacer().segment_time(0);
    return next_send_ =
               allowed > now ? allowed : now + (outlet_.stuck() ? media().segment() / 3 : kSocketPoll);
  }
  send(now, index, *segment, wanted != nullptr, prefix);
  return over_ ? kNever : try_send(now, index + 1);
}

void Run::send(Time now, Index index, const delivery::Stored& segment, bool switching,
               std::string_view prefix) {
  Audience::Counters& counters = audience_.counters;
  const Duration period = media().segment();
  next_ = index + 1;
  // Following afresh also makes a joining viewer a running one.
  if (switching || !started_) follow(switching ? target_.layout() : current_.layout());
  if (switching) target_.close();
  if (switching && tap_) {
    ++(now - tap_->made <= period + kPlayerBuffer - kBufferKept ? counters.switches : counters.slow_switches);
    set_sizing(tap_->layout);
    tap_.reset();
  }
  outlet_.send_segment(now, prefix, segment.frame);
  // The process may have been stopped before the bytes left.
  if (const Time after = audience_.node().now(); after > now + kSocketPoll) outlet_.left_late(after);
  ++counters.segments;

  const auto& head = current_.stream()->head();
  const Index behind = head && head->newest > index ? head->newest - index : 0;
  if (!std::exchange(started_, true)) {
    ++counters.joins;
    slot_ = outlet_.beat().slot_near(now) - period * static_cast<int64_t>(behind);
    needed_at_ = now + kPlayerBuffer;
  } else if (now > needed_at_) {
    ++counters.late_segments;
    needed_at_ = now + kPlayerBuffer;
  }
  // A run that began on an old segment catches up too.
  if (behind > 1) slot_ = std::min(slot_, now - period * static_cast<int64_t>(behind - 1));
  slot_ += period;
  // A player runs 5% fast while it holds more than its buffer.
  needed_at_ += needed_at_ - now > kPlayerBuffer ? period * 100 / 105 : period;

  const Duration held_up = now - std::min(now, std::exchange(held_up_since_, kNever));
  if (auto_size_) {
    auto_size_->sent(now, switching ? 0us : held_up);
    if (behind <= 1 && auto_size_->wants_higher(now)) step_size(now, true);
  }
  if (segment.last) end(Code::ended);
}

void Run::end(Code code, bool by_viewer) {
  if (std::exchange(over_, true)) return;
  answer_tap(started_ ? Code::ended : Code::not_watching);
  if (!started_) {
    audience_.counters.refused_joins += by_viewer ? 0 : 1;
    outlet_.queue(protocol::JoinRefused{join_.request, code});
  } else if (!by_viewer) {
    audience_.counters.broken_runs += code == Code::ended || code == Code::taken_down ? 0 : 1;
    outlet_.queue(protocol::RunEnded{code, battle().next});
  }
}

}  // namespace duelcast
