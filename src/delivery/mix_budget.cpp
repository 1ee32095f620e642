#include "delivery/mix_budget.h"

#include "media/codec.h"
#include "model/deadlines.h"

namespace duelcast::delivery {
namespace {

// Queueing and sending a segment, whatever its codec.
constexpr Duration kOverhead = 20us;
constexpr double kSpareShare = 0.6;
// By Need.
constexpr std::array kInsistedShare = {0.8, 0.85, 0.95};

}  // namespace

Duration MixBudget::cost_of(const Media& media, Layout layout) {
  return find_codec(media)->mix_cost(media, layout) + kOverhead;
}

bool MixBudget::admits(const Rendition& rendition, const Media& media, Demand demand, Limits limits) const {
  const auto found = battles_.find(rendition.battle);
  const bool first = found == battles_.end();
  const Duration decoding = find_codec(media)->decode_cost(media);
  const Duration added = cost_of(media, rendition.layout) + (first ? decoding : 0us);
  // It will go to as many nodes as the battle's other renditions do.
  const double copies =
      first ? 1 : static_cast<double>(found->second.copies) / static_cast<double>(found->second.renditions);
  const double share =
      std::max((load() + to_seconds(added) / to_seconds(media.segment())) / limits.threads,
               (static_cast<double>(bits_per_s_) + copies * media.rung_bits_per_s[rendition.layout.rung()]) /
                   limits.bits_per_s);
  if (demand.insist) {
    // An idle mixer takes anything, or a costly rendition could never be watched.
    return battles_.empty() || share <= kInsistedShare[std::min<size_t>(static_cast<size_t>(demand.need), 2)];
  }
  // Decoding delays all the layouts alike, so it is no part of the burst. To a viewer who switches from the
  // burst's first segment to its last, that one must not be late.
  return share <= kSpareShare &&
         (first || found->second.burst - decoding + added <= deadline::kLateUpstream * limits.threads);
}

void MixBudget::add(const Rendition& rendition, const Media& media) {
  Share& share = battles_[rendition.battle];
  if (share.renditions++ == 0) change(share, media, find_codec(media)->decode_cost(media), 1);
  change(share, media, cost_of(media, rendition.layout), 1);
}

void MixBudget::remove(const Rendition& rendition, const Media& media) {
  Share& share = battles_[rendition.battle];
  change(share, media, cost_of(media, rendition.layout), -1);
  if (--share.renditions > 0) return;
  change(share, media, find_codec(media)->decode_cost(media), -1);
  battles_.erase(rendition.battle);
}

void MixBudget::add_copies(const Rendition& rendition, const Media& media, int64_t copies) {
  battles_.at(rendition.battle).copies += copies;
  bits_per_s_ += copies * media.rung_bits_per_s[rendition.layout.rung()];
}

void MixBudget::change(Share& share, const Media& media, Duration cost, int sign) {
  share.burst += sign * cost;
  load_us_ += sign * (cost.count() * 1000 / media.segment_ms);
}

}  // namespace duelcast::delivery
