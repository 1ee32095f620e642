#include "tally/briefing.h"

#include "tally/held_answers.h"

namespace duelcast {
namespace {

constexpr Duration kAskEvery = 100ms;

}  // namespace

void Briefing::hold(const LogId& shard, NodeId from, const tally::Votes& votes) {
  if (silent_.contains(shard)) return turn_away(shard, from, votes);
  if (waiting_.empty()) timer_.set_soon();
  waiting_[shard].push_back({from, votes, node_.now()});
}

void Briefing::turn_away(const LogId& shard, NodeId from, const tally::Votes& votes) {
  remind(shard, votes.batch);
  refuse(from, votes);
}

void Briefing::finish(const LogId& shard, const std::vector<uint64_t>& unspilled) {
  // A spill that is first named later is new, so the lane cannot have forgotten it.
  if (briefed_) {
    std::erase_if(briefed_->try_emplace(shard, unspilled).first->second,
                  [&](uint64_t serial) { return std::ranges::count(unspilled, serial) == 0; });
  }
}

std::vector<Briefing::Waiting> Briefing::release(const LogId& shard,
                                                 const std::function<bool(const Waiting&)>& ready) {
  if (doubts(shard)) return {};
  silent_.erase(shard);
  const auto found = waiting_.find(shard);
  if (found == waiting_.end()) return {};
  std::vector<Waiting> released;
  std::deque<Waiting>& batches = found->second;
  for (; !batches.empty() && ready(batches.front()); batches.pop_front())
    released.push_back(std::move(batches.front()));
  if (batches.empty()) waiting_.erase(found);
  return released;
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
  silent_.clear();
  for (const auto& [shard, batches] : std::exchange(waiting_, {})) {
    for (const Waiting& batch : batches) node_.send(batch.from, tally::Answers{batch.votes.request});
  }
}

void Briefing::refuse(NodeId from, const tally::Votes& votes) {
  const size_t count = summarize(votes.batch.view()).votes;
  node_.send(from, tally::Answers{votes.request, std::vector(count, VoteAnswer{Verdict::retry})});
}

void Briefing::look() {
  for (const auto& [shard, batch] : std::exchange(reminders_, {})) ask_(batch);
  const Time overdue = node_.now() + kAskEvery - HeldAnswers::kLongestHold;
  for (auto& [shard, batches] : waiting_) {
    ask_(batches.front().votes.batch);
    if (batches.front().since >= overdue) continue;
    silent_.insert(shard);
    for (const Waiting& batch : std::exchange(batches, {})) refuse(batch.from, batch.votes);
  }
  std::erase_if(waiting_, [](const auto& entry) { return entry.second.empty(); });
  if (!waiting_.empty()) timer_.set_in(kAskEvery);
}

}  // namespace duelcast
