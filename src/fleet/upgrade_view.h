#pragma once

#include <boost/json/array.hpp>
#include <set>

#include "base/format.h"
#include "fleet/fleet_file.h"

namespace duelcast {

// Where an upgrade stands, by what the nodes say together.
class UpgradeView {
 public:
  // See ask_statuses.
  UpgradeView(const FleetFile& file, const boost::json::array& reports);

  // The highest that a cell's member has on its disk, or 0 if none answers.
  Format format() const { return format_; }
  // The highest that a node's program has.
  Format newest_format() const { return newest_format_; }
  // Why the fleet cannot be given that format, or empty.
  std::string obstacle() const;
  // The same, as far as the nodes that answer show it.
  std::string objection() const;
  // The line in `duelcast status`. It offers a restart only if the fleet is `well`, and of no machine with a
  // node that is `needed`.
  std::string text(bool well, const std::set<std::string>& needed) const;

 private:
  using Names = std::set<std::string>;

  std::string next_machine(bool well, const Names& needed) const;

  Format format_ = 0;
  // Also of the nodes that have no disk.
  Format highest_format_ = 0;
  Format newest_format_ = 0;
  std::string newest_version_;
  // Each machine's nodes.
  std::map<std::string, Names> machines_;
  // The machines with a node that does not answer, with one of an earlier release, and with one that lacks
  // the newest format.
  Names silent_;
  Names earlier_;
  Names unable_;
  Names on_other_file_;
  bool can_compare_files_ = false;
};

}  // namespace duelcast
