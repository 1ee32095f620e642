// A host's motion, which is searched once and then guides the encoders of all layouts.
#pragma once

#include <span>

#include "common/media/h264/lean/core.h"

namespace duelcast::h264::lean {

struct Motion {
  // Of the pictures that were searched. It is empty if they were too small.
  Rect bounds;
  // For each 16x16 block, row by row, one for each frame.
  std::vector<Vector> vectors;
  // One for each frame.
  std::vector<Change> changes;
};

// The clip is spread evenly over the frames.
Motion find_motion(const Clip& clip, size_t frames);

// A place that a host's pictures fill, as by `scale_to_fill`. A later window hides an earlier one.
struct Window {
  Rect place;
  const Motion* motion = nullptr;
};

// For each macroblock of a picture with those bounds, row by row.
std::vector<Guide> guides_for(Rect bounds, std::span<const Window> windows);

// Compares the macroblocks that do not move with their fingerprints, which it renews. Unlike a measure of
// error, that cannot miss a digit that has changed only a little.
void mark_redrawn(const Picture& picture, std::span<Guide> guides, std::span<uint64_t> fingerprints);

// For each frame, how much of the windows' detail is new in it, in 256ths.
std::vector<int> novelty_of(std::span<const Window> windows, size_t frames);

}  // namespace duelcast::h264::lean
