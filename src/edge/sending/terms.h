// What an edge asks of a viewer's client: how long to bear a silence, whether to pool its votes, and when to
// report.
#pragma once

#include "contracts/model/deadlines.h"
#include "contracts/protocol/messages.h"
#include "edge/sending/transit.h"

namespace duelcast {

// What may make the next segments late: nothing that is known, a step up in size, or the edge's own load.
enum class Risk : uint8_t { none, larger_size, pressure };

// For a run whose segments have so many bytes. The shorter the silence, the sooner a viewer leaves a dead
// edge, so it is long only where a live one may be late. A lone vote takes four packets and a segment two,
// so votes are `pooled` where packets or CPU run short.
//
// A report of a wait goes into a path that may be dead, and would leave the viewer's next tap in TCP's
// back-off. So it is asked for only where the edge has no other sign of the wait.
inline protocol::Terms terms_for(Time now, const Transit& transit, const Steering& losses, Duration period,
                                 size_t bytes, Risk risk, bool pooled) {
  const Duration hold_after = period + deadline::kHoldAfter;
  const std::optional<Duration> delay = transit.pace().delay_of(bytes);
  const Duration longest =
      deadline::kLongestSilence + transit.sure_round_trip() * (1 + transit.slow_start(bytes));
  const bool calm =
      risk == Risk::none && now > std::max(losses.lost_at(), transit.late_at()) + kTroubleRemembered;
  Duration silence = longest;
  if (delay && risk != Risk::pressure) {
    // Otherwise a packet may have to be sent twice more, or TCP's window may have to double twice.
    const Duration slack = calm ? std::max(deadline::kLeastSlack, 2 * *delay)
                                : 2 * std::max(deadline::kTransit, *delay + transit.sure_round_trip());
    silence = std::min(longest, hold_after + slack);
  }
  const uint8_t every = transit.report_every(now, period, losses.lost_at(), pooled);
  return {static_cast<uint16_t>(std::min<int64_t>(silence / 1ms, UINT16_MAX)),
          static_cast<uint16_t>(pooled ? hold_after / 1ms : 0), every,
          every > 1 && !pooled && transit.proxied()};
}

// Whether it is worth the bytes to replace the terms that a client has.
inline bool differs(const protocol::Terms& wanted, const protocol::Terms& stated) {
  const Duration longer = (wanted.silence_ms - stated.silence_ms) * 1ms;
  return wanted.vote_gap_ms != stated.vote_gap_ms || wanted.report_every != stated.report_every ||
         wanted.report_waits != stated.report_waits || longer > deadline::kLeastSlack / 2 ||
         -longer > deadline::kLeastSlack;
}

}  // namespace duelcast
