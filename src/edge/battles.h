#pragma once

#include "stage/stage_client.h"

namespace duelcast {

// An edge's copies of the battles in use there. Each is watched once, however many clients ask for it.
class Battles {
 public:
  struct Copy {
    BattlePtr battle;
    Time last_used;
    std::vector<std::pair<Time, Reply<std::shared_ptr<const Copy>>>> waiting;
  };
  // Its battle stays current for as long as it is held.
  using Held = std::shared_ptr<const Copy>;

  Battles(Node& node, Leaders& leaders);

  StageClient& stage() { return stage_; }
  // Null unless it is here already.
  const Battle* find(const BattleId& id);
  // Replies at once if it is here, and with `unavailable` if the stage is silent.
  void get(const BattleId& id, Reply<Held> reply);

 private:
  void on_battle(const BattleId& id, const Result<BattlePtr>& battle);
  void sweep();

  Node& node_;
  StageClient stage_;
  absl::flat_hash_map<BattleId, std::shared_ptr<Copy>> copies_;
  size_t waiting_ = 0;
  Timer sweep_;
};

}  // namespace duelcast
