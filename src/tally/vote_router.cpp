#include "tally/vote_router.h"

#include "base/hash.h"

namespace duelcast {
namespace {

constexpr Duration kPatience = 1s;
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
      sender_(node, leaders, kPatience),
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
  const uint32_t call = open_call(votes.size(), std::move(answered));
  if (votes.empty() || ballot.lanes.empty() || waiting_ >= kMaxWaitingVotes) {
    shed_ += votes.size();
    refused_.push_back(call);
    return refuse_timer_.set_soon();
  }
  for (uint32_t place = 0; place < votes.size(); ++place) {
    Batch& batch = window_.batch_for(lane_of(ballot, votes[place].id));
    batch.writer.add(ballot.poll, votes[place]);
    batch.tickets.push_back({call, place});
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
  sender_.send(lane, batch.writer.take(), votes, by_relay,
               [this, tickets = std::move(batch.tickets)](auto answers) { settle(tickets, answers); });
}

void VoteRouter::settle(std::span<const Ticket> tickets, std::span<const VoteAnswer> answers) {
  waiting_ -= tickets.size();
  for (size_t i = 0; i < tickets.size(); ++i) {
    Call& call = calls_[tickets[i].call];
    if (!answers.empty()) call.answers[tickets[i].place] = answers[i];
    if (--call.unanswered == 0) finish_call(tickets[i].call);
  }
}

}  // namespace duelcast
