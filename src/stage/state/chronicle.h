// Writes a battle's History as its shard's log is applied.
#pragma once

#include "contracts/messages/commands.h"
#include "contracts/model/cut.h"

namespace duelcast::stage {

struct Chronicle {
  History history;
  // Of the newest cut.
  bool stopped = false;
  WallMs cut_ms = 0;

  bool empty() const { return history.scores.empty() && history.events.empty(); }

  // `format` is that of the log's entry.
  void note(Format format, const Battle& battle, WallMs now, History::Kind kind, std::string subject = {});
  // For one that has changed the battle.
  void note_command(Format format, const Battle& battle, WallMs now, const command::Command& command);
  // `gap` is the battle's age since the cut before, while it is voting.
  void note_cut(Format format, const Battle& battle, const CutHeader& header, Duration gap);
};

}  // namespace duelcast::stage
