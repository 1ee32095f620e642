#include "edge/votes/held_votes.h"

#include "common/votes/vote_names.h"
#include "contracts/model/deadlines.h"

namespace duelcast {
namespace {

constexpr Duration kIndexAfter = deadline::kVoteAnswer;
static_assert(2 * kIndexAfter < deadline::kVoteRetry);
// No answer has a host and this verdict.
constexpr VoteAnswer kUnsettled{Verdict::retry, 0};

// What the lane would have said to `again`, just after it gave `answer` to `first`.
VoteAnswer repeated(VoteAnswer answer, const Vote& first, const Vote& again) {
  if (!answer.saved()) return answer;
  const auto points = static_cast<uint32_t>(answer.other_points ? answer.points : first.points());
  const bool other = points != again.points();
  return {Verdict::already_counted, answer.host, other, other ? points : 0};
}

}  // namespace

HeldVotes::Ticket HeldVotes::open(std::span<const Stretch> stretches, std::span<const Vote> votes,
                                  Asker asker, Answered answered) {
  if (free_.empty()) {
    free_.push_back(casts_.size());
    casts_.emplace_back();
  }
  const uint32_t number = free_.back();
  free_.pop_back();
  Cast& cast = casts_[number];
  cast.answered = std::move(answered);
  cast.asker = asker;
  cast.arrived = node_.now();
  cast.unsettled = votes.size();
  cast.votes.assign(votes.begin(), votes.end());
  cast.answers.assign(votes.size(), kUnsettled);
  cast.runs.reserve(stretches.size());
  size_t end = 0;
  for (const auto& [ballot, count] : stretches) {
    for (Vote& vote : std::span(cast.votes).subspan(end, count)) vote.id = name_in(*ballot, vote);
    cast.runs.push_back({ballot->poll, end += count});
  }
  votes_ += votes.size();
  bytes_ += bytes_of(votes.size());
  if (votes.size() != 1) bulk_bytes_ += bytes_of(votes.size());
  if (!index_timer_.pending()) index_timer_.set_in(kIndexAfter);
  if (votes.empty()) {
    settled_.push_back(number);
    answer_timer_.set_soon();
  }
  return {number, 0};
}

HeldVotes::Key HeldVotes::key_of(Ticket ticket) const {
  const auto run = std::ranges::upper_bound(casts_[ticket.cast].runs, ticket.place, {}, &Run::end);
  return key_of(ticket, run->poll);
}

HeldVotes::Key HeldVotes::key_of(Ticket ticket, const Poll& poll) const {
  const Vote& held = vote(ticket);
  return {poll, held.id, held.host, held.objection, held.sender};
}

bool HeldVotes::join_indexed(Ticket ticket, const Poll& poll) {
  const auto found = index_.find(key_of(ticket, poll));
  if (found == index_.end()) return false;
  auto& [first, joined] = found->second;
  Cast& cast = casts_[ticket.cast];
  const auto same_asker = [&](Ticket other) {
    return cast.asker != Asker::other && casts_[other.cast].asker == cast.asker;
  };
  const auto earlier = std::ranges::find_if(joined, same_asker);
  if (earlier == joined.end() && !same_asker(first)) {
    joined.push_back(ticket);
    return true;
  }
  casts_[(earlier != joined.end() ? *earlier : first).cast].answered = std::exchange(cast.answered, nullptr);
  put(ticket, {});
  return true;
}

HeldVotes::Indexed* HeldVotes::find(Ticket ticket) {
  if (!casts_[ticket.cast].indexed) return nullptr;
  const auto found = index_.find(key_of(ticket));
  return found != index_.end() && found->second.ticket == ticket ? &found->second : nullptr;
}

void HeldVotes::settle(std::span<const Ticket> tickets, std::span<const VoteAnswer> answers) {
  for (size_t i = 0; i < tickets.size();) {
    const uint32_t number = tickets[i].cast;
    Cast& cast = casts_[number];
    VoteAnswer* const places = cast.answers.data();
    const size_t first = i;
    for (; i < tickets.size() && tickets[i].cast == number; ++i) {
      places[tickets[i].place] = answers[i];
      if (cast.indexed) settle_joined(tickets[i], answers[i]);
    }
    cast.unsettled -= i - first;
    if (cast.unsettled == 0) settled_.push_back(number);
  }
  if (!answer_timer_.pending()) answer_timer_.set_soon();
}

void HeldVotes::settle_joined(Ticket ticket, VoteAnswer answer) {
  const auto found = index_.find(key_of(ticket));
  if (found == index_.end() || found->second.ticket != ticket) return;
  for (const Ticket other : found->second.joined) put(other, repeated(answer, vote(ticket), vote(other)));
  index_.erase(found);
}

void HeldVotes::put(Ticket ticket, VoteAnswer answer) {
  Cast& cast = casts_[ticket.cast];
  cast.answers[ticket.place] = answer;
  if (--cast.unsettled == 0) settled_.push_back(ticket.cast);
  if (!answer_timer_.pending()) answer_timer_.set_soon();
}

bool HeldVotes::hand_back(Ticket ticket) {
  Cast& cast = casts_[ticket.cast];
  if (cast.asker == Asker::other) {
    refuse(ticket);
    return false;
  }
  if (cast.answered) handed_back_.push_back(std::exchange(cast.answered, nullptr));
  if (Indexed* indexed = find(ticket)) {
    for (const Ticket other : std::exchange(indexed->joined, {})) put(other, {Verdict::retry});
  }
  answer_timer_.set_soon();
  return true;
}

bool HeldVotes::keep_unasked(Ticket ticket, const Poll& poll) {
  if (!index_.contains(key_of(ticket, poll))) return hand_back(ticket);
  refuse(ticket);
  return false;
}

void HeldVotes::answer() {
  for (const Answered& answered : std::exchange(handed_back_, {})) answered(std::array{VoteAnswer{}});
  for (const uint32_t number : std::exchange(settled_, {})) {
    const Cast cast = std::exchange(casts_[number], {});
    free_.push_back(number);
    votes_ -= cast.votes.size();
    bytes_ -= bytes_of(cast.votes.size());
    if (cast.votes.size() != 1) bulk_bytes_ -= bytes_of(cast.votes.size());
    if (cast.answered) cast.answered(cast.answers);
  }
}

void HeldVotes::index_old_casts() {
  if (bytes_ == 0) {
    casts_ = {};
    free_ = {};
    index_ = {};
    return;
  }
  index_timer_.set_in(kIndexAfter);
  const Time old = node_.now() - kIndexAfter;
  for (Ticket ticket; ticket.cast < casts_.size(); ++ticket.cast) {
    Cast& cast = casts_[ticket.cast];
    if (cast.unsettled == 0 || cast.arrived > old || std::exchange(cast.indexed, true)) continue;
    for (ticket.place = 0; ticket.place < cast.votes.size(); ++ticket.place) {
      if (cast.answers[ticket.place] == kUnsettled) index_.try_emplace(key_of(ticket), Indexed{ticket});
    }
  }
}

}  // namespace duelcast
