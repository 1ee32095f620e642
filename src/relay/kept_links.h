#pragma once

#include "runtime/log/leaders.h"

namespace duelcast {

// The links that a relay keeps open while it has no work for them. A new link to another region would cost
// its first work four round trips, so those are the links to its twins, and to the cells that it is a hub
// for.
class KeptLinks : public Part {
 public:
  KeptLinks(Node& node, Leaders& leaders);

  void on_fleet_change() override;

 private:
  void renew();

  Leaders& leaders_;
  std::vector<NodeId> twins_;
  Timer renew_{node_, [this] { renew(); }};
};

}  // namespace duelcast
