// The machines of a run. The first one gives the orders, and each of the others keeps a line to it.
#pragma once

#include "load/line.h"
#include "load/site.h"

namespace duelcast::load {

class Crew {
 public:
  // Waits until all the other machines have called.
  explicit Crew(Site& site);

  // Has all machines carry it out at once, or only those of these nodes. Throws if one cannot.
  std::vector<Answer> ask(const Order& order, const std::vector<std::string>& nodes = {});

 private:
  Site& site_;
  boost::asio::io_context io_;
  // By machine.
  std::map<std::string, ControlLine> lines_;
};

// Calls the first machine, and does as it says until the run is over.
void follow_orders(Site& site);

}  // namespace duelcast::load
