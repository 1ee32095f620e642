#pragma once

#include <absl/container/flat_hash_map.h>

#include "delivery/messages.h"

namespace duelcast::delivery {

// Decides which renditions a mixer takes on, from the CPU that they cost and the bytes that it sends.
//
// A mixer has room to spare up to a share of its threads and its bitrate, and while the battle's segments,
// which all fall due at the same moment, stay a short burst. Beyond that a rendition should try other mixers.
// One that insists gets a larger share, and a running one the largest, which is the slack for taking over
// from a dead mixer.
class MixBudget {
 public:
  static Duration cost_of(const Media& media, Layout layout);

  struct Limits {
    // Over their measured slowdown.
    double threads = 0;
    double bits_per_s = 0;
  };

  bool admits(const Rendition& rendition, const Media& media, Demand demand, Limits limits) const;
  void add(const Rendition& rendition, const Media& media);
  void remove(const Rendition& rendition, const Media& media);
  // An admitted rendition is sent to this many more nodes, or fewer.
  void add_copies(const Rendition& rendition, const Media& media, int64_t copies);
  int64_t bits_per_s() const { return bits_per_s_; }
  // The CPU seconds a second that the admitted renditions are estimated to take.
  double load() const { return static_cast<double>(load_us_) / 1e6; }

 private:
  struct Share {
    int64_t renditions = 0;
    int64_t copies = 0;
    Duration burst{};
  };
  void change(Share& share, const Media& media, Duration cost, int sign);

  absl::flat_hash_map<BattleId, Share> battles_;
  int64_t load_us_ = 0;
  int64_t bits_per_s_ = 0;
};

}  // namespace duelcast::delivery
