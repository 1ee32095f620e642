#pragma once

#include "common/delivery/publisher.h"
#include "common/delivery/subscriber.h"
#include "common/votes/vote_merger.h"
#include "contracts/placement/homes.h"
#include "relay/news_relay.h"

namespace duelcast {

// The relay role: it fans segments and news out to edges and further relays, and merges the edges' votes on
// the way to the tally.
class Relay : public Part {
 public:
  explicit Relay(Node& node)
      : Part(node),
        leaders_(node),
        votes_(node, leaders_),
        news_(node, leaders_),
        subscriber_(node),
        publisher_(node, subscriber_.streams(), [] {}) {
    Relay::on_fleet_change();
  }

  // Deep in a tree it would hear only relays, and take the loss of those for a fault of its own network.
  void on_fleet_change() override {
    const Homes& homes = node_.fleet().homes();
    std::vector<CellNumber> cells = homes.cells_near(homes.machine_of(node_.id()), Role::stage);
    const bool deep = node_.fleet().with_role(Role::relay).size() > Homes::kNeighbours + 1;
    cells.resize(std::min<size_t>(cells.size(), deep ? 1 : 0));
    leaders_.keep(std::move(cells));
  }

 private:
  Leaders leaders_;
  VoteMerger votes_;
  NewsRelay news_;
  delivery::Subscriber subscriber_;
  delivery::Publisher publisher_;
};

}  // namespace duelcast
