#pragma once

#include <map>

#include "base/time.h"

namespace duelcast::check {

// Stretches of time. Those that overlap are one.
struct Spans {
  // Each one's end, by its beginning.
  std::map<WallMs, WallMs> ends;

  // Those that are at most `gap` apart become one too.
  void add(WallMs from, WallMs until, WallMs gap = 0);
  void merge(const Spans& other, WallMs gap = 0);
};

}  // namespace duelcast::check
