#pragma once

#include <absl/container/btree_set.h>

#include "runtime/log/bequests.h"
#include "runtime/log/founding.h"

namespace duelcast::raft {

// Drives all the logs of one node: routes their messages, merges their pulses and their writes, and tells
// the cell's watchers which of them it leads.
class CellMember {
 public:
  CellMember(Node& node, Disk& disk, Stored stored, const std::vector<Machine*>& machines);

  Context& context() { return context_; }
  Founding& founding() { return founding_; }
  Bequests& bequests() { return bequests_; }
  std::deque<Log>& logs() { return logs_; }
  void on_peer_reset(NodeId id);
  void set_room(LogNumber log, LogRoom room) { room_[log] = room; }

 private:
  std::deque<Log> open_logs(Stored& stored, const std::vector<Machine*>& machines);
  Peer* find_peer(NodeId id);
  // Whether the sender is of this cell, with its epoch and its members.
  bool admit(Peer& peer, Epoch epoch, bool from_leader);
  bool all_are_empty_or_in(Epoch epoch) const;
  template <class Message>
  void route(Peer& from, Message message);
  template <class Message>
  void on_flow(NodeId from, Message message);
  template <class Message>
  void take_flow(Peer& peer, Message message);
  uint64_t clock_ms() const;
  // The peer has yet to account for its time.
  bool awaits_account(const Peer& peer) const;
  // False if the pulse must wait for that.
  bool judge_memory(Peer& peer, const Pulse& pulse);
  void start_afresh(uint64_t news);
  void on_pulse(NodeId from, const Pulse& pulse);
  void take_pulse(Peer& peer, const Pulse& pulse);
  void tick();
  void work();
  void replicate(Peer& peer);
  void spread_leaders();
  void send_pulses();
  void consider_snapshots();
  void announce();

  Node& node_;
  Timer work_{node_, [this] { work(); }};
  Timer tick_{node_, [this] { tick(); }};
  Wal wal_;
  Context context_;
  const uint32_t seats_;
  Founding founding_;
  std::deque<Log> logs_;
  uint64_t generation_ = context_.disk.generation();
  const uint32_t process_ = static_cast<uint32_t>(context_.nonce);
  bool started_ = false;
  bool pulse_due_ = false;
  uint64_t last_pulse_ = 0;
  Bequests bequests_{context_, logs_, last_pulse_};
  Time next_handover_;
  absl::btree_set<NodeId> watchers_;
  CellNews news_;
  std::vector<LogRoom> room_;
};

}  // namespace duelcast::raft
