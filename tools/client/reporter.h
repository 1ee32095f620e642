#pragma once

#include <algorithm>
#include <utility>

#include "contracts/model/deadlines.h"
#include "contracts/protocol/messages.h"

namespace duelcast::client {

// Says when a viewer tells its edge what it has got. It lasts for one connection. Each event gives the report
// to send, if there is one.
class Reporter {
 public:
  using Report = std::optional<protocol::Report>;

  // The first report shows the edge the round trip.
  Report on_joined(Time now, Duration period, const protocol::Terms& terms) {
    period_ = period;
    due_ = kNever;
    if (std::exchange(joined_, true)) return {};
    arrived_ = now;
    return report(now, terms);
  }

  Report on_segment(Time now, const protocol::Terms& terms) {
    ++count_;
    arrived_ = now;
    answers_hold_ = true;
    const bool late = now >= overdue_at();
    // A whole audience is late once after an outage, which its edge has seen for itself.
    const bool tells = late && (behind_ || terms.report_waits);
    const bool wanted = tells || (terms.report_every != 0 && count_ % terms.report_every == 0);
    behind_ = late || (behind_ && now > due_);
    // Lateness adds up.
    expect_after(late || wanted ? now : std::min(now, due_));
    return wanted ? report(now, terms) : Report();
  }

  // The edge may be waiting for a report that was lost, or that it had not asked for.
  Report on_hold(Time now, const protocol::Terms& terms) {
    if (due_ != kNever) expect_after(now);
    return terms.report_every == 1 && std::exchange(answers_hold_, false) ? report(now, terms) : Report();
  }

  // On a troubled path, TCP resends a lost tap far sooner if another packet follows it. That waits for a
  // burst of losses to end. An edge that pools votes is short of packets.
  void on_tap(Time now, const protocol::Terms& terms) {
    if (terms.report_every == 1 && terms.vote_gap_ms == 0) repeat_at_ = now + kAfterTap;
  }

  // When to call `on_wake`, while a run is served.
  Time next_wake(const protocol::Terms& terms) const {
    return std::min(repeat_at_, terms.report_waits && !wait_told_ ? overdue_at() : kNever);
  }
  Report on_wake(Time now, const protocol::Terms& terms) {
    wait_told_ = now >= overdue_at();
    return report(now, terms);
  }

 private:
  static constexpr Duration kAfterTap = 50ms;

  Time overdue_at() const { return due_ == kNever ? kNever : due_ + deadline::kReportAfter; }

  void expect_after(Time last) {
    due_ = last + period_;
    wait_told_ = false;
  }

  Report report(Time now, const protocol::Terms& terms) {
    repeat_at_ = kNever;
    if (terms.report_every == 0) return {};
    return protocol::Report{count_, static_cast<uint32_t>(arrived_.time_since_epoch() / 1ms),
                            static_cast<uint16_t>(std::min<int64_t>((now - arrived_) / 1ms, UINT16_MAX))};
  }

  Time arrived_;
  // Of the next segment.
  Time due_ = kNever;
  Time repeat_at_ = kNever;
  Duration period_{};
  uint8_t count_ = 0;
  bool joined_ = false;
  // No Hold has been answered since the last segment.
  bool answers_hold_ = false;
  bool wait_told_ = false;
  // A segment has been late, and none since has been on time.
  bool behind_ = false;
};

}  // namespace duelcast::client
