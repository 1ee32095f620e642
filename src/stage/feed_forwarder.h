#pragma once

#include "edge/session.h"
#include "log/leaders.h"

namespace duelcast {

// An edge's side of the hosts' connections. It keeps each chunk until the stage has committed it.
class FeedForwarder : public Part {
 public:
  FeedForwarder(Node& node, Leaders& leaders);
  ~FeedForwarder() override;

  // Sessions must be destroyed before the forwarder.
  std::unique_ptr<Session> open(Socket& socket, Grant grant);
};

}  // namespace duelcast
