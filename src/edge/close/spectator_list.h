#pragma once

#include "edge/close/reporter.h"

namespace duelcast {

// One battle's sockets at this edge that watch and may not vote. It reports their visits, so that the stage
// can tell when they have left a lost edge.
class SpectatorList {
 public:
  // A socket holds one while it watches.
  using Ticket = std::shared_ptr<const void>;

  explicit SpectatorList(RosterReporter& reporter) : reporter_(reporter) {}

  // A spectator whose `visit` is 0, or who finds all places taken, is only counted.
  Ticket add(uint64_t visit, Time now);
  // Notes those who have gone.
  void sweep(Time now);
  // It includes all whom the reports show as present.
  uint32_t count() const { return present_.size() + unlisted_.use_count() - 1; }

 private:
  struct Listed {
    Ticket::weak_type ticket;
    roster::Spectator::Place place = 0;
    roster::Spectator spectator;
  };

  RosterReporter& reporter_;
  std::vector<Listed> present_;
  // The places of those who have gone, the oldest first. They are used last, since they may show a move.
  std::deque<roster::Spectator::Place> vacated_;
  Ticket unlisted_ = std::make_shared<char>();
};

}  // namespace duelcast
