// Gets vote batches decided, through changes of leader and broken links. Sending one twice is harmless.
//
// A lane's batches take the best of their ways that is known to work. When they stay unanswered, copies of
// one of them race along the others, and the rest follow the winner. Now and then a copy tries a better way
// again. Copies draw on a budget for each tally cell, so an outage makes little extra work.
#pragma once

#include <map>

#include "contracts/messages/tally.h"
#include "contracts/placement/ways.h"
#include "runtime/log/leaders.h"

namespace duelcast {

class BatchSender : public Part {
 public:
  // Gets one answer for each vote, or none if no way has brought any in time. Never called from within
  // `send`.
  using Done = std::function<void(std::span<const VoteAnswer>)>;

  BatchSender(Node& node, Leaders& leaders);

  // `bulk` is as in Votes.
  void send(const LogId& lane, Bytes batch, size_t votes, tally::Start start, bool bulk, Done done);

  void on_fleet_change() override;
  void on_peer_health(NodeId peer) override;
  void on_peer_reset(NodeId peer) override;

 private:
  struct Route {
    LogId lane;
    tally::Start start{};
    std::vector<NodeId> ways;
    // Batches pass over the ways before this one.
    size_t best = 0;
    // When a copy last won a race.
    Time won = kLongAgo;
    // The last answer, and the last copy.
    NodeId answered_by = NodeId::none;
    Time answered = kLongAgo;
    size_t copied_to = 0;
    Time copied = kLongAgo;

    bool beside(const Route& other) const { return lane.cell == other.lane.cell && start == other.start; }
  };
  struct Flight {
    Route* route = nullptr;
    tally::Votes message;
    size_t votes = 0;
    // Empty once it is answered. It is then kept only to hear whether a better way answers too.
    Done done;
    Time started;
    // Who has it now, if anyone, and since when.
    NodeId to = NodeId::none;
    Time sent{};
    bool direct = false;
    bool copied = false;
  };

  Route& route_for(const LogId& lane, tally::Start start);
  NodeId node_of(const Route& route, size_t way);
  // The first of the ways from `first` on and round to it that may work, or their number.
  size_t usable_from(const Route& route, size_t first);
  bool misses_a_member(CellNumber number) const;
  void steer(Flight& flight);
  void steer_all();
  bool late(const Flight& flight) const;
  // Sends a copy along the next of the first `ways` ways, if the budget allows and the fault may be others'.
  void copy(Flight& flight, size_t ways);
  void recall_from(NodeId peer);
  void take(NodeId from, const tally::Answers& answers);
  void learn(const Flight& flight, NodeId from);
  void tick();

  Leaders& leaders_;
  // By request, which is also by age. The callers bound it.
  std::map<uint64_t, Flight> flights_;
  uint64_t next_request_;
  std::map<std::pair<LogId, tally::Start>, Route> routes_;
  // By tally cell: the time up to which the budget for copies is spent.
  std::map<CellNumber, Time> spent_;
  Timer steer_timer_;
  Timer tick_timer_;
  uint64_t& sent_;
  uint64_t& detours_;
};

}  // namespace duelcast
