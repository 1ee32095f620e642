#pragma once

#include "edge/api/call.h"

namespace duelcast::front {

// Runs a call's command and responds with the battle, unless it could undo what its caller asked after giving
// it up. See "A command's way" in docs/architecture.md. It may outlive the call.
class Commander {
 public:
  // Throws Refusal if the proxy's header cannot be read.
  explicit Commander(const Call& call);

  void run(command::Command command) const;

 private:
  StageClient& stage_;
  BattleId battle_;
  Respond respond_;
  Probe probe_;
  // A proxy would answer a probe by itself. It takes a fence and brings it back, with the age of the caller's
  // connection at that moment.
  bool proxied_ = false;
  // Dated back by that age.
  stage::Fence fence_;
  uint64_t tries_ = 0;
};

}  // namespace duelcast::front
