#pragma once

#include "runtime/node/node.h"

namespace duelcast {

// The time by the platform's clock, which dates its tokens. A fleet of one or two machines has no other way
// to tell that one of them is ahead. There, the node that has heard it last keeps telling the edges.
class PlatformClock {
 public:
  // A reading counts for this long, so that a wrong one passes.
  static constexpr Duration kKept = 1h;
  // The platform states whole seconds, which take a while to come. A reading agrees with a time that is less
  // than this after it.
  static constexpr Duration kSlack = 5s;

  explicit PlatformClock(Node& node);

  // The platform has stated its time.
  void hear(WallMs wall_ms);
  // Empty without a reading.
  std::optional<WallMs> now() const;

 private:
  void tell();

  Node& node_;
  WallMs read_ms_ = 0;
  std::optional<Time> read_at_;
  // Runs while the reading is this node's own.
  Timer tell_{node_, [this] { tell(); }};
};

}  // namespace duelcast
