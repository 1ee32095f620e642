// What a run gives up while its edge is loaded. See edge/load/level.h.
#include "edge/viewers/run.h"

namespace duelcast {
namespace {

// A run that is less late catches up without a deep pacer.
constexpr Duration kDeepFrom = 100ms;
constexpr size_t kTermsAndReceipt = 16;
constexpr size_t kPacketBytes = 1448;

}  // namespace

bool Run::suits_pairs() const {
  return outlet_.pacer().fits_a_pair() && outlet_.can_gather() && !outlet_.steering().has_lost();
}

// An edge that is short of time says Hold only just before the client would lose patience.
Duration Run::hold_after() const {
  if (!started_) return deadline::kPlayerBuffer;
  const Duration usual = media().segment() + pair_wait() + deadline::kHoldAfter;
  return carries_messages() ? std::max(usual, outlet_.silence() - 2 * deadline::kLeastSlack) : usual;
}

// A run goes deep only once it needs to, and stays so while the edge's trouble keeps coming back. Half of the
// runs begin their pairs at even indexes, which evens out the writes. Pairs leave a player little slack, so
// they go to those who are served first.
void Run::mind_load(Time now) {
  const Overload& overload = audience_.overload;
  Pacer& pacer = outlet_.pacer();
  const bool troubled = now < overload.gave_up_at(Comfort::jitter_room) + kTroubleRemembered;
  if (!troubled && !pacer.deep()) return;
  // The viewer's last edge may have ended with a pair.
  const bool settled = started_ && (!join_.next_index || now > joined_at_ + deadline::kLongestSegment);
  // A bucket that turned shallow while it is full would hold the next picture back.
  const bool may = (troubled || !pacer.has_drained(now)) && settled && !outlet_.parting() &&
                   !outlet_.steering().has_lost();
  // Its client must first have been told to bear the silence.
  const bool can_pair =
      may && suits_pairs() &&
      outlet_.silence() >= 2 * media().segment() + deadline::kHoldAfter + deadline::kLeastSlack;
  const bool was_paired = paired_;
  paired_ = can_pair && overload.gives_up(Comfort::single_writes) &&
            standing_ < (UINT8_MAX + 1) * overload.paired_share() && (paired_ || (*next_ + turn_) % 2 == 0);
  // A slot may lie a little later than the first segment came, which only single segments can afford.
  if (paired_ && !was_paired)
    slot_ = std::clamp(needed_at_ - deadline::kPlayerBuffer, slot_ - Beat::kMoment, slot_);
  pacer.set_deep(now, may && (paired_ || pacer.deep() || now > slot_ + kDeepFrom));
}

// Returns as `advance` does.
Time Run::send_due(Time now) {
  audience_.overload.note_step();
  if (beyond_seats_ && audience_.overload.signs().resting && is_hit_by_losses())
    return now + media().segment();
  outlet_.gather_bridges(audience_.overload.signs().resting);
  mind_load(now);
  const uint64_t sent_before = audience_.counters.segments;
  Time wake = now;
  while (wake == now && !over_) wake = advance(now);
  const bool gathered = outlet_.write_gathered(now, [this] { return audience_.node().now(); });
  if (const Time beat = outlet_.last_beat();
      audience_.overload.measuring() && std::exchange(counted_beat_, beat) != beat)
    audience_.overload.note_write(media().segment(),
                                  static_cast<int>(audience_.counters.segments - sent_before), suits_pairs());
  if (!gathered) return wake;
  if (paired_) audience_.overload.note_pair(now);
  mind_load(now);
  // The next segment is the first of a write, so its slot needs no wake-up.
  if (paired_ && wake != kNever && wake == next_send_ && bridge_.stream() == nullptr)
    return next_send_ = std::max(next_send_, slot_ + pair_wait());
  return wake;
}

// The first of a pair waits until the cap has room for the second, and for what rides along.
size_t Run::bytes_behind(Index index, const Feed& from, size_t bytes) const {
  const delivery::Stored* second =
      paired_ && !outlet_.gathering() && &from != &bridge_ ? from.stream()->find(index + 1) : nullptr;
  if (second == nullptr) return 0;
  const size_t most = outlet_.pacer().most_at_once();
  return std::min(second->frame.bytes.size() + outlet_.queued_bytes() + kTermsAndReceipt,
                  most - std::min(most, bytes));
}

// Viewers pool their votes for a while, and then stop one after another, lest the overload return.
bool Run::pooled(Time now) const {
  return now - audience_.overload.pooled_at(outlet_.steering().lost_at()) <
         kTroubleRemembered * (UINT8_MAX + turn_) / UINT8_MAX;
}

// Pooled answers wait at once, while the viewer learns of the terms only with its next segment.
bool Run::sends_soon(Time now) const {
  if (carries_messages() && !outlet_.pressing() && !outlet_.backed_up()) return true;
  return next_send_ <= now + outlet_.ride_along(started_ && pooled(now) ? hold_after() : 0us);
}

protocol::Terms Run::terms_at(Time now, size_t rung) const {
  const Overload& overload = audience_.overload;
  const Duration since = now - overload.pooled_at(outlet_.steering().lost_at());
  Risk risk = rung > current_.layout().rung() ? Risk::larger_size : Risk::none;
  if (overload.gives_up(Comfort::short_silence) || since < 2 * kTroubleRemembered) risk = Risk::pressure;
  protocol::Terms terms = terms_for(now, outlet_.transit(), outlet_.steering(), media().segment(),
                                    media().segment_budget(rung), risk, pooled(now));
  if (paired_ && terms.vote_gap_ms != 0) terms.vote_gap_ms += pair_wait() / 1ms;
  // Each late segment would bring a report, and make the next later still.
  if (overload.gives_up(Comfort::reports) && !outlet_.transit().proxied() && outlet_.can_gather())
    terms.report_every = 0;
  if (asks_for_reports_) terms.report_every = 1;
  return terms;
}

// TCP backs off, so a run that waits behind a lost packet has no further fates, and few resends. Each picture
// that it misses counts as lost whole.
void Run::note_miss(Time now) {
  const Time lost_at = outlet_.steering().lost_at();
  const Time awaited = outlet_.transit().awaited_since();
  if (lost_at <= awaited || now < std::max(awaited + media().segment(), missed_at_) + media().segment())
    return;
  missed_at_ = now;
  const auto packets =
      static_cast<uint32_t>(1 + media().segment_budget(current_.layout().rung()) / kPacketBytes);
  audience_.overload.note_fate(lost_at, packets, packets);
}

void Run::turn_out() {
  ++audience_.counters.turned_out;
  outlet_.set_turned_out(true);
  end(Code::overloaded);
  place_.lend();
  wake_.set_soon();
}

}  // namespace duelcast
