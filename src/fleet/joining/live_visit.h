// Visits over real sockets. Their seeds are the addresses of DUELCAST_JOIN.
#pragma once

#include "fleet/joining/visit.h"

namespace duelcast::joining {

WallMs wall_clock_ms();

// Throws Refusal if no machine answers.
std::unique_ptr<Visit> visit_fleet(const FleetFile& copy, const std::filesystem::path& path);

// The file at a path, or the running fleet's newest edition if the file has [join] and a machine answers.
struct CurrentFile {
  explicit CurrentFile(const std::filesystem::path& path);

  FleetFile copy;
  // Null unless it is the fleet's.
  std::unique_ptr<Visit> visit;
  FleetFile file = copy;
};

}  // namespace duelcast::joining
