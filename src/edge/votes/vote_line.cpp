#include "edge/votes/vote_line.h"

#include <ranges>

#include "contracts/model/deadlines.h"
#include "contracts/placement/homes.h"

namespace duelcast {
namespace {

// At its smallest a window holds 30 votes, so 1,000 edges together keep a battle's lanes busy for 60 ms.
constexpr Window::Limits kWindow{.least_bytes = 512,
                                 .first_bytes = 4 << 10,
                                 .most_bytes = 1 << 20,
                                 .most_messages = 32,
                                 .queue = deadline::kVoteQueue};
// A batch may be with nobody for this long while a leader changes.
constexpr Duration kBetweenWays = 500ms;
constexpr size_t kVotesInTurn = 16;
constexpr size_t kLargestQueuedBatchBytes = 64 << 10;
// A relay is worth its hop only for a small batch, and only where it has many edges to merge.
constexpr size_t kRelayFromEdges = 16;
constexpr size_t kRelayBelowVotes = 200;

// As many votes a second must fit a window to another region, whose answers take longer.
Window window_for(Duration distance) {
  const auto longer = static_cast<size_t>(1 + distance / deadline::kLaneBatch);
  Window::Limits limits = kWindow;
  limits.least_bytes *= longer;
  limits.first_bytes *= longer;
  limits.most_messages *= longer;
  return Window(limits, distance);
}

}  // namespace

VoteLine::VoteLine(Context& context, const tally::Line& line)
    : context_(context),
      line_(line),
      window_(window_for(context.node.hearing().distance(line.pair.lane.cell))) {}

void VoteLine::enqueue(uint64_t serial, Ticket ticket, bool alone) {
  queues_[{serial, alone}].push_back(ticket);
}

void VoteLine::flush() {
  if (const size_t votes = open_.tickets.size(); votes > 0) {
    send(std::exchange(open_, {}));
    if (votes > kVotesInTurn) open_.tickets.reserve(votes + votes / 4);
  }
  send_queued();
}

void VoteLine::send_queued() {
  while (!queues_.empty() && window_.open()) {
    Batch batch;
    const size_t room = std::min(window_.room(), kLargestQueuedBatchBytes);
    while (!queues_.empty() && batch.writer.size() < room) {
      auto turn = queues_.upper_bound(last_turn_);
      if (turn == queues_.end()) turn = queues_.begin();
      last_turn_ = turn->first;
      TicketQueue& queue = turn->second;
      for (size_t left = std::min(kVotesInTurn, queue.size()); left > 0; --left, queue.pop_front()) {
        const Ticket ticket = queue.front();
        batch.add({line_.pair.shard, last_turn_.first}, ticket, context_.held.vote(ticket),
                  context_.held.arrived(ticket));
      }
      if (queue.empty()) queues_.erase(turn);
    }
    send(std::move(batch));
  }
  room_ = window_.room();
}

void VoteLine::send(Batch batch) {
  const Time now = context_.node.now();
  const size_t votes = batch.tickets.size();
  const Fleet& fleet = context_.node.fleet();
  const CellNumber cell = line_.pair.lane.cell;
  // Only hubs have open links to another region's lanes.
  const bool merged = fleet.homes().is_abroad(context_.node.id(), cell) ||
                      (votes < kRelayBelowVotes && fleet.with_role(Role::edge).size() >= kRelayFromEdges);
  const Time oldest = std::ranges::min(batch.runs, {}, &Batch::Run::arrived).arrived;
  const Window::Ticket sent = window_.send(now, batch.writer.size());
  const uint64_t request = context_.sender.send({.lane = line_.pair.lane,
                                                 .batch = batch.writer.take(),
                                                 .slow = now - oldest > deadline::kVoteAnswer,
                                                 .spilled = line_.spilled},
                                                votes, merged ? tally::Start::merged : tally::Start::direct,
                                                std::bind_front(&VoteLine::land, this));
  flights_.emplace(request, Flight{std::move(batch), sent});
}

// Without answers, the sender has found no way for about a minute.
void VoteLine::land(const tally::Answers& given) {
  const std::span<const VoteAnswer> answers = given.answers;
  const Flight flight = std::move(flights_.extract(given.request).mapped());
  const std::vector<Ticket>& tickets = flight.batch.tickets;
  const Time now = context_.node.now();
  const size_t decided = answers.size() - std::ranges::count(answers, Verdict::retry, &VoteAnswer::verdict);
  context_.answered_votes += answers.size();
  context_.waited_ms += answers.size() * static_cast<uint64_t>((now - flight.sent.sent) / 1ms);
  context_.held_ms += answers.size() * given.held_ms;
  decided == 0 ? window_.failed(now, flight.sent) : window_.answered(now, flight.sent, given.held());
  if (decided == tickets.size() && flight.dropped.empty()) {
    context_.held.settle(tickets, answers);
  } else {
    for (size_t place = 0; place < tickets.size(); ++place) {
      const uint64_t serial = flight.batch.serial_at(place);
      const bool undecided = answers.empty() || answers[place].verdict == Verdict::retry;
      if (undecided) context_.returned({line_.pair.shard, serial});
      if (!flight.dropped.empty() && flight.dropped[place]) continue;
      if (!undecided) {
        context_.held.settle({&tickets[place], 1}, answers.subspan(place, 1));
      } else if (hand_back(serial, tickets[place])) {
        pause(serial, tickets[place]);
      }
    }
  }
  if (answers.empty()) hand_back_queued(std::bind_front(&VoteLine::hand_back, this));
  heard_ = answers.empty() ? heard_ : now;
  stalled_ &= answers.empty() && !flights_.empty();
  send_queued();
  context_.held.answer();
}

bool VoteLine::hand_back(uint64_t serial, Ticket ticket) {
  if (context_.kept.contains({line_.pair.shard, serial})) return context_.held.hand_back(ticket);
  context_.held.refuse(ticket);
  return false;
}

void VoteLine::pause(uint64_t serial, Ticket ticket) {
  Paused& paused =
      paused_.try_emplace(serial, Paused{context_.node.now() + deadline::kVoteRetry}).first->second;
  paused.oldest = std::min(paused.oldest, context_.held.arrived(ticket));
  paused.tickets.push_back(ticket);
}

absl::btree_map<uint64_t, std::vector<VoteLine::Ticket>> VoteLine::take_rested() {
  absl::btree_map<uint64_t, std::vector<Ticket>> rested;
  for (auto& [serial, paused] : paused_) {
    if (context_.node.now() >= paused.until) rested[serial] = std::move(paused.tickets);
  }
  for (const uint64_t serial : std::views::keys(rested)) paused_.erase(serial);
  return rested;
}

// A queue stays in the order of arrival.
void VoteLine::requeue(uint64_t serial, std::vector<Ticket> tickets) {
  const auto arrived = [this](Ticket ticket) { return context_.held.arrived(ticket); };
  std::ranges::stable_sort(tickets, {}, arrived);
  TicketQueue& queue = queues_[{serial, true}];
  for (const Ticket ticket : tickets) queue.push_back(ticket);
  const std::span<Ticket> all = queue.tickets();
  std::ranges::inplace_merge(all, all.end() - std::ssize(tickets), {}, arrived);
  send_queued();
}

Duration VoteLine::silence() const {
  return flights_.empty() ? 0s : context_.node.now() - std::max(heard_, flights_.begin()->second.sent.sent);
}

// Another edge can do no better if the votes have reached their cell, or if the whole network may be slow.
void VoteLine::check_for_stall() {
  using enum BatchSender::Reached;
  if (silence() < deadline::kHandBackUnsent - kBetweenWays) return;
  const Time now = context_.node.now();
  BatchSender::Reached reached = context_.node.in_doubt() ? cell : nobody;
  for (const uint64_t request : std::views::keys(flights_))
    reached = std::max(reached, context_.sender.reached(request));
  if (reached >= relay) taken_ = now;
  if (reached == cell) at_cell_ = now;
  const Duration patience = now < at_cell_ + kBetweenWays ? deadline::kLatestHandBack
                            : now < taken_ + kBetweenWays ? deadline::kHandBackRelayed
                                                          : deadline::kHandBackUnsent;
  if (!stalled_ && silence() >= patience) stall();
}

void VoteLine::stall() {
  stalled_ = true;
  flush();
  for (Flight& flight : std::views::values(flights_)) {
    const std::vector<Ticket>& tickets = flight.batch.tickets;
    flight.dropped.resize(tickets.size());
    for (size_t place = 0; place < tickets.size(); ++place)
      flight.dropped[place] = flight.dropped[place] || !context_.held.hand_back(tickets[place]);
    for (const Batch::Run& run : flight.batch.runs) context_.returned({line_.pair.shard, run.serial});
  }
  hand_back_queued([this](uint64_t /*serial*/, Ticket ticket) { return context_.held.hand_back(ticket); });
}

void VoteLine::hand_back_queued(absl::FunctionRef<bool(uint64_t serial, Ticket)> hand_back) {
  for (auto& [turn, queue] : queues_) {
    queue.erase_if([&, serial = turn.first](Ticket ticket) { return !hand_back(serial, ticket); });
    context_.returned({line_.pair.shard, turn.first});
  }
  absl::erase_if(queues_, [](const auto& entry) { return entry.second.empty(); });
}

size_t VoteLine::queued(uint64_t serial) const {
  const auto paused = paused_.find(serial);
  size_t votes = paused != paused_.end() ? paused->second.tickets.size() : 0;
  for (auto at = queues_.lower_bound({serial, false}); at != queues_.end() && at->first.first == serial; ++at)
    votes += at->second.size();
  return votes;
}

size_t VoteLine::queued() const {
  size_t votes = 0;
  for (const auto& queue : std::views::values(queues_)) votes += queue.size();
  return votes;
}

size_t VoteLine::votes() const {
  size_t votes = open_.tickets.size() + queued();
  for (const Flight& flight : std::views::values(flights_)) votes += flight.batch.tickets.size();
  for (const Paused& paused : std::views::values(paused_)) votes += paused.tickets.size();
  return votes;
}

Time VoteLine::oldest(uint64_t serial) const {
  Time oldest = kNever;
  const auto look = [&](const Batch& batch) {
    for (const Batch::Run& run : batch.runs) {
      if (run.serial == serial) oldest = std::min(oldest, run.arrived);
    }
  };
  look(open_);
  if (const auto paused = paused_.find(serial); paused != paused_.end())
    oldest = std::min(oldest, paused->second.oldest);
  for (const Flight& flight : std::views::values(flights_)) look(flight.batch);
  for (auto at = queues_.lower_bound({serial, false}); at != queues_.end() && at->first.first == serial; ++at)
    oldest = std::min(oldest, context_.held.arrived(at->second.front()));
  return oldest;
}

}  // namespace duelcast
