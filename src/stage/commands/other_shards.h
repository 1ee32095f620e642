#pragma once

#include "common/battles/stage_client.h"

namespace duelcast::stage {

// A stage node's way to any shard's leader. Most nodes never need one.
class OtherShards : StageClient::Watcher {
 public:
  OtherShards(Node& node, Leaders& leaders) : node_(node), leaders_(leaders) {}

  StageClient& client() {
    Watcher& watcher = *this;
    return client_ ? *client_ : client_.emplace(node_, leaders_, watcher);
  }

 private:
  void on_watched(const BattleId& /*id*/, const Result<BattlePtr>& /*battle*/) override {}

  Node& node_;
  Leaders& leaders_;
  std::optional<StageClient> client_;
};

}  // namespace duelcast::stage
