#pragma once

#include <map>

#include "runtime/node/node.h"
#include "stage/peer_window.h"

namespace duelcast::stage {

// One flow's windows towards the other members of the cell.
class MemberWindows {
 public:
  MemberWindows(Node& node, const Window::Limits& limits) : node_(node) {
    for (const NodeId member : node.fleet().find_cell(node.self().cell)->members) {
      if (member != node.id()) windows_.emplace(member, PeerWindow(limits));
    }
  }

  bool open(NodeId member) const { return windows_.at(member).open(); }
  void send(NodeId member, size_t bytes) { windows_.at(member).send(node_.now(), bytes); }
  // These two ignore a node of another cell.
  void answered(NodeId peer) {
    if (const auto found = windows_.find(peer); found != windows_.end()) found->second.answered(node_.now());
  }
  void reset(NodeId peer) {
    if (const auto found = windows_.find(peer); found != windows_.end()) found->second.reset();
  }

  // Whether it has stopped answering for much longer than some other member takes. When all are slow, none
  // lags.
  bool lags(NodeId member) const {
    const Time now = node_.now();
    const Duration over = windows_.at(member).quiet(now) - deadline::kLateMember;
    return over > 0us && std::ranges::any_of(windows_, [&](const auto& other) {
             return other.first != member && node_.healthy(other.first) && 2 * other.second.delay(now) < over;
           });
  }

  // Whether its answers come, but take much longer than those of two others, as behind a queue.
  bool trails(NodeId member) const {
    const Time now = node_.now();
    const Duration over = windows_.at(member).delay(now) - deadline::kLateMember;
    return over > 0us && std::ranges::count_if(windows_, [&](const auto& other) {
                           return node_.healthy(other.first) && 2 * other.second.delay(now) < over;
                         }) >= 2;
  }

 private:
  Node& node_;
  std::map<NodeId, PeerWindow> windows_;
};

}  // namespace duelcast::stage
