#pragma once

#include "contracts/model/grant.h"
#include "runtime/node/node.h"

namespace duelcast {

// What became of one run. It goes into the node's log as JSON when it is destroyed.
class RunLog {
 public:
  // Null unless `log_runs_percent` picks this viewer, as it then does at every edge.
  static std::unique_ptr<RunLog> open(Node& node, const BattleId& battle, const Grant& grant, bool resumed);

  RunLog(Node& node, const BattleId& battle, std::string sub, bool resumed)
      : node_(node), battle_(battle), sub_(std::move(sub)), resumed_(resumed) {}
  RunLog(const RunLog&) = delete;
  RunLog& operator=(const RunLog&) = delete;
  ~RunLog();

  uint64_t segments = 0;
  uint64_t bridges = 0;
  uint64_t bytes = 0;
  // The name of a code, unless the viewer left or its connection ended first.
  std::string_view end = "disconnected";

 private:
  Node& node_;
  BattleId battle_;
  std::string sub_;
  bool resumed_;
  Time began_ = node_.now();
};

}  // namespace duelcast
