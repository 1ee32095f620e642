#pragma once

#include "load/bulk_voter.h"
#include "load/liveness.h"
#include "load/part_record.h"
#include "load/phone_network.h"
#include "load/tastes.h"

namespace duelcast::load {

// Hosts drop, and viewers stall, once in this period.
inline constexpr Duration kMishapPeriod = 30s;
// How long a viewer waits for the final.
inline constexpr Duration kFinalPatience = 5s;
// After the last close or fault. A viewer may take as long again to learn of the close.
inline constexpr Duration kLastWatch = 2 * kFinalPatience;

// What the hosts and viewers of one part share.
struct Context {
  const Scenario& scenario;
  const std::vector<PlannedBattle>& plan;
  client::Network& network;
  Platform& platform;
  check::Recorder& recorder;
  PartRecord& record;
  // Null unless the scenario gives the viewers a path.
  PhoneNetwork* phones;
  // By edge: whether it is on another machine.
  std::vector<bool> far_edges;
  // Unknown until the part is prepared.
  Time zero = kNever;
  uint64_t actions = 0;
  uint64_t late_actions = 0;

  // 0 until time 0.
  Duration elapsed(Time now) const { return now > zero ? now - zero : Duration::zero(); }
  Liveness::Span live_span() const {
    return zero == kNever ? Liveness::Span()
                          : Liveness::Span{zero + scenario.live_from, zero + scenario.live_until};
  }
  // An action has been performed so long after its time.
  void performed(Duration late) {
    record.notes.lateness.add(late);
    ++actions;
    if (late > kOnTime) ++late_actions;
  }
  void note(const std::string& incident) { ++record.notes.incidents[incident]; }
};

}  // namespace duelcast::load
