// A run's changes of layout: by a tap, or by a step of the automatic size.
#include "common/battles/rules.h"
#include "edge/viewers/run.h"

namespace duelcast {

Layout Run::choose(Occasion occasion, Layout asked) const {
  const size_t rung = current_.stream() != nullptr ? current_.layout().rung() : 0;
  return size_.choose(audience_.node().now(), occasion, battle(), asked, rung, outlet_.transit());
}

void Run::tap(const protocol::Switch& request) {
  answer_tap(Code::superseded);
  const Time now = audience_.node().now();
  Duration held_up = request.sent_ms ? outlet_.transit().clock().wait_of(now, *request.sent_ms) : 0us;
  // Its viewer would have given it up, so more likely its clock has stood still.
  if (held_up > deadline::kTapAtClient) held_up = 0us;
  const Time made = now - request.age_ms * 1ms - held_up;
  const Duration unread = outlet_.socket().flight().since_input;
  audience_.overload.note_tap(unread);
  tap_ = {request.tap, request.layout, made, kNever};
  leave_time_to_refuse(unread - held_up);
}

// The path or this edge may turn slower while a tap is open.
void Run::leave_time_to_refuse(Duration unread) {
  const Duration ways = outlet_.transit().round_trip() + audience_.overload.own_delay(unread);
  tap_->refuse_at = std::min(tap_->refuse_at, tap_->made + deadline::kTapAtEdge - ways);
}

bool Run::tap_fits_a_move(Time now) const {
  constexpr int kRoundTripsOfAMove = 5;
  return tap_ && started_ && outlet_.has_room_to_part(now) &&
         now + kRoundTripsOfAMove * outlet_.transit().round_trip() + deadline::kTransit <
             tap_->made + deadline::kTapAtEdge;
}

void Run::vouch_for_tap(uint16_t number, Code code) {
  if (!tap_ || tap_->number != number) return;
  wake_.set_soon();
  tap_->vouched = true;
  // A run that has not begun is about to be refused itself.
  if (code != Code::ok && battle_) answer_tap(code);
}

// Starts on a layout to change to, unless the edge has no bandwidth for it.
bool Run::aim_at(Layout layout, Need need) {
  const uint32_t bits = bits_per_s(layout);
  if (bits > place_.bits_per_s() &&
      !audience_.admission.has_room(0, bits - place_.bits_per_s(), Newcomer::fresh))
    return false;
  target_.open(audience_.streams, {join_.battle, layout},
               {need, false, next_.value_or(0), {1, !can_shrink(layout, !tap_ || is_auto(tap_->layout))}});
  return true;
}

// The open tap's segment has to arrive in time too. It takes longer than the deadline allows for in TCP's
// slow start, and on a path that has just been slow.
Time Run::refuse_at() const {
  const Transit& path = outlet_.transit();
  if (!battle_ || current_.stream() == nullptr) return tap_->refuse_at;
  if (!started_)
    return tap_->refuse_at - path.round_trip() * path.slow_start(media().segment_budget(
                                                     is_auto(tap_->layout) ? 0 : tap_->layout.rung()));
  const size_t rung =
      std::min(current_.layout().rung(), (target_.stream() != nullptr ? target_ : current_).layout().rung());
  const Duration way = path.pace().delay_of(media().segment_budget(rung)).value_or(0us);
  // A narrow link takes that long for every picture, and leaves nothing of the allowance for jitter.
  const Duration usual = path.pace().usual(media().segment_budget(rung));
  const Duration narrow = usual > deadline::kTransit ? usual - deadline::kTransit + deadline::kJitter : 0us;
  return tap_->refuse_at - std::max(narrow, std::clamp(way - deadline::kTransit, 0us, deadline::kTransit));
}

// Opens the target of a new tap, and gives up a target that is refused or too late.
void Run::settle_target(Time now) {
  if (tap_ && now >= refuse_at()) return answer_tap(Code::timeout);
  if (tap_ && tap_->vouched && target_.stream() == nullptr) {
    const Layout layout = choose(tap_->smallest ? Occasion::refusal : Occasion::tap, tap_->layout);
    if (!offers(battle(), layout)) return answer_tap(Code::unknown_layout);
    if (!aim_at(layout, Need::switching)) return answer_tap(Code::overloaded);
  }
  if (target_.stream() == nullptr) return;
  const Code code = target_.stream()->refusal();
  if (code == Code::overloaded && tap_ && !target_.interest().fixed) {
    tap_->smallest = true;
    target_.close();
    return settle_target(now);
  }
  if (code == Code::overloaded && !tap_ && target_.layout().rung() > current_.layout().rung())
    size_.automatic()->refused(now, target_.layout().rung());
  // With no upstream in reach, the tap stays open. If the edge proves to be starved, it goes with the viewer.
  if (code != Code::ok && code != Code::unavailable)
    answer_tap(code == Code::taken_down ? Code::ended : code);
}

// Once a mixer has taken the target on, the old layout is made again only if the target's segment is late.
Time Run::rests_until() const {
  const bool leaving = started_ && target_.stream() != nullptr && target_.stream()->current();
  return leaving ? needed_at_ - deadline::kPlayerBuffer + deadline::kLateUpstream : Time();
}

void Run::answer_tap(Code code) {
  target_.close();
  if (!tap_) return;
  if (code != Code::superseded && code != Code::ended) ++audience_.counters.refused_switches;
  outlet_.queue(protocol::Switched{tap_->number, code});
  // There is no time to wait for a timer, which on a slow edge is late again.
  if (const Time now = audience_.node().now(); now >= refuse_at()) outlet_.flush(now);
  tap_.reset();
}

bool Run::take(Time now, const protocol::Report& report) {
  const Transit& path = outlet_.transit();
  const bool waited = held_up_since_ != kNever && path.awaits_report();
  const bool known = path.pace().last_bytes() > 0;
  outlet_.take(now, report, [this] { return audience_.may_probe(); });
  if (!started_ || size_.automatic() == nullptr) return waited;
  if (path.pace().too_slow(media().segment_budget(current_.layout().rung()))) step_down(now);
  if (!known) resize();
  return waited || target_.stream() != nullptr;
}

// While the next segment waits for the path.
void Run::heed_path(Time now) {
  if (outlet_.transit().unacknowledged()) outlet_.look(now);
  const Time allowed = allowed_at(current_, media().segment_budget(current_.layout().rung()));
  if (size_.automatic()->wants_lower(std::max(now, allowed) - held_up_since_)) step_down(now);
}

// It may go further down than an earlier step, once the late picture has shown the path's speed.
void Run::step_down(Time now) {
  if (current_.layout().rung() == 0 || (tap_ && (!is_auto(tap_->layout) || target_.stream() == nullptr)))
    return;
  const Layout lower = choose(Occasion::strain, tap_ ? tap_->layout : size_.asked(current_.layout().focus));
  const size_t aim = (target_.stream() != nullptr ? target_ : current_).layout().rung();
  if (aim >= current_.layout().rung()) size_.automatic()->stepped_down(now);
  if (lower.rung() < aim && lower != current_.layout()) aim_at(lower, Need::switching);
}

void Run::resize() {
  const Layout layout = current_.layout();
  if (tap_ || target_.stream() != nullptr || size_.settled(layout)) return;
  const Layout best = choose(Occasion::picture, size_.asked(layout.focus));
  // A move down frees more than it takes, so it may use the mixers' last room.
  if (best != layout) aim_at(best, best.size > layout.size ? Need::enlarging : Need::running);
}

// Until when a segment in the old layout waits for the tap's: as long as the player can. The old one often
// comes first, so a player with little in its buffer would never switch, did it not wait a moment anyway, and
// longer at the last chance. It never waits until it would have to go as a bridge.
Time Run::wait_for_target(Index index, const delivery::Stored& old) const {
  // On a path that is too slow, the old one would arrive later still.
  if (!tap_ && held_up_since_ != kNever && target_.layout().rung() < current_.layout().rung())
    return too_old_at(index) - Beat::kMoment;
  const bool last_chance = tap_ && old.arrived + media().segment() + deadline::kJitter > refuse_at();
  const Time patience = std::max(needed_at_ - deadline::kPlayerBuffer + deadline::kJitter,
                                 old.arrived + (last_chance ? deadline::kJitter : Beat::kMoment));
  return std::min(patience, too_old_at(index) - Beat::kMoment);
}

}  // namespace duelcast
