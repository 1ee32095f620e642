#pragma once

#include "common/battles/outbox.h"
#include "contracts/messages/calls.h"

namespace duelcast {

// Sends and receives a node's calls and marks, and passes on those that two other nodes exchange through it.
class CallPost {
 public:
  struct Address {
    NodeId node = NodeId::none;
    // The node in between, if any.
    NodeId via = NodeId::none;

    bool operator==(const Address&) const = default;
  };
  using OnCall = std::function<void(const Address& from, const calls::Call&)>;
  using OnMark = std::function<void(const Address& from, const calls::Mark&)>;

  // Either may be empty.
  CallPost(Node& node, OnCall on_call, OnMark on_mark);

  void send(const Address& to, const calls::Call& call) {
    keep_time();
    calls_.send(next_to(to), letter_to(to, call));
  }
  // A mark goes back the way that its call came.
  void send(const Address& to, calls::Mark mark) {
    mark.life = life_;
    mark.stood_ms = stood() / 1ms;
    marks_.send(next_to(to), letter_to(to, mark));
  }
  // For how long in all this node has stood still while calls were going on.
  Duration stood() const;

 private:
  void keep_time();
  void tick();
  static NodeId next_to(const Address& to) { return to.via != NodeId::none ? to.via : to.node; }
  template <class Body>
  calls::Letter<Body> letter_to(const Address& to, const Body& body) const {
    return {node_.id(), to.node, body};
  }
  template <class Letters>
  void serve(stage::Outbox<Letters>& outbox, auto take);

  Node& node_;
  uint64_t life_ = node_.world().random() | 1U;
  stage::Outbox<calls::Calls> calls_{node_};
  stage::Outbox<calls::Marks> marks_{node_};
  Time last_call_ = kLongAgo;
  Duration stood_{};
  Time tick_due_ = kNever;
  Timer tick_{node_, [this] { tick(); }};
};

}  // namespace duelcast
