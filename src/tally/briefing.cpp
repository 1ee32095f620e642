#include "tally/briefing.h"

#include "tally/held_answers.h"

namespace duelcast {
namespace {

constexpr Duration kAskEvery = 100ms;

}  // namespace

void Briefing::hold(const LogId& shard, NodeId from, const tally::Votes& votes) {
  if (waiting_.empty()) timer_.set_soon();
  waiting_[shard].push_back({from, votes, node_.now()});
}

std::deque<Briefing::Waiting> Briefing::finish(const LogId& shard) {
  if (briefed_) briefed_->insert(shard);
  auto entry = waiting_.extract(shard);
  return entry ? std::move(entry.mapped()) : std::deque<Waiting>();
}

void Briefing::give_up() {
  for (const auto& [shard, batches] : std::exchange(waiting_, {})) {
    for (const Waiting& batch : batches) node_.send(batch.from, tally::Answers{batch.votes.request});
  }
}

void Briefing::look() {
  const Time overdue = node_.now() + kAskEvery - HeldAnswers::kLongestHold;
  for (auto& [shard, batches] : waiting_) {
    ask_(batches.front().votes.batch);
    for (; !batches.empty() && batches.front().since < overdue; batches.pop_front()) {
      const auto& [from, votes, since] = batches.front();
      node_.send(from, tally::Answers{votes.request, std::vector(summarize(votes.batch.view()).votes,
                                                                 VoteAnswer{Verdict::retry})});
    }
  }
  std::erase_if(waiting_, [](const auto& entry) { return entry.second.empty(); });
  if (!waiting_.empty()) timer_.set_in(kAskEvery);
}

}  // namespace duelcast
