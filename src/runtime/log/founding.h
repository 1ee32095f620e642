#pragma once

#include <set>

#include "runtime/log/context.h"

namespace duelcast::raft {

// Gives a cell its epoch, on request, once all members have answered that they have none. Only the first
// member draws it, so two requests cannot make two epochs. The others learn it from that member's pulses.
class Founding {
 public:
  explicit Founding(Context& context);

  void found(Reply<Epoch> reply);
  // This node has saved the epoch.
  void on_founded();

 private:
  void ask_all();
  void on_question(NodeId from, const AskEmpty& question);
  void draw_if_all_are_empty();
  void give_up();
  void reply_to_all(const Result<Epoch>& result);

  Context& context_;
  Node& node_;
  const bool first_member_;
  uint64_t round_ = 0;
  std::set<NodeId> empty_;
  std::vector<Reply<Epoch>> replies_;
  // Pending while a round is open.
  Timer deadline_{node_, [this] { give_up(); }};
};

}  // namespace duelcast::raft
