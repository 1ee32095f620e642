#pragma once

#include <absl/container/flat_hash_map.h>

#include "delivery/messages.h"

namespace duelcast::delivery {

// Decides which renditions a mixer takes on, from the CPU that they cost.
//
// A mixer has room to spare up to a share of its threads, and while the battle's segments, which all fall due
// at the same moment, stay a short burst. Beyond that a rendition should try other mixers. One that insists
// gets a larger share, and a running one the largest, which is the slack for taking over from a dead mixer.
class MixBudget {
 public:
  static Duration cost_of(const Media& media, Layout layout);

  // `threads` is the mixer's threads over their measured slowdown.
  bool admits(const Rendition& rendition, const Media& media, Demand demand, double threads) const;
  void add(const Rendition& rendition, const Media& media);
  void remove(const Rendition& rendition, const Media& media);
  // The CPU seconds a second that the admitted renditions are estimated to take.
  double load() const { return static_cast<double>(load_us_) / 1e6; }

 private:
  struct Share {
    size_t renditions = 0;
    Duration burst{};
  };
  void change(Share& share, const Media& media, Duration cost, int sign);

  absl::flat_hash_map<BattleId, Share> battles_;
  int64_t load_us_ = 0;
};

}  // namespace duelcast::delivery
