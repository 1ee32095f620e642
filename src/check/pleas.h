// What befell a viewer that only a fault can explain. A viewer's process may hear of the faults late or
// never, so it files a plea, and the judge holds that against the faults of the whole run.
#pragma once

#include <map>
#include <span>

#include "check/faults.h"
#include "check/promises.h"

namespace duelcast::check {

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
  // The rest is for a wait. It includes an interruption of the viewer's own that was this long.
  uint32_t own_ms = 0;
  uint16_t round_trip_ms = 0;
  bool low_rung = false;

  // How much longer the wait took than is allowed after an interruption from `from` to `end`.
  Duration excess(WallMs end) const;
  auto operator<=>(const Plea&) const = default;
};

// How many viewers filed each.
using Pleas = std::map<Plea, uint64_t>;

// The worst way back to live.
struct WayBack {
  Duration excess{};
  std::string example;
};

void judge_pleas(const BattleId& battle, const Pleas& pleas, std::span<const Fault> faults, Scores& scores,
                 WayBack& worst);

}  // namespace duelcast::check
