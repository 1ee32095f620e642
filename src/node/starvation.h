// Tells a node that has lost a role from a fleet that has lost it.
#pragma once

#include <map>

#include "node/errands.h"

namespace duelcast {

// An edge, stage or tally node has a few *needs*, such as the stage, and a few *witnesses* for each. It is
// starved while its links to all witnesses of a need are unhealthy, and a peer keeps reaching one of them.
// That peer is an *heir*, to which it should hand its work. When a whole role is gone there is no heir.
//
// It judges no link itself. While all is well, it only keeps one link in use for each need.
class Starvation : public Part {
 public:
  // `began` is called each time that the node becomes starved, which is at most every few seconds.
  Starvation(Node& node, std::function<void()> began);

  // Also true, without an heir, for a node that reaches nobody at all.
  bool starved() const { return starved_; }
  // They lack less than this node does.
  const std::vector<NodeId>& heirs() const { return heirs_; }
  // What a starved node cannot reach, in words.
  std::string cause() const;

  void on_peer_health(NodeId peer) override;
  void on_fleet_change() override;
  void on_drain() override { stopping_ = true; }

 private:
  // An unbroken run of a peer's reports.
  struct Vouching {
    Time first;
    Time last = kLongAgo;
    uint8_t lacks = 0;
  };
  struct Need {
    // Any of them will do.
    std::vector<Role> roles;
    std::vector<NodeId> witnesses;
    // From the failure of a witness until one echoes.
    bool doubted = false;
    Time last_lost = kLongAgo;
    std::map<NodeId, Vouching> vouchers;

    bool has(NodeId witness) const { return std::ranges::count(witnesses, witness) > 0; }
  };

  void choose_nodes();
  NodeId first_healthy(std::span<const NodeId> nodes) const;
  bool any_healthy(std::span<const NodeId> nodes) const { return first_healthy(nodes) != NodeId::none; }
  bool lost(const Need& need) const { return need.doubted && !any_healthy(need.witnesses); }
  // One bit for each need.
  uint8_t needs_that(const std::function<bool(const Need&)>& are) const;
  NodeId go_between() const;
  void tell(NodeId to, NodeId through, const auto& message);
  void probe(std::span<const NodeId> witnesses, Asker asker);
  void take(NodeId from, const Echo& echo);
  void take(const Reached& reached);
  void tick();
  void judge();

  std::function<void()> began_;
  std::vector<Need> needs_;
  std::vector<NodeId> peers_;
  std::vector<NodeId> heirs_;
  bool starved_ = false;
  bool stopping_ = false;
  Time lacks_since_ = kNever;
  Time last_began_ = kLongAgo;
  Timer tick_{node_, [this] { tick(); }};
};

}  // namespace duelcast
