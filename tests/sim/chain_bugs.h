#pragma once

#include "sim/cluster.h"
#include "support/known_bug.h"

namespace duelcast::test {

// The check must hold at 500 ms, and is a known bug where the story is played with chains.
inline void expect_except_with_chains(const std::function<void()>& check, std::string_view known_failure) {
  if (!thin_battle().media.has_chains()) return check();
  EXPECT_KNOWN_BUG(check(), known_failure);
}

}  // namespace duelcast::test
