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

std::deque<Briefing::Waiting> Briefing::finish(const LogId& shard, const std::vector<uint64_t>& unspilled) {
  // A spill that is first named later is new, so the lane cannot have forgotten it.
  if (briefed_) {
    std::erase_if(briefed_->try_emplace(shard, unspilled).first->second,
                  [&](uint64_t serial) { return std::ranges::count(unspilled, serial) == 0; });
  }
  auto entry = waiting_.extract(shard);
  return entry ? std::move(entry.mapped()) : std::deque<Waiting>();
}

std::span<const uint64_t> Briefing::unspilled(const LogId& shard) const {
  if (!briefed_) return {};
  const auto found = briefed_->find(shard);
  return found != briefed_->end() ? found->second : std::span<const uint64_t>();
}

void Briefing::remind(const LogId& shard, const Bytes& batch) {
  reminders_[shard] = batch;
  timer_.set_by(node_.now() + kAskEvery);
}

void Briefing::give_up() {
  reminders_.clear();
  for (const auto& [shard, batches] : std::exchange(waiting_, {})) {
    for (const Waiting& batch : batches) node_.send(batch.from, tally::Answers{batch.votes.request});
  }
}

void Briefing::look() {
  for (const auto& [shard, batch] : std::exchange(reminders_, {})) ask_(batch);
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
