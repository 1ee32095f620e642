#include "tally/vote_router.h"

#include "base/hash.h"

namespace duelcast {
namespace {

constexpr Duration kRouterPatience = 1s;
// A relay is worth its hop only for a small batch, and only where it has many edges to merge.
constexpr size_t kRelayFromEdges = 16;
constexpr size_t kRelayBelowVotes = 200;

size_t edges_in(const Node& node) { return node.fleet().with_role(Role::edge).size(); }

// The more edges there are, the more messages the tally gets for each window.
Duration longest_window(const Node& node) {
  return std::min<Duration>(25ms, 5ms + 50us * static_cast<int64_t>(edges_in(node)));
}

// Every release must pick the same lane, or a retry could count twice.
const LogId& lane_of(const Ballot& ballot, const VoteId& id) {
  const uint64_t hash = hash64({reinterpret_cast<const char*>(&id), sizeof id}, ballot.key);
  return ballot.lanes[(hash >> 32U) * ballot.lanes.size() >> 32U];
}

}  // namespace

VoteRouter::VoteRouter(Node& node, Leaders& leaders)
    : Part(node),
      sender_(node, leaders, kRouterPatience),
      window_(
          node, [&node] { return longest_window(node); },
          [this](const LogId& lane, Batch& batch) { send(lane, batch); }),
      refuse_timer_(node,
                    [this] {
                      for (const uint32_t call : std::exchange(refused_, {})) finish_call(call);
                    }),
      shed_(node.metrics().counter("edge_votes_shed_total", "Votes told to retry by a full queue.")) {
  node.metrics().gauge("edge_waiting_votes", "Votes that wait for a lane.", [this] { return waiting_; });
}

void VoteRouter::cast(const Ballot& ballot, std::span<const Vote> votes, Answered answered) {
  if (votes.empty() || ballot.lanes.empty() || waiting_ >= kMaxWaitingVotes) {
    shed_ += votes.size();
    refused_.push_back(open_call(votes.size(), std::move(answered)));
    return refuse_timer_.set_soon();
  }
  const auto add = [&](const Vote& vote, Ticket ticket) -> Batch& {
    Batch& batch = window_.batch_for(lane_of(ballot, vote.id));
    batch.writer.add(ballot.poll, vote);
    batch.tickets.push_back(ticket);
    return batch;
  };
  if (votes.size() == 1) {
    add(votes[0], {kAlone, 0}).alone.push_back(std::move(answered));
  } else {
    const uint32_t call = open_call(votes.size(), std::move(answered));
    for (uint32_t place = 0; place < votes.size(); ++place) add(votes[place], {call, place});
  }
  waiting_ += votes.size();
  window_.added(votes.size());
}

uint32_t VoteRouter::open_call(size_t votes, Answered answered) {
  if (free_calls_.empty()) {
    free_calls_.push_back(calls_.size());
    calls_.emplace_back();
  }
  const uint32_t number = free_calls_.back();
  free_calls_.pop_back();
  Call& call = calls_[number];
  call.answered = std::move(answered);
  call.answers.resize(votes);
  call.unanswered = votes;
  return number;
}

void VoteRouter::finish_call(uint32_t number) {
  const Call call = std::move(calls_[number]);
  calls_[number].answers.clear();
  free_calls_.push_back(number);
  call.answered(call.answers);
}

void VoteRouter::send(const LogId& lane, Batch& batch) {
  const size_t votes = batch.tickets.size();
  const bool by_relay = votes < kRelayBelowVotes && edges_in(node_) >= kRelayFromEdges;
  Bytes bytes = batch.writer.take();
  sender_.send(lane, std::move(bytes), votes, by_relay,
               [this, sent = std::move(batch)](auto answers) { settle(sent, answers); });
}

void VoteRouter::settle(const Batch& batch, std::span<const VoteAnswer> answers) {
  waiting_ -= batch.tickets.size();
  auto alone = batch.alone.begin();
  for (size_t i = 0; i < batch.tickets.size(); ++i) {
    const auto [call, place] = batch.tickets[i];
    const VoteAnswer answer = answers.empty() ? VoteAnswer{Verdict::retry} : answers[i];
    if (call == kAlone) {
      (*alone++)({&answer, 1});
    } else {
      calls_[call].answers[place] = answer;
      if (--calls_[call].unanswered == 0) finish_call(call);
    }
  }
}

}  // namespace duelcast
