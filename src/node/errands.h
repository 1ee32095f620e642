// What nodes say to find out whether a peer reaches what they cannot. See node/starvation.h.
#pragma once

#include "node/node.h"

namespace duelcast {

// Who wants to know, and the node that passes messages between it and its peer, if any.
struct Asker {
  NodeId id = NodeId::none;
  NodeId through = NodeId::none;
};

struct Probe {
  static constexpr uint16_t kType = 10;
  Asker asker;
};
struct Echo {
  static constexpr uint16_t kType = 11;
  Asker asker;
};
// The peer probes these nodes, and reports each echo.
struct TryReaching {
  static constexpr uint16_t kType = 12;
  Asker asker;
  std::vector<NodeId> witnesses;
};
struct Reached {
  static constexpr uint16_t kType = 13;
  NodeId peer = NodeId::none;
  NodeId witness = NodeId::none;
  // One bit for each need of their role that the peer lacks, or lacked a moment ago.
  uint8_t lacks = 0;
};
struct PassOn {
  static constexpr uint16_t kType = 14;
  NodeId to = NodeId::none;
  std::variant<TryReaching, Reached> message;
};

// Sends nothing to a node that is unhealthy or not in the fleet.
void send_if_healthy(Node& node, NodeId to, const auto& message) {
  if (node.fleet().find(to) != nullptr && node.healthy(to)) node.send(to, message);
}

// Every node does this, whatever its role.
inline void run_errands(Node& node) {
  node.on<Probe>([&node](NodeId from, const Probe& probe) { node.send(from, Echo{probe.asker}); });
  node.on<PassOn>([&node](NodeId /*from*/, const PassOn& pass) {
    std::visit([&](const auto& message) { send_if_healthy(node, pass.to, message); }, pass.message);
  });
}

}  // namespace duelcast
