#include "edge/viewers/run_log.h"

#include <spdlog/spdlog.h>

#include <boost/json/serialize.hpp>

namespace duelcast {

std::unique_ptr<RunLog> RunLog::open(Node& node, const BattleId& battle, const Grant& grant, bool resumed) {
  if ((grant.person != 0 ? grant.person : grant.token) % 100 >= node.settings().log_runs_percent)
    return nullptr;
  return std::make_unique<RunLog>(node, battle, grant.sub, resumed);
}

RunLog::~RunLog() {
  const boost::json::object line{{"battle", to_string(battle_)},
                                 {"sub", sub_},
                                 {"resumed", resumed_},
                                 {"ms", (node_.now() - began_) / 1ms},
                                 {"segments", segments},
                                 {"bridges", bridges},
                                 {"bytes", bytes},
                                 {"end", end}};
  spdlog::info("run {}", boost::json::serialize(line));
}

}  // namespace duelcast
