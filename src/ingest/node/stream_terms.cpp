#include "ingest/node/stream_terms.h"

#include <fmt/format.h>

namespace duelcast::ingest {
namespace {

// Beyond so many, one transcoding costs less than their dearer decoding.
constexpr size_t kMostMixers = 3;
// A tap can land on a second mixer, which must first decode her stream from its keyframe on.
constexpr Duration kLongestGroupForSeveral = 2200ms;
constexpr Duration kLongestGroupForOne = 10'100ms;
constexpr Duration kFirstRest = 10s;
constexpr Duration kLongestRest = 1h;

}  // namespace

void StreamTerms::note(const stage::FeedMixing& mixing, Time now) {
  mixers_ = mixing.mixers;
  watched_ = mixing.watched;
  if (!mixing.damaged || now < next_try_) return;
  rest_ = std::clamp(4 * rest_, kFirstRest, kLongestRest);
  next_try_ = now + rest_;
}

Hindrance StreamTerms::hindrance(Time now) const {
  if (!takes_streams_) return Hindrance::old_battle;
  if (blanked_) return Hindrance::blanked;
  if (!mixers_) return Hindrance::no_permit;
  if (now < next_try_) return Hindrance::undecodable;
  return *mixers_ > kMostMixers ? Hindrance::many_mixers : Hindrance::none;
}

Duration StreamTerms::longest_group(Time now) const {
  if (hindrance(now) != Hindrance::none) return 0s;
  return mixers_ > 1U ? kLongestGroupForSeveral : kLongestGroupForOne;
}

ChunkCounts::ChunkCounts(Metrics& metrics)
    : counts_{&metrics.counter("ingest_chunks_passed_total", "Chunks of hosts' own H.264")} {
  for (const HindranceWords& words : std::span(kHindrances).subspan(1)) {
    counts_.push_back(
        &metrics.counter(fmt::format("ingest_chunks_transcoded_total{{why=\"{}\"}}", words.name),
                         "Chunks that were decoded and encoded again"));
  }
}

}  // namespace duelcast::ingest
