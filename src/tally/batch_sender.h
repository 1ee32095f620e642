// Gets vote batches decided, through changes of leader and broken links. Sending one twice is harmless.
#pragma once

#include <map>

#include "log/leaders.h"
#include "tally/messages.h"

namespace duelcast {

class BatchSender : public Part {
 public:
  // Gets one answer for each vote, or none if patience ran out. Never called from within `send`.
  using Done = std::function<void(std::span<const VoteAnswer>)>;

  BatchSender(Node& node, Leaders& leaders, Duration patience);

  // `relay` tries a relay first, and after any trouble there goes to the leader itself. The others
  // try a relay only while the leader may be out of this edge's reach. `bulk` is as in Votes.
  enum class Way : uint8_t { direct, relay, bulk };
  void send(const LogId& lane, Bytes batch, size_t votes, Way way, Done done);

  void on_peer_health(NodeId peer) override;
  void on_peer_reset(NodeId peer) override;

 private:
  struct Flight {
    LogId lane;
    Bytes message;
    size_t votes = 0;
    Done done;
    Time started;
    // Who has it now, if anyone.
    NodeId to = NodeId::none;
    bool relayed = false;
  };

  NodeId relay();
  void fly(Flight& flight, NodeId to, bool relayed);
  void steer(Flight& flight);
  bool misses_a_member(CellNumber number) const;
  void steer_all();
  void recall_from(NodeId peer);
  void take(NodeId from, const tally::Answers& answers);
  void tick();

  Leaders& leaders_;
  Duration patience_;
  // By request, which is also by age. The callers bound it.
  std::map<uint64_t, Flight> flights_;
  uint64_t next_request_;
  // Relays that lately failed to reach a leader.
  std::map<NodeId, Time> shunned_until_;
  Timer steer_timer_;
  Timer tick_timer_;
  uint64_t& sent_;
};

}  // namespace duelcast
