// Which part plays which viewer. A part has one stretch of the fleet's ring, so it talks to few edges, and
// most battles are verified and recorded by one part alone.
#pragma once

#include "load/random.h"
#include "load/scenario.h"
#include "node/ring.h"

namespace duelcast::load {

// Which of a run's parts this is, from 0. It creates and feeds the battles of every `parts`-th rank.
struct Share {
  uint32_t part = 0;
  uint32_t parts = 1;

  bool has(uint32_t place) const { return place % parts == part; }
  Place middle() const { return (part + 0.5) / parts; }
};

// A rank's viewers lie on an arc around its first battle's place, about as wide as the edges will spread
// them. The ranks are cut into groups wherever an event's battles begin or end. Each group's expected
// audience is cut into equal shares round the ring, so every event is spread evenly over the parts too.
class Territory {
 public:
  // `key` is the run's, as for BattleIds.
  Territory(const Scenario& scenario, Share share, uint64_t key);

  // `draw` is the viewer's own random number.
  bool has(Rank rank, uint64_t draw) const;
  // Whether no other part can have a viewer of the rank.
  bool has_all(Rank rank) const;

 private:
  // It may end beyond 1, and then goes on from 0.
  struct Arc {
    Place from = 0;
    double width = 0;
    uint32_t group = 0;
  };
  // The share of a group's audience that lies before a place, and its density from there on.
  struct Bend {
    Place place = 0;
    double before = 0;
    double density = 0;
  };

  void add_group(std::span<const double> shares, uint64_t key);
  uint32_t part_at(uint32_t group, Place place) const;

  Share share_;
  // By rank.
  std::vector<Arc> arcs_;
  // By group, and then by place.
  std::vector<std::vector<Bend>> bends_;
};

}  // namespace duelcast::load
