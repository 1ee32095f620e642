#pragma once

#include <absl/container/btree_map.h>

#include "contracts/messages/stage.h"

namespace duelcast::stage {

// Adds the edges' reports to a battle's usage, each once.
//
// The peak goes by the pictures' indexes and by no clock, so late reports and moving viewers cannot swell it.
struct UsageBook {
  // The newest report of each Used::life.
  absl::btree_map<uint64_t, uint64_t> taken;
  // Of all edges together.
  Viewings recent;

  void take(const Used& report, Battle& battle);
};

}  // namespace duelcast::stage
