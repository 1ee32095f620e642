#pragma once

#include "common/clocks/fleet_time.h"
#include "ingest/node/gate.h"
#include "ingest/node/seat_desk.h"
#include "ingest/node/sender.h"
#include "ingest/node/stage_reach.h"

namespace duelcast::ingest {

// The ingest role without its ports: whom it takes, which battles they feed, and when they must go. It does
// no I/O, so the simulator runs it too.
class Senders : public Part {
 public:
  Senders(Node& node, Keys keys);

  // These throw Refusal, and then leave the source unopened.
  Grant admit(std::string_view token);
  void take(Grant admitted, SenderProtocol protocol, std::unique_ptr<ChunkSource> source);
  // For a port that has turned a caller away by itself.
  void note_refusal(const std::string& why);
  // The battles in which that source is on air.
  std::vector<BattleId> battles_of(const ChunkSource* source) const;
  Gate& gate() { return gate_; }

  void on_drain() override;
  bool drained() const override { return senders_.empty(); }
  // Once it drains: when the last senders are disconnected.
  Time leaves_by() const { return leave_by_; }
  // So a balancer that asks for readiness sends newcomers elsewhere.
  std::string waiting_for() const override;
  uint64_t load_of(const BattleId& battle) const override;

 private:
  void on_gate_change();
  size_t room() const;
  std::set<seats::Key> hosts() const;
  // Those that have not ended, the newest first.
  std::vector<Sender*> senders_of(seats::Key host) const;
  void inform_gate();
  void limit_senders_of(seats::Key host);
  void on_change(Sender& sender);
  void look_for_battles(Sender& sender);
  void offer(Sender& sender, const BattleId& battle);
  void end_if_due(Sender& sender);
  void end_all();
  void tick();
  void sweep();

  Time draining_since_ = kNever;
  Time leave_by_ = kNever;
  uint64_t& refused_;
  uint64_t& failed_;
  Time refusal_logged_ = kLongAgo;
  Leaders leaders_{node_};
  stage::FeedLines lines_{node_, leaders_};
  StageReach reach_{node_, lines_};
  FleetTime time_{node_};
  Gate gate_;
  SeatDesk desk_;
  Sender::Surroundings surroundings_{node_, lines_, [this](Sender& sender) { on_change(sender); }};
  // The newest last.
  std::vector<std::unique_ptr<Sender>> senders_;
  Timer tick_{node_, [this] { tick(); }};
  Timer sweep_{node_, [this] { sweep(); }};
  Timer last_call_{node_, [this] { end_all(); }};
};

}  // namespace duelcast::ingest
