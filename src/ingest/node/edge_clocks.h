#pragma once

#include <map>

#include "runtime/node/node.h"

namespace duelcast::ingest {

// The time by which the nearby edges judge tokens. They check their clocks against each other's and the
// platform's.
class EdgeClocks {
 public:
  explicit EdgeClocks(Node& node);

  // Call it about once a second.
  void ask();
  // The middle one of their times, if this machine's clock is clearly ahead of it or behind.
  std::optional<WallMs> correction() const;

 private:
  struct Reading {
    WallMs wall_ms = 0;
    Time came;
  };

  Node& node_;
  std::map<NodeId, Reading> readings_;
};

}  // namespace duelcast::ingest
