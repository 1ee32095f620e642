#pragma once

#include <vector>

#include "base/time.h"

namespace duelcast::check {

// Bytes that reached a viewer in one packet.
struct Piece {
  Time at;
  uint32_t bytes = 0;
  // When that packet entered the path.
  Time entered = kNever;

  bool operator==(const Piece&) const = default;
};

// What a viewer's path knows below TCP. It is for the checks alone: the viewer is told none of it.
class Path {
 public:
  virtual ~Path() = default;

  // The packets of the message that the viewer is being given, which has this many bytes with its framing.
  // They are in the order of the stream, so a lost one comes before some that arrived earlier.
  virtual std::vector<Piece> pieces(size_t bytes) const = 0;
  // For how much of this span a byte that the path dropped twice, either way, was missing. That counts from
  // its first drop.
  virtual Duration held_twice(Time from, Time until) const = 0;
  // When it last dropped any packet, or Time::min().
  virtual Time last_drop() const = 0;
};

}  // namespace duelcast::check
