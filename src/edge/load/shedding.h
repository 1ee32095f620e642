#pragma once

#include "base/time.h"

namespace duelcast {

// How many viewers an edge hands on for lack of CPU, and how many it should have afterwards.
//
// It goes in rounds, since a viewer that leaves costs more for a moment than one that stays. A round aims at
// the audience that would have kept the loop comfortably busy. The figures are in
// journal/load-follows-capacity.md.
class Shedding {
 public:
  struct Signs {
    // Its level gives up viewers for whom a neighbour has room.
    bool wanted = false;
    // Of the last second or so, without handshakes.
    double busy_share = 0;
    // Its timers are late, so it needs more time than that share shows.
    bool late = false;
    // The lack is its machine's. Moves then go slowly, since they add to it, and the machine's load tells
    // when there is room again.
    bool machine_full = false;
    // The runs that have not been sent away.
    double staying = 0;
    // So many would fit by the cost of a write. A loop stays late for a while after it has shed enough.
    double fitting = 0;
    // See EdgeLoads::room.
    double room = 0;
  };

  // Call it every few tens of milliseconds. Returns how many to send away now.
  size_t due(Time now, const Signs& signs);
  // How many an edge that is on time sends away in that span, while neighbours are lighter by this sum of
  // shares.
  size_t spare(Duration span, double staying, double lighter_by);
  // Those runs as a share of what the edge has been seen to carry. It is 0 unless it has shed of late.
  double share(Time now, int64_t runs) const;

 private:
  Time looked_at_;
  // Of the round: the runs that it began with or 0 for none, and the most that the loop has been busy.
  double began_with_ = 0;
  double busiest_ = 0;
  // What the others have been sent of late, and may still be busy taking in.
  double sent_ = 0;
  Time shed_at_ = kLongAgo;
  Time forgotten_at_ = kLongAgo;
  double kept_ = 0;
  // The part of a viewer that `spare` has left over.
  double owed_ = 0;
};

}  // namespace duelcast
