// What the logs of one node share.
#pragma once

#include "runtime/log/messages.h"
#include "runtime/log/steadiness.h"
#include "runtime/log/wal.h"
#include "runtime/node/complaints.h"

namespace duelcast::raft {

// Each member sends each other one a Pulse this often.
inline constexpr Duration kTick = 60ms;
inline constexpr Duration kElectionTimeout = 300ms;

// Another member of the cell.
struct Peer {
  NodeId id = NodeId::none;
  // Its place in Context::peers.
  size_t number = 0;
  std::string name;
  // From its last Pulse.
  Time heard;
  Epoch epoch = 0;
  Nonce nonce = 0;
  bool disk_works = true;
  Pulse outbox;
  Steadiness steadiness{kElectionTimeout / kTick};
};

struct Context {
  Node& node;
  Disk& disk;
  Wal& wal;
  // Set it to have every log's `advance` and `apply` called.
  Timer& work;
  Nonce nonce = 0;
  std::vector<Peer> peers;
  PeerClocks clocks{node};
  Complaints complaints{node};
  bool stopping = false;
  // Restoring a large snapshot will silence the node for longer than its followers would wait.
  bool will_stall = false;

  size_t members() const { return peers.size() + 1; }
  size_t majority() const { return members() / 2 + 1; }
  Epoch epoch() const { return wal.head().epoch; }
  // It would rather that another member led.
  bool draining() const { return stopping || will_stall || node.self().draining || complaints.starved(); }
  bool hears(const Peer& peer) const { return node.now() < peer.heard + kElectionTimeout; }
  bool takes_part(const Peer& peer) const { return peer.epoch == epoch() && peer.disk_works && hears(peer); }
  // An empty member that is in reach will join as soon as it can, so nobody waits for it.
  bool misses(const Peer& peer) const {
    return epoch() == 0 || peer.epoch == 0 ? !hears(peer) : !takes_part(peer);
  }
  void count(const std::string& name, const std::string& help) const { ++node.metrics().counter(name, help); }
};

}  // namespace duelcast::raft
