#pragma once

#include <map>

#include "base/time.h"

namespace duelcast::check {

// Stretches of time. Those that overlap are one.
struct Spans {
  // Each one's end, by its beginning.
  std::map<WallMs, WallMs> ends;

  void add(WallMs from, WallMs until);
  void merge(const Spans& other);
};

}  // namespace duelcast::check
