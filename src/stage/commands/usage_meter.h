#pragma once

#include "stage/term.h"

namespace duelcast::stage {

// Sums what edges report of their sending, and logs it once a second.
class UsageMeter : public Observer {
 public:
  explicit UsageMeter(Term& term) : term_(term) {}

  void take(const Used& used);
  void on_retire(const Staged& staged) override { watched_.erase(staged.serial()); }

 private:
  void log();

  Term& term_;
  // By serial.
  absl::btree_map<uint64_t, Usage> unlogged_;
  // By serial, and then by recent second: the viewer-ms that fell into it. So one who moves counts once.
  absl::flat_hash_map<uint64_t, absl::btree_map<Time, uint64_t>> watched_;
  Timer timer_{term_.node, [this] { log(); }};
};

}  // namespace duelcast::stage
