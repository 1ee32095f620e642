#pragma once

#include "delivery/publisher.h"
#include "delivery/subscriber.h"
#include "edge/load_board.h"
#include "tally/vote_router.h"

namespace duelcast {

// The relay role: it fans segments out to edges, merges their votes on the way to the tally, and
// tells them each other's loads.
class Relay {
 public:
  explicit Relay(Node& node)
      : leaders_(node),
        votes_(node, leaders_),
        board_(node),
        subscriber_(node),
        publisher_(node, subscriber_.streams(), [] {}) {}

 private:
  Leaders leaders_;
  VoteMerger votes_;
  LoadBoard board_;
  delivery::Subscriber subscriber_;
  delivery::Publisher publisher_;
};

}  // namespace duelcast
