#pragma once

#include "common/battles/battle_source.h"

namespace duelcast {

// Takes what an edge has sent of each battle to that battle's log. See stage::Used.
class UsageReporter : public Part {
 public:
  // What has been sent since the last report.
  struct Meter {
    Usage usage;
    Viewings viewings;
  };

  UsageReporter(Node& node, BattleSource& source);

  std::shared_ptr<Meter> meter_for(const BattleId& id);
  // Sends what is due, and is called at least once a second. The usage of a battle that `has_ended` is due at
  // once, since its result is about to be stored.
  void report_all(const std::function<bool(const BattleId&)>& has_ended);
  // Whether the battle must stay watched for a report's sake.
  bool owes(const BattleId& id) const;
  void forget(const BattleId& id) { accounts_.erase(id); }
  // For a relay.
  void pass_on(NodeId from, stage::Used report);

  void on_leave() override;
  bool drained() const override;

 private:
  struct Account {
    std::shared_ptr<Meter> meter = std::make_shared<Meter>();
    // When the last report was made, or else the account.
    Time made;
    // The one that the log may lack.
    std::optional<stage::Used> open{};
    Time sent{};
  };

  void report(const BattleId& id, bool at_once);
  void take(stage::UsageTaken taken);

  BattleSource& source_;
  absl::btree_map<BattleId, Account> accounts_;
  uint64_t life_ = 0;
  uint64_t last_number_ = 0;
  // When the process was first about to stop.
  Time leaving_ = kNever;
  Timer repeat_last_{node_, [this] { on_leave(); }};
  stage::Outbox<stage::UsageReplies> replies_{node_};
};

}  // namespace duelcast
