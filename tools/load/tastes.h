// Which layouts a scenario's viewers ask for.
#pragma once

#include "load/schedule.h"

namespace duelcast::load {

class Tastes {
 public:
  explicit Tastes(const Scenario::Viewers& viewers);

  // Of the sizes with which viewers join.
  double mean_bits_per_s(const Media& media) const;
  Layout for_join(size_t hosts, Random& random) const;
  // Never `current`.
  Layout for_switch(const Action& action, Layout current, size_t hosts) const;

 private:
  struct Focuses {
    // In rank order.
    std::vector<Focus> list;
    Odds odds;
  };
  const Focuses& focuses(size_t hosts) const { return focuses_[hosts - 2]; }

  std::vector<Focuses> focuses_;
  Odds size_odds_;
};

}  // namespace duelcast::load
