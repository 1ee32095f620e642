#include "tally/held_answers.h"

#include "tally/vote_batch.h"

namespace duelcast {

HeldAnswers::HeldAnswers(Node& node)
    : node_(node),
      release_timer_(node, [this] { release(); }),
      withheld_(
          node.metrics().counter("tally_votes_unconfirmed_total",
                                 "Saved votes told to retry, as no stage had committed their counts.")) {}

void HeldAnswers::hold(LogIndex index, NodeId to, Bytes batch, tally::Answers answers) {
  held_.push_back({index, node_.now(), to, std::move(batch), std::move(answers)});
}

// A new leader reports every shard, even one that is long gone. Nothing waits for that one.
void HeldAnswers::await(const LogId& shard, LogIndex index, bool watched) {
  const Time since = node_.now() - (reported_ == 0 && !watched ? kLongestHold : 0s);
  debts_.try_emplace(shard, Debt{reported_, index, since}).first->second.awaited = index;
}

void HeldAnswers::reported(LogIndex index) {
  reported_ = index;
  release();
}

void HeldAnswers::confirm(const LogId& shard, LogIndex index) {
  const auto found = debts_.find(shard);
  if (found == debts_.end() || index <= found->second.confirmed) return;
  found->second.confirmed = index;
  found->second.since = node_.now();
  if (index >= found->second.awaited) debts_.erase(found);
  release_timer_.set_soon();
}

void HeldAnswers::give_up() {
  for (const Held& held : std::exchange(held_, {})) node_.send(held.to, tally::Answers{held.answers.request});
  debts_.clear();
  reported_ = 0;
}

// "Already counted" can rest on any earlier entry, so every debt from before a batch holds it.
void HeldAnswers::release() {
  for (; !held_.empty() && held_.front().index <= reported_; held_.pop_front()) {
    Held& held = held_.front();
    std::optional<Time> deadline;
    for (const auto& [shard, debt] : debts_) {
      if (debt.confirmed >= held.index) continue;
      deadline = std::max(deadline, std::optional(std::min(debt.since, held.since) + kLongestHold));
    }
    if (deadline > node_.now()) return release_timer_.set(*deadline);
    if (deadline) withhold_unconfirmed(held);
    node_.send(held.to, held.answers);
  }
  release_timer_.cancel();
}

void HeldAnswers::withhold_unconfirmed(Held& held) {
  BatchReader reader(held.batch.view());
  Poll poll;
  Vote vote;
  for (VoteAnswer& answer : held.answers.answers) {
    reader.read(poll, vote);
    const auto debt = debts_.find(poll.shard);
    if (!answer.saved() || debt == debts_.end() || debt->second.confirmed >= held.index) continue;
    answer = {Verdict::retry};
    ++withheld_;
  }
}

}  // namespace duelcast
