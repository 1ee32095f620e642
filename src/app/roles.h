#pragma once

#include "fleet/fleet_file.h"
#include "runtime/net/real_world.h"

namespace duelcast {

// A role's logic, with the disks and ports that it needs in a real process.
class RunningRole {
 public:
  virtual ~RunningRole() = default;
  // Takes up a changed fleet file. If it throws, nothing has changed.
  virtual void configure(const FleetFile& /*file*/) {}
  // The part of its work that it cannot do, or empty.
  virtual std::string fault() const { return ""; }
  // See Stage.
  virtual std::set<CellNumber> needed_cells() const { return {}; }
};

// `folder` is the node's own data folder, which only stage and tally nodes create.
std::unique_ptr<RunningRole> start_role(RealWorld& world, const FleetFile& file,
                                        const std::filesystem::path& folder);

}  // namespace duelcast
