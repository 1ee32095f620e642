#pragma once

#include "ingest/call/caller.h"
#include "ingest/call/desk.h"

namespace duelcast::call {

// An ingest node's part in the hosts' calls: who hears whom. It does no I/O, so the
// simulator runs it too.
class Switchboard final : public Part, Caller::Owner, StageClient::Watcher {
 public:
  // Without `open_line` it takes no caller, and is only a desk.
  Switchboard(Node& node, Leaders& leaders, ingest::Gate& gate, OpenLine open_line);

  // Adds the voice of a feed that this node has taken.
  Secret add_stand_in(const Grant& grant, const BattleId& battle, OpenLine open_line);
  // Null once it has ended.
  Caller* find(const Secret& secret) const;

  void on_drain() override;
  bool drained() const override;

 private:
  // A battle's circle, and the callers who are in it now.
  struct Entry {
    std::shared_ptr<Circle> circle;
    std::vector<Caller*> callers;
  };

  std::shared_ptr<Circle> circle_of(const BattleId& battle) override;
  void pass_on(Circle& circle, const Said& said) override;
  void pass_back(const Circle& circle, const Circle::Speaker& speaker, const Wish& wish) override;
  void review_soon(const BattleId& battle) override;
  const ingest::Gate& gate() const override { return gate_; }
  void on_watched(const BattleId& id, const Result<BattlePtr>& battle) override;

  Secret add(NodeId edge, const Dial& dial, ingest::Pass pass, OpenLine open_line);
  void take(NodeId edge, const Dial& dial);
  void take(NodeId edge, const Ask& ask);
  void take(NodeId from, const Meet& meet) { desk_.take(from, meet); }
  void take(NodeId from, const auto& notice);
  void take(NodeId from, const Said& said);
  void take(NodeId from, const Wished& wished);
  void make_way_for(const Grant& grant);
  // Those that have a process, or will.
  size_t connections() const;
  size_t room() const;
  void review_all();
  void review();

  ingest::Gate& gate_;
  OpenLine open_line_;
  Time leave_by_ = kNever;
  uint64_t& refused_;
  uint64_t& packets_;
  StageClient stage_;
  stage::Outbox<Notices> notices_{node_};
  stage::Outbox<Talk> talk_{node_};
  Desk desk_{node_, notices_};
  Circle::Surroundings surroundings_{node_, stage_, notices_, talk_,
                                     [this](const BattleId& battle) { review_soon(battle); }};
  std::map<BattleId, Entry> battles_;
  std::map<Secret, std::unique_ptr<Caller>> callers_;
  std::set<BattleId> unreviewed_;
  Timer review_{node_, [this] { review(); }};
};

}  // namespace duelcast::call
