#pragma once

#include "common/battles/stage_client.h"

namespace duelcast::test {

// Runs a command as a back end does that means it whatever came before: if its tag is refused, it takes the
// refusal's.
inline void insist(StageClient& stage, const BattleId& id, const command::Command& command,
                   const Reply<BattlePtr>& reply, const std::optional<command::Tag>& seen = {}) {
  stage.run(id, command, seen, [=, &stage](const StageClient::Ruling& ruling) {
    const Code code = ruling.error.code;
    if (code != Code::precondition_failed && code != Code::precondition_required)
      return reply(ruling.result());
    insist(stage, id, command, reply, ruling.tag);
  });
}

}  // namespace duelcast::test
