#pragma once

#include "runtime/node/node.h"

namespace duelcast {

// A node without a disk learns the fleet's format from any message, but an idle one gets none. So it asks a
// stage cell until it is told, and an outdated program then stops before it is given work.
class FormatInquiry {
 public:
  explicit FormatInquiry(Node& node);

 private:
  Timer timer_;
};

}  // namespace duelcast
