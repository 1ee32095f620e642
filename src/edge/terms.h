// What an edge asks of a viewer's client: how long to bear a silence, and whether to pool its votes.
#pragma once

#include <bit>

#include "contracts/model/deadlines.h"
#include "contracts/protocol/messages.h"
#include "edge/transit.h"

namespace duelcast {

// For a run whose segments have so many bytes. The shorter the silence, the sooner a viewer leaves a dead
// edge, so it is long only where a live one may be `late`. A lone vote takes four packets and a segment two,
// so votes are `pooled` where packets or CPU run short.
inline protocol::Terms terms_for(Time now, const Transit& transit, Duration period, size_t bytes, bool late,
                                 bool pooled) {
  const Duration hold_after = period + deadline::kHoldAfter;
  const std::optional<Duration> delay = transit.delay_of(bytes);
  const int round_trips =
      1 + (delay ? 0 : static_cast<int>(std::bit_width(bytes / Transit::kFirstFlightBytes)));
  const Duration longest = deadline::kLongestSilence + round_trips * transit.round_trip();
  const bool calm = delay && !late && now > transit.lost_at() + kTroubleRemembered;
  const Duration silence =
      calm ? std::min(longest, hold_after + std::max(deadline::kLeastSlack, 2 * *delay)) : longest;
  return {static_cast<uint16_t>(std::min<int64_t>(silence / 1ms, UINT16_MAX)),
          static_cast<uint16_t>(pooled ? hold_after / 1ms : 0)};
}

// Whether it is worth the bytes to replace the terms that a client has.
inline bool differs(const protocol::Terms& wanted, const protocol::Terms& stated) {
  const Duration longer = (wanted.silence_ms - stated.silence_ms) * 1ms;
  return wanted.vote_gap_ms != stated.vote_gap_ms || longer > deadline::kLeastSlack / 2 ||
         -longer > deadline::kLeastSlack;
}

}  // namespace duelcast
