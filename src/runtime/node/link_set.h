#pragma once

#include <deque>

#include "runtime/node/dial_ration.h"
#include "runtime/node/link.h"
#include "runtime/node/remote_traffic.h"

namespace duelcast {

// All of a node's links, whatever network carries them.
class LinkSet {
 public:
  explicit LinkSet(Node& node);
  LinkSet(const LinkSet&) = delete;
  LinkSet& operator=(const LinkSet&) = delete;
  virtual ~LinkSet() = default;

  void send(NodeId to, Bytes message);
  size_t queued(NodeId to) const;
  bool healthy(NodeId peer) const;
  // These tell of this node's own network, so they leave out links to other regions.
  std::vector<NodeId> take_lossy_peers();
  std::vector<NodeId> peers_behind(Duration queue) const;
  size_t lost_packets() const;
  std::vector<LinkPackets> link_packets() const;
  size_t doubtful_resends() const;
  // Writes what was sent since the last call.
  void flush();

  Link& link(NodeId peer);
  size_t open_links() const;

 protected:
  // Whether the peer can be dialled.
  virtual bool listed(NodeId peer) const = 0;
  // Calls nothing of the link before it returns.
  virtual DialPtr dial(Link& link) = 0;

  // Call it when peers have come, gone or moved. It ends the sessions of those that `moved` names.
  void review(const std::function<bool(NodeId)>& moved);

  Node& node_;

 private:
  friend class Link;

  // Has `Link::check` called from now on.
  void watch();
  void check();
  void redial(Time now);
  void take_own_messages();
  Duration lag() const;
  size_t sum(size_t (*of)(const Link&)) const;

  uint64_t& sent_bytes_;
  uint64_t& received_bytes_;
  uint64_t& resets_;
  uint64_t& pings_;
  RemoteTraffic remote_{node_.metrics()};
  absl::flat_hash_map<NodeId, Link*> by_peer_;
  // Grows while it is walked, as a link's events lead to sends on others.
  std::deque<Link> links_;
  std::vector<Link*> unflushed_;
  DialRation ration_;
  // Those that have asked to repeat a dial in this check.
  std::vector<Link*> redials_;
  Timer check_timer_;
  Time check_due_;
  // When `take_lossy_peers` last found one.
  Time last_loss_ = kLongAgo;
  std::vector<Bytes> own_messages_;
  Timer own_timer_;
};

}  // namespace duelcast
