// When a run's pictures are too old, and the bridges that go in their place.
#include "edge/viewers/run.h"

namespace duelcast {
namespace {

// The bridges for so much time are fetched ahead, which hides the way to the mixer.
constexpr Duration kBridgedAhead = 4s;
// On a new link from another region, later ones would queue behind pictures.
constexpr Duration kBridgedAheadAbroad = 16s;
// A picture that a lag has held up may wait so long for its turn.
constexpr Duration kLateTurn = 500ms;
// While a battle's region is out of reach, its viewers are kept for so long, since no edge nearby could do
// better. Those who can reach another region then still have the time to bring their votes there.
constexpr Duration kStaysInRegion = deadline::kLongestStop / 2;

bool is_foreign(const Node& node, const BattleId& battle) {
  return node.fleet().homes().is_abroad(node.id(), battle.shard.cell);
}

// Whether trouble with the battle must lie in another region, or on the way there.
bool is_beyond_relays(const Node& node, const BattleId& battle) {
  return is_foreign(node, battle) && std::ranges::all_of(node.fleet().own_relays(node.id()),
                                                         [&](NodeId relay) { return node.healthy(relay); });
}

}  // namespace

bool Run::stranded(Time now) const {
  return awaits_news_since_ <= now - deadline::kUpstreamPatience ||
         (current_.stream() != nullptr && current_.stream()->refusal() == Code::unavailable &&
          (now >= needed_at_ + kStaysInRegion || !started_ ||
           !is_beyond_relays(audience_.node(), join_.battle)));
}

// For a run that resumes. Waiting for the picture's head, and then for the bridge's, would add two trips to
// the mixer. A head that is slow to come shows how long each takes. Returns when to look again.
Time Run::ask_for_bridges(Time now) {
  if (started_ || !next_ || bridge_.stream() != nullptr ||
      join_.last_segment_age_ms == protocol::kNoLastSegment)
    return kNever;
  const Duration waited = current_.stream()->head() ? 0us : now - joined_at_;
  const Duration behind = join_.last_segment_age_ms * 1ms - media().segment() + 2 * waited;
  if (behind <= deadline::kOldestPicture)
    return current_.stream()->head() ? kNever : now + (deadline::kOldestPicture - behind) / 2 + Beat::kTick;
  fetch_bridges(now, std::min(behind, kBridgedAhead));
  return kNever;
}

// In a lag, a picture that a stall holds up will come too old, and its bridge would then take as long again.
// Returns when to look again.
Time Run::expect_bridges(Time now) {
  if (!started_ || over_ || bridge_.stream() != nullptr || next_send_ != kNever || cut_at(*next_) != kNever ||
      current_.stream()->bridges_ahead() == 0)
    return kNever;
  const Time due = needed_at_ - deadline::kPlayerBuffer + deadline::kUpstreamPatience;
  if (now < due) return due;
  fetch_bridges(now, 0us);
  return kNever;
}

// Before any head has shown that they are needed.
void Run::fetch_bridges(Time now, Duration span) {
  if (bridge_.stream() == nullptr) open_bridges(now, *next_);
  const auto missed = static_cast<Index>(span / media().segment());
  for (Index ahead = 0; ahead <= missed; ++ahead) bridge_.stream()->get(*next_ + ahead);
}

void Run::open_bridges(Time now, Index from) {
  bridge_.open(audience_.streams, {join_.battle, {kBridgeFocus, current_.layout().size}},
               {Need::running, false, from}, current_.stream());
  bridging_since_ = now;
}

// While the battle's region is out of reach, the first bridges are asked for with each try. Waiting for a
// head would cost a round trip, on a link that is new and slow.
void Run::await_region(Time now) {
  if (!started_ || current_.stream()->refusal() != Code::unavailable ||
      !is_foreign(audience_.node(), join_.battle))
    return;
  fetch_bridges(now, kBridgedAhead);
  bridging_since_ = now;
}

// Only a picture that has come late may be older than usual, so a run catches up as soon as a lag is over.
// The messages that begin a run delay its second picture, which must not grow too old for that.
Duration Run::oldest_picture(Duration age_on_arrival) const {
  Duration in_lag = age_on_arrival + kLateTurn;
  if (in_lag > deadline::kOldestPicture) in_lag = std::min(in_lag, current_.stream()->oldest_picture());
  return std::max({deadline::kOldestPicture, in_lag, oldest_on_long_path()}) -
         (started_ ? 0us : Beat::kMoment) - (owes_date_ ? Beat::kMoment / 2 : 0us);
}

// Until a path's pace is known, each picture waits for news of the last. On a long path that puts a run
// behind with no fault, so it keeps its pictures for as long as they arrive with a fresh bar.
Duration Run::oldest_on_long_path() const {
  const Transit& path = outlet_.transit();
  if (!started_ || path.round_trip() <= deadline::kTransit) return 0us;
  const Duration way =
      path.round_trip() / 2 +
      path.pace().delay_of(media().segment_budget(current_.layout().rung())).value_or(deadline::kFreshBar);
  return std::min(deadline::kOldestPicture + 2 * (path.round_trip() - deadline::kTransit),
                  deadline::kFreshBar - deadline::kJitter - way);
}

// A stream on a new link may date a cut too early, which must not cost a picture that is in hand.
Time Run::cut_at(Index index) const {
  if (const delivery::Stored* picture = current_.stream()->find(index); picture != nullptr && started_)
    return picture->cut_at;
  Time cut = kNever;
  for (const Feed* feed : {&current_, &bridge_, &target_}) {
    if (feed->stream() != nullptr) cut = std::min(cut, feed->stream()->cut_at(index));
  }
  return cut;
}

// From when an index goes as a bridge. A run that has begun to bridge goes on for as long as it may.
Time Run::too_old_at(Index index) const {
  const delivery::Stream& pictures = *current_.stream();
  if (pictures.refusal(index) == Code::out_of_window && pictures.find(index) == nullptr) return Time();
  const Time cut = cut_at(index);
  if (cut == kNever) return kNever;
  if (bridge_.stream() != nullptr) return cut + deadline::kYoungestBridge;
  const delivery::Stored* picture = picture_of(index);
  return cut + oldest_picture(picture != nullptr ? picture->arrived - cut : 0us);
}

Time Run::try_bridge(Time now, Index index) {
  if (bridge_.stream() == nullptr) {
    open_bridges(now, index);
    return now;
  }
  // On a slow way to the mixer, pictures grow too old while a bridge is fetched. The time spent so far bounds
  // that way.
  const Duration spent = now - bridging_since_;
  const Time horizon = now + spent;
  // The gap grows while the run waits for the mixer. A viewer that does not read is no reason to fetch more.
  const Duration grown = bridge_.stream()->find(index) == nullptr ? std::min(spent, kBridgedAhead) : 0us;
  const Duration span = is_foreign(audience_.node(), join_.battle) ? kBridgedAheadAbroad : kBridgedAhead;
  const auto most = static_cast<Index>((span + grown) / media().segment());
  for (Index ahead = index; ahead <= index + most && horizon >= too_old_at(ahead); ++ahead)
    bridge_.stream()->get(ahead);
  // In a lag, each next picture would grow too old while the run waits for the bridge before it.
  const delivery::Stream& known = *(bridge_.stream()->head() ? bridge_ : current_).stream();
  if (const Index early = known.bridges_ahead(); early > 0) {
    for (Index ahead = index; ahead <= std::min(index + most, known.head()->newest + early); ++ahead)
      bridge_.stream()->get(ahead);
  }
  // From another region it would take a round trip to see that the chain is of no use.
  if (started_ && current_.chained() && is_foreign(audience_.node(), join_.battle))
    follow(current_.layout(), Need::running);
  // A peer's clock may have made a picture seem old. It has been read again by the time that the bridge
  // comes.
  const delivery::Stored* bridge = bridge_.stream()->get(index);
  const Time due = bridge != nullptr ? bridge->cut_at + deadline::kYoungestBridge : kNever;
  const delivery::Stored* picture = picture_of(index);
  // The chain that it has just left may have been the only stream that knew this cut.
  if (too_old_at(index) == kNever) return kNever;
  const Time cut = too_old_at(index) - deadline::kYoungestBridge;
  const Time shown_until = cut + oldest_picture((picture != nullptr ? picture->arrived : now) - cut);
  // No bridge leads to a younger picture than the newest.
  const bool newest = cut_at(index + 1) == kNever;
  if (newest && now < shown_until) return std::min(shown_until, try_picture(now, index));
  // A run that waited for each bridge to be old enough would find each next picture too old.
  if (due > now && now < shown_until && picture != nullptr) return std::min(due, try_picture(now, index));
  return bridge != nullptr ? try_send(now, index, *bridge, bridge_, due) : kNever;
}

}  // namespace duelcast
