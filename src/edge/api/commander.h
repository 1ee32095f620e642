#pragma once

#include "edge/api/proxy_pass.h"

namespace duelcast::api {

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
  std::optional<ProxyPass> pass_;
};

}  // namespace duelcast::api
