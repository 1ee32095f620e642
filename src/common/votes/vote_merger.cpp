#include "common/votes/vote_merger.h"

#include "contracts/messages/vote_batch.h"
#include "contracts/model/deadlines.h"

namespace duelcast {

VoteMerger::VoteMerger(Node& node, Leaders& leaders)
    : Part(node),
      sender_(node, leaders),
      window_(
          node, [] { return deadline::kMergeBatch; },
          [this](const tally::Pair& pair, Batch& batch) { send(pair, batch); }) {
  node.on<tally::Votes>([this](NodeId from, const tally::Votes& votes) { take(from, votes); });
  node.metrics().gauge(std::string(name_of(node.self().role)) + "_waiting_votes",
                       "Votes that wait for a lane.", [this] { return waiting_; });
}

void VoteMerger::take(NodeId from, const tally::Votes& votes) {
  const auto [shard, count] = summarize(votes.batch.view());
  if (waiting_ >= kMaxWaitingVotes) {
    return node_.send(from, tally::Answers{votes.request, std::vector<VoteAnswer>(count)});
  }
  if (votes.copy && is_slow({shard, votes.lane})) return node_.send(from, tally::Answers{votes.request});
  Batch& batch = window_.batch_for({shard, votes.lane});
  batch.bytes.append(votes.batch.view());
  batch.votes += count;
  batch.shares.push_back({from, votes.request, count});
  const Member* sender = node_.fleet().find(from);
  if (sender == nullptr || sender->role != Role::edge) batch.start = tally::Start::direct;
  batch.slow |= votes.slow;
  waiting_ += count;
  window_.added(count);
}

// A copy looks for a better way. If the leader's own link is full, each would only fill it further.
bool VoteMerger::is_slow(const tally::Pair& pair) const {
  const auto oldest = under_way_.lower_bound({pair, Time::min()});
  return oldest != under_way_.end() && oldest->first == pair &&
         node_.now() >= oldest->second + World::kLinkSilence;
}

void VoteMerger::send(const tally::Pair& pair, Batch& batch) {
  const auto place = under_way_.emplace(pair, node_.now());
  sender_.send({.lane = pair.lane, .batch = Bytes(std::move(batch.bytes)), .slow = batch.slow}, batch.votes,
               batch.start,
               [this, place, shares = std::move(batch.shares)](uint64_t /*request*/, auto answers) {
                 under_way_.erase(place);
                 settle(shares, answers);
               });
}

// Without answers, the batches go back to their senders.
void VoteMerger::settle(std::span<const Share> shares, std::span<const VoteAnswer> answers) {
  for (const Share& share : shares) {
    const auto own = answers.first(std::min(share.votes, answers.size()));
    node_.send(share.sender, tally::Answers{share.request, {own.begin(), own.end()}});
    answers = answers.subspan(own.size());
    waiting_ -= share.votes;
  }
}

}  // namespace duelcast
