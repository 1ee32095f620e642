#pragma once

#include "common/battles/outbox.h"
#include "contracts/messages/stage.h"
#include "runtime/log/leaders.h"

namespace duelcast::stage {

// Where a client sends each shard's requests, and when it must send them all again. A route lasts until
// another node takes over, or its own refuses or is reset, so nothing is sent twice in a session that was
// merely silent.
class Routes : public Part {
 public:
  // Gets a shard with epoch 0, which stands for all its epochs. It is never called from within `leader`.
  using Resend = std::function<void(const LogId& shard)>;
  // Whether the client has a request or a subscription open at such a shard. Other routes are forgotten.
  using Needs = std::function<bool(const LogId& shard)>;

  // Leaders::leader, or Leaders::reader for requests that any member can answer.
  using Pick = NodeId (Leaders::*)(const LogId&);

  Routes(Node& node, Leaders& leaders, Pick pick, Resend resend, Needs needs);

  static LogId any_epoch(const LogId& shard) { return {0, shard.cell, shard.log}; }
  // Whether the fleet has such a shard.
  bool exists(const LogId& shard) const;
  // With NodeId::none, a resend follows once there is a leader.
  NodeId leader(const LogId& shard);
  // Whether its route leads to a node that is known to serve it now.
  bool served(const LogId& shard) {
    return leader(shard) != NodeId::none && (leaders_.*pick_)(shard) != NodeId::none;
  }
  void on_not_leader(NodeId from, const LogId& shard);
  void on_peer_reset(NodeId peer) override;

 private:
  void review(CellNumber cell);
  void review_all();

  Leaders& leaders_;
  Pick pick_;
  Resend resend_;
  Needs needs_;
  absl::btree_map<LogId, NodeId> routes_;
  Timer review_{node_, [this] { review_all(); }};
};

// A client's link to all shards. `client.receive([from,] reply)` gets each reply, and `client.resend(shard)`
// must repeat the requests that are still open there. `client.needs(shard)` tells whether there are any.
template <class Requests, class Replies>
class ShardCaller {
 public:
  template <class Client>
  ShardCaller(Node& node, Leaders& leaders, Client& client, Routes::Pick pick = &Leaders::leader)
      : routes_(
            node, leaders, pick, [&client](const LogId& shard) { client.resend(shard); },
            [&client](const LogId& shard) { return client.needs(shard); }),
        outbox_(node) {
    node.on<Replies>([this, &client](NodeId from, Replies replies) {
      const auto receive = [&]<class Item>(Item& item) {
        if constexpr (std::is_same_v<Item, NotLeader>) {
          routes_.on_not_leader(from, item.shard);
        } else if constexpr (requires { client.receive(from, std::move(item)); }) {
          client.receive(from, std::move(item));
        } else {
          client.receive(std::move(item));
        }
      };
      for (auto& item : replies.items) std::visit(receive, item);
    });
  }

  bool exists(const LogId& shard) const { return routes_.exists(shard); }
  NodeId route(const LogId& shard) { return routes_.leader(shard); }
  bool served(const LogId& shard) { return routes_.served(shard); }
  void send(const auto& request) { send(route(shard_of(request)), request); }
  void send(NodeId to, const auto& request) {
    if (to != NodeId::none) outbox_.send(to, request);
  }

 private:
  Routes routes_;
  Outbox<Requests> outbox_;
};

// Orders battles so that those of one route are adjacent.
struct ByRoute {
  static auto key(const BattleId& id) {
    return std::tie(id.shard.cell, id.shard.log, id.shard.epoch, id.nonce);
  }
  bool operator()(const BattleId& a, const BattleId& b) const { return key(a) < key(b); }
};

// Whether a map ordered ByRoute has an entry of that route.
bool has_route(const auto& map, const LogId& shard) {
  const auto first = map.lower_bound(BattleId{shard, 0});
  return first != map.end() && Routes::any_epoch(first->first.shard) == shard;
}

// Calls visit(battle, value) for the entries of a map ordered ByRoute that a resend is about.
void for_route(auto& map, const LogId& shard, const auto& visit) {
  for (auto it = map.lower_bound(BattleId{shard, 0}); it != map.end(); ++it) {
    if (Routes::any_epoch(it->first.shard) != shard) break;
    visit(it->first, it->second);
  }
}

}  // namespace duelcast::stage
