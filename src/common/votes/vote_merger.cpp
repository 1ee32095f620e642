#include "common/votes/vote_merger.h"

#include "contracts/messages/vote_batch.h"

namespace duelcast {

VoteMerger::VoteMerger(Node& node, Leaders& leaders) : Part(node), merger_(node, leaders) {
  node.on<tally::Votes>([this](NodeId from, const tally::Votes& votes) { take(from, votes); });
}

void VoteMerger::take(NodeId from, const tally::Votes& votes) {
  const auto [shard, count] = summarize(votes.batch.view());
  const auto reply = [this, from, request = votes.request](std::span<const VoteAnswer> answers,
                                                           Duration held) {
    node_.send(from, tally::Answers::of(request, {answers.begin(), answers.end()}, held));
  };
  const tally::Line line{{shard, votes.lane}, votes.spilled, votes.round};
  // A copy looks for a better way. If the leader's own link is full, each would only fill it further.
  if (votes.copy && merger_.is_slow(line)) return reply({}, 0s);
  const Member* sender = node_.fleet().find(from);
  const bool from_edge = sender != nullptr && sender->role == Role::edge;
  merger_.add(line, votes.batch.view(), count, from_edge ? tally::Start::merged : tally::Start::direct,
              votes.slow, reply);
}

}  // namespace duelcast
