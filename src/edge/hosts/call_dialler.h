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
  void dial(Dial dial, NodeId avoided, Answered answered);
  void ask(NodeId node, Ask ask, Answered answered);

  void on_peer_health(NodeId peer) override;
  void on_peer_reset(NodeId peer) override;

 private:
  struct Request {
    Request(Dialler& dialler, uint64_t number, Answered reply);

    Answered answered;
    std::optional<Dial> dial;
    NodeId asked = NodeId::none;
    // The best last.
    std::vector<NodeId> untried;
    // It is final only if every node's was.
    Error refusal;
    Timer deadline;
  };

  void try_next(uint64_t number, const Error& refusal);
  void take(NodeId from, const Answer& answer);
  void finish(const Answer& answer);

  std::map<uint64_t, Request> requests_;
};

}  // namespace duelcast::call
