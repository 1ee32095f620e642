#pragma once

#include <map>

#include "client/net/network.h"
#include "load/ferry_line.h"

namespace duelcast::load {

// Takes a part's viewers to other machines' edges, where a Dock holds their sockets.
//
// A phone that leaves a slow machine costs that machine nothing more. A part's viewer would cost it more than
// before, with every packet on its link. So all that go to one machine share a connection, and a write for
// each of the part's turns. journal/whole-peak.md has what happens without.
class Ferry final : public client::Carrier {
 public:
  // `docks` has a URL for each edge, or nothing where clients connect themselves.
  Ferry(client::Network& network, std::vector<std::string> docks);
  ~Ferry() override;

  std::unique_ptr<client::Passage> open(client::EdgeNumber edge, Ready ready) override;
  void exchange() override;

 private:
  class Seat;
  struct Route {
    // Empty until it is needed, and after it was lost.
    std::optional<FerryLine> line;
    absl::flat_hash_map<uint32_t, Seat*> seats;
    // The least by which this clock has been ahead of the dock's, which includes the quickest crossing.
    Duration ahead = Duration::max();
  };

  Duration waited(Route& route, const FerryLine::Label& label) const;

  client::Network& network_;
  std::vector<std::string> docks_;
  std::map<std::string, Route> routes_;
  uint32_t connections_ = 0;
};

}  // namespace duelcast::load
