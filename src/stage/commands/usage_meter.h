#pragma once

#include "stage/term.h"

namespace duelcast::stage {

// Logs what edges report of their sending, and tells them when the log has it.
class UsageMeter : public Observer {
 public:
  UsageMeter(Term& term, Outbox<UsageReplies>& replies) : term_(term), replies_(replies) {}

  void take(NodeId from, Used used);
  void on_usage_taken(const UsageTaken& taken) override { roster::send_back(replies_, taken); }
  void on_retire(const Staged& staged) override { watched_.erase(staged.serial()); }

 private:
  // These two are for format 9, whose reports have neither numbers nor indexes.
  void take_unnumbered(const Used& used);
  void log();

  Term& term_;
  Outbox<UsageReplies>& replies_;
  // By serial.
  absl::btree_map<uint64_t, Usage> unlogged_;
  // By serial, and then by recent second: the viewer-ms that fell into it. So one who moves counts once.
  absl::flat_hash_map<uint64_t, absl::btree_map<Time, uint64_t>> watched_;
  Timer timer_{term_.node, [this] { log(); }};
};

}  // namespace duelcast::stage
