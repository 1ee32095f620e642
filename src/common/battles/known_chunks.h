// A stream's chunks are in many cuts, and travel from a stage member to a mixer only once. Both ends remember
// those of the last few cuts between them, and the member leaves out the bytes of those that it remembers.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "contracts/model/cut.h"

namespace duelcast::stage {

// A member's end, for one subscription.
class SentChunks {
 public:
  void leave_out_known(Cut& cut);

 private:
  uint64_t cuts_ = 0;
  // By number, the last cut that has named it.
  absl::flat_hash_map<uint64_t, uint64_t> named_;
};

// A mixer's end, for one battle.
class ReceivedChunks {
 public:
  // It must get every cut that comes. False if it lacks a chunk, which a new subscription then brings.
  bool complete(Cut& cut);

 private:
  struct Known {
    Bytes chunk;
    uint64_t named = 0;
  };

  uint64_t cuts_ = 0;
  absl::flat_hash_map<uint64_t, Known> known_;
};

}  // namespace duelcast::stage
