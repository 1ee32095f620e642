// What the logs of one node share.
#pragma once

#include "log/messages.h"
#include "log/wal.h"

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
};

struct Context {
  Node& node;
  Disk& disk;
  Wal& wal;
  // Set it to have every log's `advance` and `apply` called.
  Timer& work;
  Nonce nonce = 0;
  std::vector<Peer> peers;
  bool stopping = false;

  size_t members() const { return peers.size() + 1; }
  size_t majority() const { return members() / 2 + 1; }
  Epoch epoch() const { return wal.head().epoch; }
  bool draining() const { return stopping || node.self().draining; }
  bool takes_part(const Peer& peer) const {
    return peer.epoch == epoch() && peer.disk_works && node.now() < peer.heard + kElectionTimeout;
  }
  void count(const std::string& name, const std::string& help) const { ++node.metrics().counter(name, help); }
};

}  // namespace duelcast::raft
