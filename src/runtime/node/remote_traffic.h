#pragma once

#include <string_view>
#include <vector>

#include "runtime/node/metrics.h"

namespace duelcast {

// Counts what a node sends to other machines, by what it is for.
class RemoteTraffic {
 public:
  explicit RemoteTraffic(Metrics& metrics);

  // A write counts for the message that begins it.
  void count_message(std::string_view message, bool begins_write);
  void count_signal(bool begins_write);

 private:
  struct Counts {
    uint64_t* bytes;
    uint64_t* writes;
  };

  void count(size_t kind, size_t bytes, bool begins_write);

  std::vector<Counts> by_kind_;
};

}  // namespace duelcast
