#include "common/votes/batch_merger.h"

#include "contracts/model/deadlines.h"

namespace duelcast {
namespace {

// Batches mix battles, so only ways are told apart.
Holder line_holder(const tally::Line& line) { return {Holder::way_of(line.pair.shard, line.pair.lane.cell)}; }

}  // namespace

BatchMerger::BatchMerger(Node& node, Leaders& leaders)
    : node_(node),
      sender_(node, leaders),
      window_(
          node, [] { return deadline::kMergeBatch; },
          [this](const tally::Line& line, Batch& batch) { send(line, batch); }) {
  node.metrics().gauge(std::string(name_of(node.self().role)) + "_waiting_votes",
                       "Votes that wait for a lane.", [this] { return waiting(); });
}

void BatchMerger::add(const tally::Line& line, std::string_view batch, size_t votes, tally::Start start,
                      bool slow, Done done) {
  if (!room_.admits(line_holder(line))) return done(std::vector<VoteAnswer>(votes), 0s);
  Batch& merged = window_.batch_for(line);
  merged.bytes.append(batch);
  merged.votes += votes;
  merged.shares.push_back({votes, std::move(done)});
  if (start == tally::Start::direct) merged.start = start;
  merged.slow |= slow;
  room_.take(line_holder(line), votes);
  window_.added(votes);
}

bool BatchMerger::is_slow(const tally::Line& line, Duration span) const {
  const auto oldest = under_way_.lower_bound({line, Time::min()});
  return oldest != under_way_.end() && oldest->first.first == line &&
         node_.now() >= oldest->first.second + span + node_.hearing().distance(line.pair.lane.cell);
}

std::vector<Poll> BatchMerger::without_way(Duration span) const {
  std::vector<Poll> polls;
  for (const auto& [sent, request] : under_way_) {
    const Poll poll{sent.first.pair.shard, sent.first.spilled};
    if (poll.serial != 0 && node_.now() >= sent.second + span && (polls.empty() || polls.back() != poll) &&
        sender_.reached(request) == BatchSender::Reached::nobody)
      polls.push_back(poll);
  }
  return polls;
}

void BatchMerger::send(const tally::Line& line, Batch& batch) {
  const auto place = under_way_.emplace(std::pair(line, node_.now()), 0);
  place->second = sender_.send({.lane = line.pair.lane,
                                .batch = Bytes(std::move(batch.bytes)),
                                .slow = batch.slow,
                                .spilled = line.spilled,
                                .round = line.round},
                               batch.votes, batch.start,
                               [this, place, holder = line_holder(line),
                                shares = std::move(batch.shares)](const tally::Answers& given) {
                                 std::span<const VoteAnswer> answers = given.answers;
                                 under_way_.erase(place);
                                 for (const Share& share : shares) {
                                   const auto own = answers.first(std::min(share.votes, answers.size()));
                                   answers = answers.subspan(own.size());
                                   room_.give_back(holder, share.votes);
                                   share.done(own, given.held());
                                 }
                               });
}

}  // namespace duelcast
