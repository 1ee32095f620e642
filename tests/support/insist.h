#pragma once

#include "common/battles/stage_client.h"

namespace duelcast::test {

// Runs a command as a back end does that means it whatever came before: if its tag is refused, it takes the
// refusal's. It does not once another attempt has `succeeded`, since it would then undo later commands.
inline void insist(StageClient& stage, const BattleId& id, const command::Command& command,
                   const Reply<BattlePtr>& reply, const std::shared_ptr<bool>& succeeded = {},
                   const std::optional<command::Tag>& seen = {}) {
  stage.run(id, command, seen, [=, &stage](const StageClient::Ruling& ruling) {
    const Code code = ruling.error.code;
    if (code != Code::precondition_failed && code != Code::precondition_required)
      return reply(ruling.result());
    if (!succeeded || !*succeeded) insist(stage, id, command, reply, succeeded, ruling.tag);
  });
}

}  // namespace duelcast::test
