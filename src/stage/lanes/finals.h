#pragma once

#include "stage/term.h"

namespace duelcast::stage {

// Proposes each closed battle's final, and seals its lanes.
//
// A stage that is restored from a backup can learn the winners only from the lanes. So winners that do not
// follow from what those hold already go into a seal first, and the final waits until one lane has logged it.
// A take-down waits for nothing, but is sent until one has.
class Finals {
 public:
  struct Uses {
    LaneWatcher& lanes;
    Means& means;
  };

  Finals(Term& term, const Uses& uses);

  // Every lane is known to refuse the `barred` hosts.
  void on_change(const Staged& staged, HostSet barred);
  void on_sealed(const tally::Sealed& sealed);
  void on_retire(const Staged& staged) { taking_down_.erase(staged.serial()); }

 private:
  void propose(uint64_t serial);
  void seal(const Staged& staged);
  void seal_again();

  Term& term_;
  Uses uses_;
  // Serials of the battles that wait for a lane, and of those whose final is proposed and not yet applied.
  std::set<uint64_t> sealing_;
  std::set<uint64_t> proposed_;
  // Those with a final and a take-down that no lane has confirmed.
  std::set<uint64_t> taking_down_;
  uint64_t& lost_;
  Timer timer_{term_.node, [this] { seal_again(); }};
};

}  // namespace duelcast::stage
