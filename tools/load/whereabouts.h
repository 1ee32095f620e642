#pragma once

#include <boost/json/array.hpp>

#include "load/part_record.h"

namespace duelcast::load {

// For each kind of violation, the machines, edges, ranks and seconds that had the most of it. `ids` are by
// battle.
boost::json::array report_whereabouts(const check::Scores& scores, const RunIdentity& run,
                                      const std::vector<PlannedBattle>& plan,
                                      const std::vector<BattleId>& ids);

}  // namespace duelcast::load
