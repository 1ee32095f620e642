#include "edge/close/marks.h"

#include "common/clocks/fleet_time.h"
#include "contracts/model/deadlines.h"

namespace duelcast {

Marks::Marks(Node& node, Uses uses)
    : uses_(std::move(uses)),
      node_(node),
      post_(node_, [this](const auto& from, const calls::Call& call) { post_.send(from, mark_for(call)); },
            {}) {}

calls::Mark Marks::mark_for(const calls::Call& call) {
  const Time now = node_.now();
  // It lets no token in meanwhile.
  if (const auto* time = node_.part<FleetTime>(); time != nullptr && time->awaits_others())
    doors_.turned_away();
  const VoteRouter::Progress votes = uses_.voting.progress(call.battle);
  const bool watched = uses_.battles.holders(call.battle) > 0;
  // Their next votes would come here, and need the time to move if this edge is lost.
  Crowd* const crowd = uses_.voters.find(call.battle);
  const bool has_voters = watched || (crowd != nullptr && crowd->has_voters());
  const bool well =
      !votes.stalled && !uses_.draining() && now > doors_.turned_away_at() + deadline::kCallEvery;
  // A full network may hold up too few voters for the close to miss them. One that was long over when the
  // battle came here has held up none.
  const Time jam = uses_.overload.jams().links_jammed_at();
  const bool met_jam = watched && uses_.battles.watched_since(call.battle) < jam + deadline::kQuietAfterLoss;
  const Time jammed = met_jam ? jam : kLongAgo;
  calls::Mark mark{
      .battle = call.battle,
      .leader = call.leader,
      .echo = call.stamp,
      .settled = call.stamp_of(std::min(votes.oldest, now - uses_.unread_for()), now),
      .lost = call.stamp_of(std::max(votes.returned, jammed), now),
      .blame = {jammed > votes.returned ? calls::Blame::Cause::jam : calls::Blame::Cause::returned,
                node_.id()},
      .full = call.stamp_of(doors_.kept_out_at(), now),
      .door = node_.id(),
      .stake = votes.oldest != kNever || (has_voters && !call.overdue),
      .well = well,
      .well_for_ms = static_cast<uint32_t>(extend_streak(call.battle, well) / 1ms),
      .overloaded = call.stamp_of(uses_.overload.unseated_at(), now),
      .shut = call.stamp_of(doors_.shut_at(), now)};
  if (crowd == nullptr) return mark;
  add_movers(*crowd, mark);
  crowd->answer(call, mark);
  return mark;
}

// One whose named edges are all open gets in there. Any other may meet any door, for as long as it is out.
void Marks::add_movers(const Crowd& crowd, calls::Mark& mark) {
  using enum calls::Movers::State;
  const SentVoters& sent = crowd.sent_on();
  if (sent.empty()) return;
  const Time lately = node_.now() - deadline::kQuietAfterLoss;
  const auto add = [&](NumberSet numbers, calls::Movers::State state) {
    if (!numbers.words.empty()) mark.movers.push_back({crowd.reporter.life(), std::move(numbers), state});
  };
  const Time awaited = node_.now() - deadline::kLossRemembered;
  if (doors_.many_shut_since(lately)) return add(sent.since(awaited), hindered);
  add(sent.since(lately), just_left);
  const auto open_since = [doors = doors_.open_since()](uint64_t door) {
    const auto found = doors.find(door);
    return found != doors.end() ? found->second : kNever;
  };
  add(sent.astray_since(awaited, open_since), doors_.any_shut_since(lately) ? hindered : orphaned);
}

Duration Marks::extend_streak(const BattleId& battle, bool well) {
  const Time now = node_.now();
  const auto broken = [&](const Streak& streak) { return now > streak.to + deadline::kWatcherLost; };
  if (now > swept_ + deadline::kGrace) {
    swept_ = now;
    absl::erase_if(streaks_, [&](const auto& entry) { return broken(entry.second); });
  }
  Streak& streak = streaks_[battle];
  if (!well || broken(streak)) streak.from = now;
  streak.to = well ? now : kLongAgo;
  return now - streak.from;
}

}  // namespace duelcast
