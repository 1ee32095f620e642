#pragma once

#include <map>

#include "base/error.h"
#include "base/presence.h"
#include "runtime/node/node.h"

namespace duelcast {

// Finds out whether callers still wait for their answers.
class CallerChecks {
 public:
  // Without an error, the caller has shown it after `check` was called.
  using Done = std::function<void(const std::optional<Error>&)>;

  explicit CallerChecks(Node& node) : node_(node) {}

  // It may call `done` before it returns. An empty probe stands for a caller who waits.
  void check(Probe probe, Time deadline, Done done);

 private:
  struct Check {
    Check(CallerChecks& checks, uint64_t number)
        : timer(checks.node_, [&checks, number] { checks.look(number, false); }) {}

    Probe probe;
    Done done;
    Time began;
    Time deadline;
    Timer timer;
  };

  void look(uint64_t number, bool anew);

  Node& node_;
  std::map<uint64_t, Check> checks_;
  uint64_t last_ = 0;
};

}  // namespace duelcast
