#pragma once

#include "runtime/node/node.h"

namespace duelcast {

// Reports a fault while this node's links keep losing packets. The machine with the highest share is the sick
// one, and its peers show a part of that.
class PacketLoss : public Part {
 public:
  explicit PacketLoss(Node& node);

  std::string fault() const override;

 private:
  void sample();
  // The lesser of the last two periods', so that one outage counts for nothing.
  double lasting_share() const { return std::min(share_, share_before_); }

  double share_ = 0;
  double share_before_ = 0;
  Timer timer_{node_, [this] { sample(); }};
};

}  // namespace duelcast
