#pragma once

#include "common/delivery/publisher.h"
#include "common/delivery/subscriber.h"
#include "common/votes/vote_merger.h"
#include "contracts/placement/homes.h"
#include "relay/link_warmer.h"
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

  // Deep in a tree it would hear only relays, and take the loss of those for a fault of its own network. And
  // a new link to a cell abroad would cost the first votes four round trips.
  void on_fleet_change() override {
    const Homes& homes = node_.fleet().homes();
    std::vector<CellNumber> cells = homes.cells_near(homes.machine_of(node_.id()), Role::stage);
    const bool deep =
        homes.regions()[homes.region_of(node_.id())].with_role(Role::relay).size() > Homes::kNeighbours + 1;
    cells.resize(std::min<size_t>(cells.size(), deep ? 1 : 0));
    std::ranges::copy(tally::cells_abroad_of_hub(node_.fleet(), node_.id()), std::back_inserter(cells));
    leaders_.keep(std::move(cells));
  }

 private:
  Leaders leaders_;
  VoteMerger votes_;
  NewsRelay news_;
  delivery::Subscriber subscriber_;
  delivery::Publisher publisher_;
  LinkWarmer warmer_{node_};
};

}  // namespace duelcast
