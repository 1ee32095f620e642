#include "edge/vote_router.h"

#include "base/hash.h"

namespace duelcast {
namespace {

// A relay is worth its hop only for a small batch, and only where it has many edges to merge.
constexpr size_t kRelayFromEdges = 16;
constexpr size_t kRelayBelowVotes = 200;

// Every release must pick the same lane, or a retry could count twice.
size_t lane_of(const Ballot& ballot, const VoteId& id) {
  const uint64_t hash = hash64({reinterpret_cast<const char*>(&id), sizeof id}, ballot.key);
  return (hash >> 32U) * ballot.lanes.size() >> 32U;
}

VoteAnswer answer_at(std::span<const VoteAnswer> answers, size_t place) {
  return answers.empty() ? VoteAnswer{Verdict::retry} : answers[place];
}

}  // namespace

VoteRouter::VoteRouter(Node& node, Leaders& leaders)
    : Part(node),
      sender_(node, leaders),
      bulk_window_(
          node, [this] { return longest_window(); },
          [this](const tally::Pair& pair, BulkBatch& batch) { send(pair, batch); }),
      lone_window_(
          node, [this] { return longest_window(); },
          [this](const tally::Pair& pair, LoneBatch& batch) { send(pair.lane, batch); }),
      refuse_timer_(node,
                    [this] {
                      for (const uint32_t call : std::exchange(refused_, {})) finish_call(call);
                    }),
      shed_(node.metrics().counter("edge_votes_shed_total", "Votes told to retry by a full queue.")) {
  node.metrics().gauge("edge_waiting_votes", "Votes that wait for a lane.", [this] { return waiting_; });
  node.on<tally::CastBlanks>([this](NodeId /*from*/, const tally::CastBlanks& call) {
    for (const LogId& lane : call.lanes) cast_alone({call.shard, kBlankSerial}, lane, {call.id}, [](auto) {});
  });
}

void VoteRouter::cast(const Ballot& ballot, std::span<const Vote> votes, Answered answered) {
  if (votes.size() != 1) return cast(std::array{Stretch{&ballot, votes.size()}}, votes, std::move(answered));
  if (ballot.lanes.empty()) return refuse(1, std::move(answered));
  cast_alone(ballot.poll, ballot.lanes[lane_of(ballot, votes[0].id)], votes[0], std::move(answered));
}

void VoteRouter::cast_alone(const Poll& poll, const LogId& lane, const Vote& vote, Answered answered) {
  if (waiting_ >= kMaxWaitingVotes) return refuse(1, std::move(answered));
  LoneBatch& batch = lone_window_.batch_for({poll.shard, lane});
  batch.writer.add(poll, vote);
  batch.answered.push_back(std::move(answered));
  ++waiting_;
  lone_window_.added(1);
}

void VoteRouter::cast(std::span<const Stretch> runs, std::span<const Vote> votes, Answered answered) {
  if (votes.empty() || !has_room(runs) ||
      std::ranges::any_of(runs, [](const Stretch& run) { return run.ballot->lanes.empty(); })) {
    return refuse(votes.size(), std::move(answered));
  }
  Ticket next{open_call(votes.size(), std::move(answered)), 0};
  for (const Stretch& run : runs) {
    add_run(*run.ballot, votes.subspan(next.place, run.votes), next);
    next.place += run.votes;
  }
  waiting_ += votes.size();
  bulk_window_.added(votes.size());
}

bool VoteRouter::has_room(std::span<const Stretch> runs) const {
  if (waiting_ < kMaxWaitingBulkVotes) return true;
  return waiting_ < (kMaxWaitingBulkVotes + kMaxWaitingVotes) / 2 &&
         std::ranges::all_of(runs, [this](const Stretch& run) {
           const auto found = under_way_.find(run.ballot->poll.shard);
           return found == under_way_.end() || found->second < kShardReserve;
         });
}

// Looks each lane's batch up only once.
void VoteRouter::add_run(const Ballot& ballot, std::span<const Vote> votes, Ticket first) {
  absl::InlinedVector<BulkBatch*, 8> batches(ballot.lanes.size());
  for (const Vote& vote : votes) {
    const size_t lane = lane_of(ballot, vote.id);
    BulkBatch*& batch = batches[lane];
    if (batch == nullptr) batch = &bulk_window_.batch_for({ballot.poll.shard, ballot.lanes[lane]});
    batch->writer.add(ballot.poll, vote);
    batch->tickets.push_back({first.call, first.place++});
  }
}

void VoteRouter::refuse(size_t votes, Answered answered) {
  shed_ += votes;
  refused_.push_back(open_call(votes, std::move(answered)));
  refuse_timer_.set_soon();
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

// Without a relay, the more edges there are, the more messages the tally gets for each window.
Duration VoteRouter::longest_window() const {
  const bool relayed = std::ranges::any_of(relays_, [this](NodeId relay) { return node_.healthy(relay); });
  const size_t edges = relayed ? 0 : node_.fleet().with_role(Role::edge).size();
  return std::min<Duration>(25ms, 5ms + 50us * static_cast<int64_t>(edges));
}

tally::Start VoteRouter::start_for(size_t votes) const {
  const size_t edges = node_.fleet().with_role(Role::edge).size();
  return votes < kRelayBelowVotes && edges >= kRelayFromEdges ? tally::Start::merged : tally::Start::direct;
}

void VoteRouter::send(const tally::Pair& pair, BulkBatch& batch) {
  const size_t votes = batch.tickets.size();
  under_way_[pair.shard] += votes;
  sender_.send(pair.lane, batch.writer.take(), votes, start_for(votes), true,
               [this, shard = pair.shard, tickets = std::move(batch.tickets)](auto answers) {
                 under_way_[shard] -= tickets.size();
                 settle(tickets, answers);
               });
}

void VoteRouter::send(const LogId& lane, LoneBatch& batch) {
  const size_t votes = batch.answered.size();
  sender_.send(lane, batch.writer.take(), votes, start_for(votes), false,
               [this, answered = std::move(batch.answered)](auto answers) {
                 waiting_ -= answered.size();
                 for (size_t i = 0; i < answered.size(); ++i) answered[i](std::array{answer_at(answers, i)});
               });
}

void VoteRouter::settle(std::span<const Ticket> tickets, std::span<const VoteAnswer> answers) {
  waiting_ -= tickets.size();
  for (size_t i = 0; i < tickets.size();) {
    const uint32_t number = tickets[i].call;
    Call& call = calls_[number];
    const size_t first = i;
    VoteAnswer* const places = call.answers.data();
    for (; i < tickets.size() && tickets[i].call == number; ++i)
      places[tickets[i].place] = answer_at(answers, i);
    call.unanswered -= i - first;
    if (call.unanswered == 0) finish_call(number);
  }
}

}  // namespace duelcast
