#pragma once

#include "common/battles/outbox.h"
#include "common/battles/stage_client.h"
#include "contracts/messages/news.h"

namespace duelcast {

// Where an edge or a relay gets its copies of battles. Near a battle's home that is the stage. Further out it
// is a relay of the tree down which the battle's segments come, so a stage has no link to every edge. No
// callback runs before the call that causes it has returned.
class BattleSource : public Part {
 public:
  class Listener : public StageClient::Watcher {
   public:
    // This node would ask the stage itself, and has for a while known no leader there.
    virtual void on_unserved(const BattleId& id) = 0;
  };

  BattleSource(Node& node, Leaders& leaders, Listener& listener);

  StageClient& stage() { return stage_; }
  // Whether this node reaches neither a member of the battle's cell nor a relay that could ask instead.
  bool cut_off(const BattleId& id) const;
  // Whether its news comes from a relay in another region.
  bool crosses(const BattleId& id) const;
  // As StageClient's.
  void watch(const BattleId& id, uint32_t viewers);
  void count(const BattleId& id, uint32_t viewers);
  void tell(const auto& notice) {
    const auto found = watches_.find(notice.battle);
    if (found == watches_.end() || !found->second.source) return;
    const NodeId source = *found->second.source;
    source == kStage ? stage_.tell(notice) : outbox_.send(source, notice);
  }
  void unwatch(const BattleId& id);
  // Reads a watched battle through its shard's log, after this call. One at a time for each battle.
  void confirm(const BattleId& id, Reply<BattlePtr> reply);

  void on_peer_health(NodeId peer) override;
  void on_peer_reset(NodeId peer) override;
  void on_fleet_change() override;

 private:
  // It stands for the stage among a battle's sources.
  static constexpr NodeId kStage = NodeId::none;

  struct Watch {
    std::vector<NodeId> choices;
    // Empty until the next review.
    std::optional<NodeId> source;
    // Rises when a source cannot serve.
    size_t turn = 0;
    uint32_t viewers = 0;
    bool leaderless = false;
    size_t silent_reviews = 0;
    // The numbers of its Watch at a relay, and of its confirmation.
    uint64_t opening = 0;
    uint64_t request = 0;
    Reply<BattlePtr> confirmed;
  };

  // Ends the watch here too when the stage does.
  struct FromStage : StageClient::Watcher {
    explicit FromStage(BattleSource& owner) : owner(owner) {}
    void on_watched(const BattleId& id, const Result<BattlePtr>& battle) override { owner.hear(id, battle); }
    void on_counted(const BattleId& id, uint32_t viewers) override {
      owner.listener_.on_counted(id, viewers);
    }
    void on_overdrawn(const stage::Overdrawn& overdrawn) override { owner.listener_.on_overdrawn(overdrawn); }
    BattleSource& owner;
  };

  std::vector<NodeId> choices_for(const BattleId& id) const;
  // Empty if no choice is in reach.
  std::optional<NodeId> pick(const Watch& watch) const;
  void follow(const BattleId& id, Watch& watch);
  void leave(const BattleId& id, Watch& watch);
  void ask(const BattleId& id, Watch& watch);
  void answer(const BattleId& id, uint64_t request, const Result<BattlePtr>& battle);
  void hear(const BattleId& id, const Result<BattlePtr>& battle);
  void receive(NodeId from, news::Replies::Item& item);
  void review();

  Listener& listener_;
  FromStage from_stage_{*this};
  StageClient stage_;
  stage::Outbox<news::Requests> outbox_{node_};
  std::map<BattleId, Watch> watches_;
  // So that an answer for this node's previous life matches nothing.
  uint64_t last_request_ = node_.world().random() >> 1U;
  Time renewed_;
  Timer review_{node_, [this] { review(); }};
};

}  // namespace duelcast
