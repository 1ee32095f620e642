// What befell a viewer that only a fault can explain. A viewer's process may hear of the faults late or
// never, so it files a plea, and the judge holds that against the faults of the whole run.
#pragma once

#include <map>

#include "check/faults.h"
#include "check/promises.h"

namespace duelcast::check {

// Everybody comes back from a blackout at once, so 99% of the viewers have the first beyond the usual limit,
// and the others the second.
inline constexpr Duration kCrowdExtra = 2s;
inline constexpr Duration kStragglerExtra = 7s;

struct Plea {
  enum class Kind : uint8_t {
    // A bridge came at `until` to a viewer that was last on time at `from`.
    bridge,
    // The client refused a tap itself at `until`, and last heard `edge` at `from`.
    tap_given_up,
    // A live picture was due at `from`, and came at `until`.
    wait_for_picture,
  };
  // Times are rounded to this, in the system's favour, so that viewers who fared alike share one entry.
  static constexpr WallMs kStepMs = 20;

  Kind kind = Kind::bridge;
  WallMs from = 0;
  WallMs until = 0;
  uint32_t edge = 0;
  // The edge that it lost in that time, or `edge`.
  uint32_t lost_edge = 0;
  Sides sides{};
  // The rest is for a wait. It includes an interruption of the viewer's own that was this long.
  uint32_t own_ms = 0;
  uint16_t round_trip_ms = 0;
  bool low_rung = false;
  // When the viewer's last such wait ended, or 0.
  WallMs last_wait = 0;

  // How much longer the wait took than is allowed after an interruption from `from` to `end`.
  Duration excess(WallMs end) const;
  auto operator<=>(const Plea&) const = default;
};

// How many viewers filed each.
using Pleas = std::map<Plea, uint64_t>;

// The most by which a limit was missed.
struct Excess {
  Duration excess{};
  std::string example;
  // Only closes are counted.
  size_t cases = 0;

  void keep_worst(Excess other) {
    cases = other.cases += cases;
    if (other.excess > excess) *this = std::move(other);
  }
  void write(auto& out) const { out.put(std::tuple(excess.count(), example, cases)); }
  void read(auto& in) {
    excess = Duration(in.template get<Duration::rep>());
    in.get(example);
    in.get(cases);
  }
};

// How the viewers came back to live. It merges in any order.
struct WaysBack {
  // Viewers who took longer after a blackout than the crowd may.
  struct Stragglers {
    uint64_t viewers = 0;
    std::string example;
  };
  struct Blackout {
    // Runs that had begun by its start, and runs that had ended.
    uint64_t begun = 0;
    uint64_t ended = 0;
    // By their excess in microseconds, as the crowd and as stragglers.
    std::map<std::pair<Duration::rep, Duration::rep>, Stragglers, std::greater<>> late;
  };

  Excess without_blackout;
  // By their start.
  std::map<WallMs, Blackout> blackouts;

  void merge(const WaysBack& other);
  Excess worst() const;
};

class PleaJudge {
 public:
  PleaJudge(const std::vector<Fault>& faults, Scores& scores, WaysBack& ways_back)
      : faults_(faults), scores_(scores), ways_back_(ways_back) {}

  void hear(const BattleId& battle, const Pleas& pleas);

 private:
  bool interrupted_before(const Fault& slow, const BattleId& battle, const Plea& wait) const;
  void judge_wait(const BattleId& battle, const Plea& wait, uint64_t viewers);

  const std::vector<Fault>& faults_;
  Scores& scores_;
  WaysBack& ways_back_;
};

}  // namespace duelcast::check
