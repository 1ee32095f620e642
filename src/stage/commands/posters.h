// Chooses the member of a stage cell that posts to the platform. A member cannot tell its own broken way from
// the platform's outage, and need not: after each failed post the next member has its turn, and keeps it
// until it fails too. No shard moves. See journal/bugs/one-member-holds-up-results.md.
#pragma once

#include <map>

#include "stage/stage.h"

namespace duelcast::stage {

// Asks another member to post the battle.
struct Post {
  static constexpr Format kSince = 11;
  static constexpr uint16_t kType = 280;
  uint64_t request = 0;
  Battle battle;
};
struct Posted {
  static constexpr Format kSince = 11;
  static constexpr uint16_t kType = 281;
  uint64_t request = 0;
  bool delivered = false;
};

class Posters : public Part {
 public:
  using Done = std::function<void(bool delivered)>;

  // `own` posts from this node, and may be empty.
  Posters(Node& node, Notifier own);

  // It posts through the member whose turn it is. Empty if `own` is.
  Notifier notifier();

  void on_peer_reset(NodeId peer) override;

 private:
  struct Asked {
    NodeId member;
    Time deadline;
    Done done;
  };

  void post(const Battle& battle, Done done);
  void fail(const std::function<bool(const Asked&)>& lost);

  Notifier own_;
  // Counted from this member's place in the cell. Finals and news of feeds have an address each.
  size_t finals_turn_ = 0;
  size_t feeds_turn_ = 0;
  // By request, which is also by age. The callers' windows bound it.
  std::map<uint64_t, Asked> asked_;
  // No answer that was meant for an earlier process should match a request.
  uint64_t next_request_ = 0;
  Timer timer_{node_, [this] { fail([this](const Asked& asked) { return asked.deadline <= node_.now(); }); }};
};

}  // namespace duelcast::stage
