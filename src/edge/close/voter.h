#pragma once

#include "edge/close/voters.h"
#include "edge/votes/voting.h"

namespace duelcast {

// One socket as the close sees it: its visit, the battles that it attends, and the answers that it is owed.
class Voter {
 public:
  // See Attendee for each of these.
  struct Arrival {
    Attendee::Way way = Attendee::Way::vote;
    Time pictured{};
    bool travelled = false;
    // The socket has a run in that battle.
    bool watches = false;
  };

  Voter(Voters& voters, VoterLine& line) : voters_(voters), line_(line) {}
  Voter(const Voter&) = delete;
  Voter& operator=(const Voter&) = delete;

  // Throws Refusal for a visit that is too large. 0 is none.
  void show_visit(protocol::Visit visit, std::string pass = {});
  // See Attendee::passless.
  void set_passless(bool passless) { passless_ = passless; }
  // Ends the visit whose pass and Leave came before this edge knew its battle, if it is of this one.
  void end_last_visit(const BattleId& id, const Grant& grant);
  // Enters the battle, unless it has done so in a way that says as much.
  void arrive(const BattleId& id, const Grant& grant, const Arrival& arrival);
  // The same for a vote. Unless it has entered by that, the result does so once the battle is here.
  Voting::Enrol arrive_to_vote(const BattleId& id, const Grant& grant, const Arrival& arrival, bool doubled);
  void take_token(const Grant& grant);
  void hear(Time ping, Crowd::Votes votes);
  void leave(protocol::Leave::Votes votes);
  // No other edge would take a banned viewer for a voter, so the close would miss it after a move.
  void leave_if_banned(const Grant& grant);
  void leave_banned(const BattleId& id);
  // See Crowd.
  void send_on(std::span<const std::string> named);
  // The socket has ended. `watched` if it has had a segment. Call it before the line is destroyed.
  void hang_up(Attendee::Parting how, bool watched);

  // 0 after a Leave, or if its client has shown none.
  protocol::Visit visit() const { return visit_; }
  const std::string& pass() const { return pass_; }
  bool has_shown_visit() const { return has_shown_visit_; }
  // See Crowd, for any of its battles.
  Duration time_for_last_word() const;
  bool attends() const { return !attendees_.empty(); }
  // It has entered the battle, and the log has yet to get that.
  bool awaits_roster(const BattleId& id) const { return unsaved_in(id) != nullptr; }
  // Null unless it awaits the roster, and has not come from another connection.
  const Attendee* newcomer_in(const BattleId& id) const;
  // It has ended a visit, and its next vote would begin another.
  bool is_between_visits() const { return between_visits_; }
  const std::shared_ptr<OwedVotes>& owed();
  // The second may read what the first has loaded.
  void prefetch() const;
  void prefetch_votes() const {
    if (owed_) owed_->prefetch();
  }

 private:
  const Attendee* unsaved_in(const BattleId& id) const;
  const std::shared_ptr<Attendee>& attendee_in(const BattleId& id);
  // Ends the attendees for which `parting_of` gives a parting.
  void part(const auto& parting_of);

  Voters& voters_;
  VoterLine& line_;
  absl::InlinedVector<std::shared_ptr<Attendee>, 1> attendees_;
  std::shared_ptr<OwedVotes> owed_;
  protocol::Visit visit_ = 0;
  std::string pass_;
  std::unique_ptr<std::pair<protocol::Visit, std::string>> unended_;
  bool passless_ = false;
  bool has_shown_visit_ = false;
  bool voted_ = false;
  bool between_visits_ = false;
};

}  // namespace duelcast
