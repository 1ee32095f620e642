#include "edge/votes/vote_router.h"

#include <absl/container/flat_hash_set.h>

#include <ranges>

#include "contracts/model/deadlines.h"

namespace duelcast {
namespace {

constexpr Duration kCheckEvery = 100ms;
// A line keeps what its window has learnt for this long.
constexpr Duration kKeepLine = 10s;
// At each check.
constexpr size_t kShedVotesCast = 5000;
// No viewer has this number.
constexpr VoteRouter::Asker kNobody{UINT64_MAX};

tally::Line line_of(const Ballot& ballot, const LogId& lane) {
  return {{ballot.poll.shard, lane}, ballot.added > 0 ? ballot.poll.serial : 0};
}

}  // namespace

VoteRouter::VoteRouter(Node& node, Leaders& leaders)
    : Part(node),
      sender_(node, leaders),
      context_{node, held_, sender_,
               [this](const Poll& poll) { last_returned_ = returned_[poll] = node_.now(); }},
      window_(
          node, [this] { return longest_window(); },
          [](const tally::Line& /*key*/, VoteLine* line) { line->flush(); }),
      shed_(node.metrics().counter("edge_votes_shed_total", "Votes told to retry by a full queue.")) {
  node.metrics().gauge("edge_waiting_votes", "Votes that wait for a lane.", [this] { return held_.votes(); });
  node.metrics().gauge("edge_queued_votes", "Those that have yet to leave, as their window is full.", [this] {
    size_t votes = 0;
    for (const VoteLine& line : std::views::values(lines_)) votes += line.queued();
    return votes;
  });
}

void VoteRouter::cast(const Ballot& ballot, std::span<const Vote> votes, Answered answered, Asker asker) {
  cast(std::array{Stretch{&ballot, votes.size()}}, votes, std::move(answered), asker);
}

void VoteRouter::cast(std::span<const Stretch> stretches, std::span<const Vote> votes, Answered answered,
                      Asker asker) {
  const Used used = used_for(votes.size());
  // One vote that waits keeps its whole cast in memory. So if a part finds no room or has no lanes, the
  // parts that would probably wait are refused too.
  absl::flat_hash_set<uint64_t> crowded;
  for (const auto& [ballot, count] : stretches) {
    if (count > 0 && (ballot->first_lanes().empty() || !has_room(*ballot, used)))
      crowded.insert(holder_of(*ballot).way);
  }
  size_t taken = 0;
  Ticket next = held_.open(stretches, votes, asker, std::move(answered));
  for (const auto& [ballot, count] : stretches) {
    if (count == 0) continue;
    const bool room = crowded.empty() || (!crowded.contains(holder_of(*ballot).way) && !is_slow(*ballot));
    if (room) taken += count;
    if (room) {
      add(*ballot, votes.subspan(next.place, count), next, votes.size() == 1);
    } else if (asker == Asker::other || !held_.join(next, ballot->poll)) {
      shed(ballot->poll, count, next);
      if (!room && asker != Asker::other && context_.kept.contains(ballot->poll)) {
        for (const Vote& vote : votes.subspan(next.place, count)) shed_votes_.add(*ballot, vote, node_.now());
      }
    }
    next.place += count;
  }
  if (taken > 0) window_.added(taken);
  if (!check_timer_.pending()) check_timer_.set_in(kCheckEvery);
}

VoteRouter::Used VoteRouter::used_for(size_t votes) const {
  return {.all = held_.bytes() + reserved_.used(),
          .bulk = votes == 1 ? 0 : held_.bulk_bytes() + reserved_.used()};
}

// A battle is charged only for votes that wait their turn, so one that is busy and healthy has no limit.
bool VoteRouter::has_room(const Ballot& ballot, Used used) const {
  const auto on_its_way = [&] {
    const auto found = votes_by_way_.find(holder_of(ballot).way);
    return found != votes_by_way_.end() ? found->second : 0;
  };
  const auto fits = [&](size_t room, size_t in_use, size_t vote_bytes) {
    return kWayShare.allows(room, in_use, [&] { return on_its_way() * vote_bytes; }) &&
           kBattleShare.allows(room, in_use, [&] { return queued(ballot) * vote_bytes; });
  };
  return fits(kMostBytes, used.all, HeldVotes::bytes_of(1)) &&
         fits(kMostBulkBytes, used.bulk, HeldVotes::kVoteBytes);
}

size_t VoteRouter::queued(const Ballot& ballot) const {
  size_t votes = 0;
  for (const LogId& lane : ballot.first_lanes()) {
    if (const auto line = lines_.find(line_of(ballot, lane)); line != lines_.end())
      votes += line->second.queued(ballot.poll.serial);
  }
  return votes;
}

bool VoteRouter::is_slow(const Ballot& ballot) const {
  return std::ranges::any_of(ballot.first_lanes(), [&](const LogId& lane) {
    const auto line = lines_.find(line_of(ballot, lane));
    return line != lines_.end() && line->second.silence() > deadline::kVoteAnswer;
  });
}

bool VoteRouter::reserve(size_t votes, const Holder& holder) {
  if (!reserved_.admits(holder)) {
    shed_ += votes;
    return false;
  }
  reserved_.take(holder, HeldVotes::bytes_of(votes));
  return true;
}

// Looks each lane's line up only once.
void VoteRouter::add(const Ballot& ballot, std::span<const Vote> votes, Ticket ticket, bool alone) {
  absl::InlinedVector<VoteLine*, 8> lines(ballot.first_lanes().size());
  const Time now = held_.arrived(ticket);
  const Vote* named = &held_.vote(ticket);
  for (const Vote& vote : votes) {
    const size_t lane = lane_of_vote(vote, ballot.key, lines.size());
    VoteLine*& line = lines[lane];
    if (line == nullptr) line = &line_for(line_of(ballot, ballot.lanes[lane]));
    if (line->stalled() ? held_.keep_unasked(ticket, ballot.poll) : !held_.join(ticket, ballot.poll))
      line->add(ballot.poll.serial, ticket, *named, alone, now);
    ++ticket.place;
    ++named;
  }
}

void VoteRouter::shed(const Poll& poll, size_t votes, Ticket ticket) {
  shed_ += votes;
  context_.returned(poll);
  for (; votes > 0; --votes, ++ticket.place) held_.refuse(ticket);
}

VoteLine& VoteRouter::line_for(const tally::Line& key) {
  VoteLine*& line = window_.batch_for(key);
  if (line == nullptr) line = &lines_.try_emplace(key, context_, key).first->second;
  return *line;
}

VoteRouter::Progress VoteRouter::progress(const Ballot& ballot) const {
  Progress progress = progress_in_lines(ballot);
  progress.oldest = std::min(progress.oldest, shed_votes_.oldest(ballot.poll));
  return progress;
}

VoteRouter::Progress VoteRouter::progress_in_lines(const Ballot& ballot) const {
  Progress progress;
  if (const auto found = returned_.find(ballot.poll); found != returned_.end())
    progress.returned = found->second;
  for (const LogId& lane : ballot.first_lanes()) {
    // Votes from before a spill are still in the shared line.
    for (const uint64_t spilled : {uint64_t{0}, ballot.poll.serial}) {
      const auto found = lines_.find({{ballot.poll.shard, lane}, spilled});
      if (found == lines_.end()) continue;
      const VoteLine& line = found->second;
      progress.stalled |= line.stalled();
      progress.oldest = std::min(progress.oldest, line.oldest(ballot.poll.serial));
    }
  }
  return progress;
}

bool VoteRouter::stalled(const Ballot& ballot) const {
  return returned_.contains(ballot.poll) && progress(ballot).stalled;
}

bool VoteRouter::drained() const {
  return std::ranges::all_of(std::views::values(lines_),
                             [](const VoteLine& line) { return line.stalled() || line.empty(); });
}

// Without a relay, the more edges there are, the more messages the tally gets for each window.
Duration VoteRouter::longest_window() const {
  const bool relayed = std::ranges::any_of(relays_, [this](NodeId relay) { return node_.healthy(relay); });
  const size_t edges = relayed ? 0 : node_.fleet().with_role(Role::edge).size();
  return std::min<Duration>(deadline::kEdgeBatch, 5ms + 50us * static_cast<int64_t>(edges));
}

// A battle that has spilled meanwhile has a line of its own.
void VoteRouter::resume(const tally::Pair& pair, VoteLine& from) {
  for (auto& [serial, tickets] : from.take_rested()) {
    const auto kept = context_.kept.find({pair.shard, serial});
    const tally::Line own{pair, serial};
    const bool spilled = kept != context_.kept.end() && kept->second;
    (spilled ? lines_.try_emplace(own, context_, own).first->second : from)
        .requeue(serial, std::move(tickets));
  }
}

void VoteRouter::cast_shed_votes() {
  shed_votes_.cast_again(
      kShedVotesCast, node_.now(),
      [this](const Ballot& ballot, const Vote& vote) {
        if (!has_room(ballot, used_for(1))) return false;
        cast(
            ballot, {&vote, 1}, [](auto /*answers*/) {}, kNobody);
        return true;
      },
      [this](const Ballot& ballot) { return progress_in_lines(ballot).oldest; });
}

void VoteRouter::check_lines() {
  cast_shed_votes();
  const Time now = node_.now();
  std::erase_if(lines_, [&](const auto& entry) {
    return entry.second.empty() && entry.second.heard() < now - kKeepLine && !window_.has(entry.first);
  });
  votes_by_way_.clear();
  for (auto& [key, line] : lines_) {
    resume(key.pair, line);
    line.check_for_stall();
    votes_by_way_[Holder::way_of(key.pair.shard, key.pair.lane.cell)] += line.votes();
  }
  absl::erase_if(returned_, [&](const auto& entry) { return entry.second < now - deadline::kLatestClose; });
  if (!lines_.empty() || !returned_.empty() || !shed_votes_.empty()) check_timer_.set_in(kCheckEvery);
}

}  // namespace duelcast
