#pragma once

#include <absl/container/btree_map.h>

#include "contracts/messages/delivery.h"
#include "contracts/placement/placement.h"

namespace duelcast::delivery {

struct MixLimits {
  // Over their measured slowdown.
  double threads = 0;
  double bits_per_s = 0;
  double slowdown = 1;
};

// Of each second.
struct MixCost {
  int64_t cpu_us = 0;
  int64_t bits = 0;

  MixCost operator+(MixCost other) const { return {cpu_us + other.cpu_us, bits + other.bits}; }
  MixCost operator-(MixCost other) const { return {cpu_us - other.cpu_us, bits - other.bits}; }
  // Of the nearer limit.
  double share_of(MixLimits limits) const;
};

// Decides which renditions a mixer takes on, from the CPU that they cost and the bytes that it sends.
//
// A mixer has room to spare up to a share of its threads and its bitrate, and while the battle's segments,
// which all fall due at the same moment, stay a short burst. Beyond that a rendition should try other mixers.
// One that insists gets a larger share, and a running one the largest, which is the slack for taking over
// from a dead mixer.
//
// A battle that insists may have only a multiple of the room that is left, which grows with its audience. So
// busy battles end up with shares in that proportion, and there is room for one that has yet to come.
//
// A layout is admitted once for both its forms, at the cost of the plain one. What a chain costs beyond that,
// as when both are watched, comes out of the room that is left. So chains never keep a viewer out.
class MixBudget {
 public:
  struct Use {
    // The nodes that it is sent to.
    int64_t copies = 1;
    Interest interest;

    bool operator==(const Use&) const = default;
  };
  // What one battle has of this mixer.
  struct Account {
    Media media;
    // The usual one, at which all its renditions are admitted.
    Effort effort = Effort::standard;
    Duration decoding{};
    // By rendition, and with both forms of a layout under the plain one.
    absl::btree_map<Layout, Use> forms;
    absl::btree_map<Layout, Use> uses;
    // What each chain takes of a second beyond `cost`.
    absl::btree_map<Layout, int64_t> chains_us;
    MixCost cost;
    double viewers = 0;
    // For automatic sizes. SizeLimits sets these.
    uint8_t top_rung = kRungs - 1;
    Time held_until;
    // A larger size within `top_rung` for which there was no room.
    Layout refused;
    Time refused_until;
    // `wishes_for` sets these: the cut at which it last ran, and the renditions that should get the high
    // effort.
    std::optional<Index> wished_at;
    std::vector<Layout> crowded;
    int64_t crowded_us = 0;

    // Once the viewers who can have moved down to that rung.
    MixCost cost_at(size_t rung) const;
  };

  static Duration cost_of(const Media& media, Layout layout, Effort effort);
  static int64_t per_second(const Media& media, Duration cost) {
    return cost.count() * 1000 / media.segment_ms;
  }
  // Whether a battle may have its `own` share of a mixer of which `used` is taken in all.
  static bool is_fair(Need need, double viewers, double own, double used);

  // `decoding` is the cost of the battle's newest cut.
  bool admits(const Rendition& rendition, const Media& media, Effort effort, Duration decoding, Demand demand,
              MixLimits limits) const;
  // Adds a rendition, or brings its figures up to date.
  void set(const Rendition& rendition, const Media& media, Effort effort, Duration decoding, Use use);
  void remove(const Rendition& rendition);
  // Whether an admitted chain has room for its next segment, which is then set aside.
  bool spend_on_chain(const Rendition& rendition, MixLimits limits);
  // Sets aside what the high effort adds to a second of that battle.
  void spend_on_crowds(Account& account, int64_t cpu_us) {
    crowded_us_ += cpu_us - std::exchange(account.crowded_us, cpu_us);
  }

  MixCost total() const { return total_; }
  MixCost total_with_extras() const { return total_ + MixCost{chains_us_ + crowded_us_}; }
  absl::btree_map<BattleId, Account>& accounts() { return accounts_; }

 private:
  void settle(Account& account, Layout changed);

  absl::btree_map<BattleId, Account> accounts_;
  MixCost total_;
  int64_t chains_us_ = 0;
  int64_t crowded_us_ = 0;
};

}  // namespace duelcast::delivery
