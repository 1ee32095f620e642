// Machines read each other's clocks. See FleetTime.
#pragma once

#include "base/time.h"
#include "base/wire.h"
#include "contracts/messages/basics.h"
#include "contracts/placement/fleet.h"

namespace duelcast {

// What speaks for a wall clock, the least first.
enum class ClockRecord : uint8_t {
  // It has left the time on which clocks last agreed.
  astray,
  unchecked,
  // It has agreed with another, and has not been stepped since.
  checked,
  // The kernel says that time servers keep it in step. It also says so after a pause of its VM.
  synchronized,
};

struct AskClock {
  static constexpr uint16_t kType = 502 | kNotice;
};
struct ClockRead {
  static constexpr uint16_t kType = 503 | kReply;
  // What the platform's timestamp makes the time now, and how long ago it came.
  struct Platform {
    WallMs wall_ms = 0;
    uint32_t age_ms = 0;
  };

  WallMs wall_ms = 0;
  wire::Since<11> since11{};
  ClockRecord record = ClockRecord::unchecked;
  // See Boot.
  uint64_t boot = 0;
  uint64_t up_ms = 0;
  // Only if the sender has heard it itself.
  std::optional<Platform> platform{};
};

// A moment on the boot clock of that node's machine. It is negative if the machine has started since.
struct BootMoment {
  NodeId node = NodeId::none;
  uint64_t boot = 0;
  int64_t up_ms = 0;

  bool operator==(const BootMoment&) const = default;
};

}  // namespace duelcast
