#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>

#include "runtime/node/node.h"

namespace duelcast {

class Audience;

// The line in which a late edge's viewers wait to be served. They go in short slices, so that links, input
// and the node's own timers wait for no whole round of them.
class Turns {
 public:
  explicit Turns(Audience& audience);

  bool empty() const { return waiting_.empty(); }
  // One with an open tap goes `first`.
  void add(uint32_t number, bool first);
  // Of the one who has waited longest.
  Duration waited() const;

 private:
  struct Turn {
    uint32_t number;
    Time since;
  };

  void serve_slice();

  Audience& audience_;
  std::deque<Turn> first_;
  std::deque<Turn> others_;
  // Telling thousands that their runs have ended must not cost the rest their pictures.
  std::deque<Turn> ended_;
  absl::flat_hash_set<uint32_t> waiting_;
  Timer slice_;
};

}  // namespace duelcast
