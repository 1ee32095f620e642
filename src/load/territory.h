// Which part plays which viewer. A battle's viewers are kept in as few parts as balance allows, so that a
// segment is verified and recorded by few parts, and most battles by one alone.
#pragma once

#include "load/random.h"
#include "load/scenario.h"

namespace duelcast::load {

// Which of a run's parts this is, from 0. It creates and feeds the battles of every `parts`-th rank.
struct Share {
  uint32_t part = 0;
  uint32_t parts = 1;

  bool has(uint32_t place) const { return place % parts == part; }
};

// The ranks are cut into groups wherever an event's battles begin or end. Each group's expected audience is
// laid out in rank order and cut into equal shares, so every event is spread evenly over the parts too.
class Territory {
 public:
  Territory(const Scenario& scenario, Share share);

  // `draw` is the viewer's own random number.
  bool has(Rank rank, uint64_t draw) const;
  // Whether no other part can have a viewer of the rank.
  bool has_all(Rank rank) const;

 private:
  // A rank's stretch of a line on which part p has everything from p up to, but without, p + 1.
  struct Stretch {
    double from = 0;
    double until = 0;
  };

  uint32_t part_at(double point) const { return std::min<uint32_t>(point, share_.parts - 1); }

  Share share_;
  // By rank.
  std::vector<Stretch> stretches_;
};

}  // namespace duelcast::load
