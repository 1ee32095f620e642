// What `duelcast status` says of the machines of a fleet that has [join].
#pragma once

#include <boost/json/array.hpp>

#include "fleet/joining/live_visit.h"

namespace duelcast::joining {

struct MachinesView {
  // See ask_statuses. It asks the machines that may have restarted.
  MachinesView(const CurrentFile& current, const boost::json::array& reports);

  std::string text;
  bool is_well = true;
};

}  // namespace duelcast::joining
