#pragma once

#include <map>

#include "contracts/messages/hosts_call.h"
#include "runtime/node/node.h"

namespace duelcast::call {

// Names a connection to any edge.
struct Id {
  NodeId node = NodeId::none;
  Secret secret{};
};
std::string to_text(const Id& id);
// Throws Refusal.
Id parse_id(std::string_view text);

// Finds an ingest node for a WebRTC offer, and passes later requests on to it. It keeps nothing in between.
class Dialler : public Part {
 public:
  // `from` is the node that answered.
  using Answered = std::function<void(NodeId from, const Answer& answer)>;

  explicit Dialler(Node& node);

  // A battle's hosts get the same node of this edge's region where they can. `avoided` is the last resort.
  void dial(const Dial& dial, NodeId avoided, Answered answered);
  // A host gets the same node each time, which so can limit her connections.
  void publish(const Publish& publish, uint64_t host, Answered answered);
  // For an Ask or an Unpublish. These three throw Refusal.
  void ask(NodeId node, const auto& question, Answered answered) {
    const Member* member = node_.fleet().find(node);
    // This edge's fleet file may be old, so it cannot say that the connection has ended.
    const bool is_known = member != nullptr && member->role == Role::ingest;
    start(question, is_known ? std::vector{node} : std::vector<NodeId>(), silent_node(), std::move(answered));
  }

  void on_peer_health(NodeId peer) override;
  void on_peer_reset(NodeId peer) override;

 private:
  struct Request {
    Request(Dialler& dialler, uint64_t number, Answered reply);

    Answered answered;
    Bytes message;
    NodeId asked = NodeId::none;
    // The best last.
    std::vector<NodeId> untried;
    // It is final only if every node's was.
    Error refusal;
    Timer deadline;
  };

  static Error silent_node() { return {Code::unavailable, "the connection's ingest node does not answer"}; }

  std::vector<NodeId> nodes_for(const BattleId& battle) const;
  // `nodes` has the best first. `if_none` is the error if it is empty.
  void start(auto message, const std::vector<NodeId>& nodes, const Error& if_none, Answered answered) {
    message.request = node_.world().random();
    add(message.request, node_.pack(message), nodes, std::move(answered));
    try_next(message.request, if_none);
  }
  void add(uint64_t number, Bytes message, const std::vector<NodeId>& nodes, Answered answered);
  void try_next(uint64_t number, const Error& refusal);
  void take(NodeId from, const Answer& answer);
  void finish(const Answer& answer);

  std::map<uint64_t, Request> requests_;
};

}  // namespace duelcast::call
