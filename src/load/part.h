// One process's share of a run. It needs no word from the other parts.
#pragma once

#include "load/part_record.h"
#include "load/platform.h"

namespace duelcast::load {

struct PartOptions {
  Share share;
  // Trusted for the edges' TLS.
  std::filesystem::path ca;
  // Time 0. Without it, the part calls `ready` after its setup and waits for a Start among the notices.
  std::optional<WallMs> start_ms;
  std::function<void()> ready;
  // When that Start will be, if battles are timed.
  Time planned_zero = kNever;
  std::filesystem::path notices;
  // Added to this machine's clock, so that the parts' records can be compared.
  Duration clock_offset{};
};

// How far the clock of the fleet's first node is ahead of this machine's. Throws if it does not answer.
Duration measure_clock_offset(const FleetFile& fleet);

// Throws if the setup fails or is not finished by time 0.
PartRecord play_part(const Scenario& scenario, const FleetFile& fleet, const PartOptions& options);

}  // namespace duelcast::load
