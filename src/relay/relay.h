#pragma once

#include "common/delivery/publisher.h"
#include "common/delivery/subscriber.h"
#include "common/votes/vote_merger.h"
#include "relay/kept_links.h"
#include "relay/news_relay.h"

namespace duelcast {

// The relay role: it fans segments and news out to edges and further relays, and merges the edges' votes on
// the way to the tally.
class Relay {
 public:
  explicit Relay(Node& node)
      : leaders_(node),
        votes_(node, leaders_),
        news_(node, leaders_),
        subscriber_(node),
        publisher_(node, subscriber_.streams(), [] {}),
        links_(node, leaders_) {}

 private:
  Leaders leaders_;
  VoteMerger votes_;
  NewsRelay news_;
  delivery::Subscriber subscriber_;
  delivery::Publisher publisher_;
  KeptLinks links_;
};

}  // namespace duelcast
