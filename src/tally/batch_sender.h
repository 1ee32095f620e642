// Gets vote batches decided, through changes of leader and broken links. Sending one twice is harmless.
#pragma once

#include <map>

#include "log/leaders.h"
#include "tally/messages.h"

namespace duelcast {

class BatchSender : public Part {
 public:
  // Gets one answer for each vote, or none if no leader was in reach. Never called from within `send`.
  using Done = std::function<void(std::span<const VoteAnswer>)>;

  BatchSender(Node& node, Leaders& leaders);

  // `relay` tries a relay first, and after any trouble there goes to the leader itself. An edge's is on its
  // own machine, and a relay's is the *hub* that takes its stretch's votes for a far tally cell.
  // `hub` is the last hop. With `direct` and `bulk`, an edge tries a relay only while the leader may be out
  // of its reach. `bulk` is as in Votes.
  enum class Way : uint8_t { direct, relay, hub, bulk };
  void send(const LogId& lane, Bytes batch, size_t votes, Way way, Done done);
  // Who would be tried first, or NodeId::none.
  NodeId relay(CellNumber cell = 0, NodeId except = NodeId::none);

  void on_fleet_change() override { relays_.clear(); }
  void on_peer_health(NodeId peer) override;
  void on_peer_reset(NodeId peer) override;

 private:
  struct Flight {
    LogId lane;
    Bytes message;
    size_t votes = 0;
    Done done;
    Time started;
    // From then on it is given back whenever nobody has it.
    Time give_back;
    // Who has it now, if anyone.
    NodeId to = NodeId::none;
    bool relayed = false;
    // The relay that has given it back, if any.
    NodeId failed = NodeId::none;
  };

  void fly(Flight& flight, NodeId to, bool relayed);
  void steer(Flight& flight);
  bool misses_a_member(CellNumber number) const;
  void steer_all();
  void recall_from(NodeId peer);
  void take(NodeId from, const tally::Answers& answers);
  void tick();

  Leaders& leaders_;
  // By request, which is also by age. The callers bound it.
  std::map<uint64_t, Flight> flights_;
  uint64_t next_request_;
  // By tally cell.
  std::map<CellNumber, std::vector<NodeId>> relays_;
  // Relays that lately gave back a batch which was then decided without them.
  std::map<NodeId, Time> shunned_until_;
  Timer steer_timer_;
  Timer tick_timer_;
  uint64_t& sent_;
};

}  // namespace duelcast
