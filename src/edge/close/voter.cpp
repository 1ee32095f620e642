#include "edge/close/voter.h"

#include "base/prefetch.h"

namespace duelcast {

using Parting = Attendee::Parting;

void Voter::part(const auto& parting_of) {
  const auto parts = [&](const std::shared_ptr<Attendee>& attendee) {
    const std::optional<Parting> parting = parting_of(*attendee);
    if (!parting) return false;
    attendee->parting = *parting;
    attendee->parted_at = owed_->point();
    if (Crowd* crowd = voters_.find(attendee->battle)) crowd->part(*attendee);
    attendee->line = nullptr;
    between_visits_ = true;
    return true;
  };
  attendees_.erase(std::ranges::remove_if(attendees_, parts).begin(), attendees_.end());
}

// A visit says Leave only on its first connection, so a second learns of its end by the next visit.
void Voter::show_visit(protocol::Visit visit, std::string pass) {
  if (visit == 0) return;
  if (visit >> 56U != 0) throw Refusal(Code::malformed, "a visit must be below 2^56");
  if (const protocol::Visit last = std::exchange(visit_, visit); last != 0 && last != visit) {
    part([](const Attendee& /*attendee*/) { return Parting::dropped; });
    pass_.clear();
  }
  if (!pass.empty()) pass_ = std::move(pass);
  has_shown_visit_ = true;
}

const std::shared_ptr<OwedVotes>& Voter::owed() {
  if (!owed_) owed_ = std::make_shared<OwedVotes>();
  return owed_;
}

const std::shared_ptr<Attendee>& Voter::attendee_in(const BattleId& id) {
  for (const std::shared_ptr<Attendee>& attendee : attendees_) {
    if (attendee->battle == id) return attendee;
  }
  // An attendee that has not entered is of use only while a vote waits with it.
  const auto over = [this](const std::shared_ptr<Attendee>& attendee) {
    return attendee->name ? voters_.find(attendee->battle) == nullptr : attendee.use_count() == 1;
  };
  attendees_.erase(std::ranges::remove_if(attendees_, over).begin(), attendees_.end());
  return attendees_.emplace_back(
      std::make_shared<Attendee>(Attendee{.battle = id, .line = &line_, .owed = owed()}));
}

void Voter::arrive(const BattleId& id, const Grant& grant, const Arrival& arrival) {
  if (grant.only_watches) return;
  between_visits_ = false;
  const std::shared_ptr<Attendee>& attendee = attendee_in(id);
  if (attendee->name && attendee->way >= std::min(arrival.way, Attendee::Way::resume)) return;
  attendee->visit = visit_;
  attendee->way = arrival.way;
  attendee->pictured = arrival.pictured;
  attendee->travelled = arrival.travelled;
  attendee->passless = passless_;
  attendee->traceable = grant.battle || arrival.watches;
  // The first connection goes on under the number that it has.
  if (arrival.way != Attendee::Way::second) attendee->pass = pass_;
  voters_.enter(attendee, grant);
}

Voting::Enrol Voter::arrive_to_vote(const BattleId& id, const Grant& grant, const Arrival& arrival,
                                    bool doubled) {
  voted_ = true;
  between_visits_ = false;
  const std::shared_ptr<Attendee>& attendee = attendee_in(id);
  if (!attendee->name || attendee->way == Attendee::Way::idle) arrive(id, grant, arrival);
  if (Crowd* crowd = doubled ? voters_.find(id) : nullptr) crowd->single_out(*attendee);
  if (attendee->name) return {};
  return [&voters = voters_, attendee, grant] {
    if (!attendee->name) voters.enter(attendee, grant);
  };
}

void Voter::take_token(const Grant& grant) {
  for (const std::shared_ptr<Attendee>& attendee : attendees_) voters_.take_token(attendee, grant);
}

void Voter::hear(Time ping, Crowd::Votes votes) {
  if (votes == Crowd::Votes::all_answered && owed_) owed_->forget();
  for (const std::shared_ptr<Attendee>& attendee : attendees_) {
    if (Crowd* crowd = voters_.find(attendee->battle)) crowd->hear(*attendee, ping, votes);
  }
}

// A client without a visit cannot say whether it has given up a vote.
void Voter::leave(protocol::Leave::Votes votes) {
  using enum protocol::Leave::Votes;
  const bool heard = has_shown_visit_ && votes < given_up;
  if (owed_ && votes == answered) owed_->forget();
  if (owed_ && !heard) owed_->give_up();
  const auto has_entered = [](const std::shared_ptr<Attendee>& attendee) {
    return attendee->name.has_value();
  };
  if (votes == answered && !pass_.empty() && std::ranges::none_of(attendees_, has_entered))
    unended_ = std::make_unique<decltype(unended_)::element_type>(visit_, pass_);
  part([&](const Attendee& /*attendee*/) { return heard ? Parting::left : Parting::closed; });
  visit_ = 0;
  pass_.clear();
}

void Voter::end_last_visit(const BattleId& id, const Grant& grant) {
  const auto last = std::exchange(unended_, nullptr);
  if (last == nullptr || !voters_.takes_pass(id, last->first, last->second)) return;
  voters_.enter(std::make_shared<Attendee>(Attendee{.battle = id,
                                                    .visit = last->first,
                                                    .owed = std::make_shared<OwedVotes>(),
                                                    .parting = Parting::left,
                                                    .pass = last->second}),
                grant);
}

void Voter::leave_if_banned(const Grant& grant) {
  part([&](const Attendee& attendee) {
    return voters_.bans(attendee.battle, grant) ? std::optional(Parting::banned) : std::nullopt;
  });
}

void Voter::leave_banned(const BattleId& id) {
  part([&](const Attendee& attendee) {
    return attendee.battle == id ? std::optional(Parting::banned) : std::nullopt;
  });
}

void Voter::send_on(std::span<const std::string> named) {
  for (const std::shared_ptr<Attendee>& attendee : attendees_) {
    if (Crowd* crowd = voters_.find(attendee->battle)) crowd->send_on(*attendee, named);
  }
}

void Voter::hang_up(Parting how, bool watched) {
  if (owed_) owed_->hang_up();
  part([&](const Attendee& attendee) {
    using enum Attendee::Way;
    if (attendee.way == join && !watched && !voted_) return Parting::unserved;
    // A client also closes a connection that it has only tried.
    const bool tried = attendee.way == second || (attendee.way == resume && !watched);
    return attendee.signed_out() ? Parting::closed : tried ? Parting::dropped : how;
  });
}

Duration Voter::time_for_last_word() const {
  Duration longest{};
  for (const std::shared_ptr<Attendee>& attendee : attendees_) {
    if (const Crowd* crowd = voters_.find(attendee->battle))
      longest = std::max(longest, crowd->time_for_last_words());
  }
  return longest;
}

const Attendee* Voter::newcomer_in(const BattleId& id) const {
  const Attendee* attendee = unsaved_in(id);
  return attendee != nullptr && !attendee->moved() ? attendee : nullptr;
}

const Attendee* Voter::unsaved_in(const BattleId& id) const {
  for (const std::shared_ptr<Attendee>& attendee : attendees_) {
    if (attendee->battle == id && attendee->name && !attendee->enrolled) return attendee.get();
  }
  return nullptr;
}

void Voter::prefetch() const {
  if (owed_) duelcast::prefetch(*owed_);
  if (!attendees_.empty()) duelcast::prefetch(*attendees_.front());
}

}  // namespace duelcast
