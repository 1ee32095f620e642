#pragma once

#include <deque>

#include "contracts/model/gift.h"

namespace duelcast::stage {

// Makes a ledger's pages of several sorted runs of gifts, and holds only a stretch of each.
class GiftMerger {
 public:
  GiftMerger(size_t runs, size_t gifts_in_page) : runs_(runs), gifts_in_page_(gifts_in_page) {}

  // Where a run must go on before more can be merged. Empty if it need not.
  std::optional<VoteId> wanted(size_t run) const {
    return runs_[run].gifts.empty() ? runs_[run].next : std::nullopt;
  }
  void add(size_t run, const GiftPage& stretch);
  // The pages that have become whole. The last has no `next`, and no call may follow it.
  std::vector<GiftPage> take_pages();
  // Whether the gifts so far are exactly those points, host by host, as far as theirs are known.
  bool adds_up_to(const std::vector<Points>& final) const;

 private:
  struct Run {
    std::deque<Gift> gifts;
    std::optional<VoteId> next = VoteId{};
  };

  std::vector<Run> runs_;
  size_t gifts_in_page_;
  GiftPage open_;
  std::array<uint64_t, kMaxHosts> sums_{};
  std::array<bool, kMaxHosts> unknown_{};
};

}  // namespace duelcast::stage
