#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/retrace.h"
#include "contracts/messages/calls.h"
#include "edge/close/closed_tabs.h"
#include "edge/close/http_use.h"
#include "edge/close/person.h"
#include "edge/close/poll_gaps.h"
#include "edge/close/reporter.h"
#include "edge/close/sent_voters.h"

namespace duelcast {

// One battle's voters at this edge. crowd.cpp feeds their visits with what they do, and crowd_rounds.cpp
// pings those who are quiet, and all of them at the end. An answer comes behind every vote that its socket
// had sent.
class Crowd {
 public:
  // What the answer to a ping says of the client's votes.
  enum class Votes : uint8_t { unknown, all_sent, all_answered };
  // Of names, however many sockets they have.
  struct Hearing {
    size_t answering = 0;
    // When each that answers on none was last missed, by Person::holder.
    absl::flat_hash_map<uint64_t, Time> missed;
  };

  Crowd(Node& node, Battles& battles, const Battle& battle);

  // An attendee may enter again in a later way. It must part before it is destroyed.
  void enter(roster::Name name, Attendee& attendee, const std::optional<roster::Pass>& pass);
  void part(Attendee& attendee);
  // The edge has told the attendee's socket to go on at another, and has named those.
  void send_on(const Attendee& attendee, std::span<const std::string> named);
  const SentVoters& sent_on() const { return sent_on_; }
  // The attendee's socket has a new token, which has that name.
  void take_token(roster::Name name, Attendee& attendee);
  // The attendee's visit may have a run at another edge, so the roster must learn which visit it is.
  void single_out(const Attendee& attendee);
  // The socket has answered the ping of that time.
  void hear(const Attendee& attendee, Time ping, Votes votes);
  // `visit` is 0 if the request has none. Gives the report that its answer must await.
  uint64_t note(roster::Name name, uint64_t visit, HttpUse use);
  void note_poll(bool opens);
  // Its playlists have stood still. See Mark::players_lag.
  void note_stall() { players_lag_ |= summary_.polled && serves_http(); }
  // See Visit::report. It is 0 if the attendee has no visit here.
  uint64_t report_of(const Attendee& attendee);
  // Whether the name has a visit here that may yet tap.
  bool has_enrolled(roster::Name name) const;
  // Nothing if the attendee has no number.
  std::optional<roster::Pass> pass_of(const Attendee& attendee);

  // Tells the sockets of each new version of the battle, which may ban them.
  void note_version(const Battle& battle);
  // Adds what the mark says of voters.
  void answer(const calls::Call& call, calls::Mark& mark);
  // A change voids the clearings of all who have not left. Only a restored stage takes overtime back.
  void set_overtime(bool overtime);
  // Pings those who have been quiet for that long. Says whether any name is silent.
  bool go_round(Duration quiet, Hearing& hearing);
  // The process stops soon, so nothing waits to be reported.
  void drain();
  // The log has all that this crowd knows, or has not answered for too long.
  bool drained() const;
  void set_deaf(bool deaf);
  bool closing() const { return called_ != kLongAgo; }
  // The last probe has gone out, and the close is about to follow. A voter who moves now is not heard in
  // time.
  bool hears_last_words() const {
    return node_.now() >= hear_from_ && node_.now() < hear_from_ + 2 * deadline::kLastTap;
  }
  // How long an edge that stops should keep these voters to hear them, since they may find no other edge.
  Duration time_for_last_words() const;
  // Their next votes would come here.
  bool has_voters() const;
  // It has nothing left to tell.
  bool deserted() const;

  RosterReporter reporter;

 private:
  // Rounds for single attendees are so far apart at least.
  static constexpr Duration kRoundGap = 100ms;
  // In a crowd of up to so many names, a few who go can pass for an outage. So it is pinged sooner, which
  // tells the close when each went.
  static constexpr size_t kSmallCrowd = 32;

  // A client's word that it has no timely vote left. It holds once its socket's votes have lasting answers.
  struct Clearing {
    roster::Name name = 0;
    uint64_t run = 0;
    Visit::Event word = Visit::Event::answered;
    std::shared_ptr<const OwedVotes> owed;
    OwedVotes::Point at;
  };

  Duration haste() const;
  // No screen that is opened now will show time.
  bool too_late() const;
  bool serves_http() const;
  Person& person_of(roster::Name name);
  // Null unless the attendee has entered this crowd, and has not parted.
  std::pair<Person*, Probing*> find(const Attendee& attendee);
  Probing& add_socket(Person& person, Attendee& attendee);
  void drop_socket(Person& person, const Probing& socket, bool in_good_order);
  Visit* visit_of(const Attendee& attendee);
  Visit& visit_for(Person& person, Attendee& attendee);
  Visit::Event coming_of(const Attendee& attendee) const;
  void begin_visit(Person& person, Attendee& attendee, bool has_pass);
  // Calls edit(), and then reports what has become of the visit.
  void change(Person& person, Visit& visit, const auto& edit);
  void note_entry(const Person& person, bool by_last_ping);
  void apply(Person& person, uint64_t run, Visit::Event event);
  void flag(Person& person, roster::Entry::Flag flag);
  void restate(Person& person, Time missed);
  void clear(Person& person, const Attendee& attendee, Visit::Event word, OwedVotes::Point at);
  // False while it has to wait.
  bool settle(const Clearing& clearing, bool may_wait);
  void settle_clearings();

  // Returns when to look at the socket again, if before the next round.
  Time tend(Person& person, Probing& socket, Duration quiet);
  // See Summary::behind and Summary::busy. In a small crowd, each voter is one of many.
  bool is_behind(bool busy) const;
  roster::Summary summarize() const;

  Node& node_;
  BattleId battle_;
  bool allows_overtime_;
  std::optional<decltype(Battle::version)> version_;
  std::map<roster::Name, Person> people_;
  Retrace last_round_;
  // The names that have a socket.
  size_t present_ = 0;
  // The names that its sample stands for: those who have just stayed, or have lately gone missing.
  size_t audience_ = 0;
  // The IDs of unlisted visits lie above every client's.
  uint64_t last_own_id_ = uint64_t{1} << 63U;
  ClosedTabs closed_tabs_;
  PollGaps poll_gaps_;
  SentVoters sent_on_;
  roster::Summary summary_;
  bool draining_ = false;
  bool players_lag_ = false;
  Time voted_ = kLongAgo;
  Time used_http_ = kLongAgo;
  Time used_ = node_.now();
  // When the first call came, and what the calls say.
  Time called_ = kLongAgo;
  Time hear_from_ = kNever;
  // The battle's last minute begins no sooner.
  Time finale_ = kNever;
  Index zero_ = 0;
  std::vector<Clearing> clearings_;
  Timer settle_{node_, [this] { settle_clearings(); }};
  Timer round_{node_, [this] {
                 Hearing hearing;
                 go_round(roster::kQuiet, hearing);
               }};
};

}  // namespace duelcast
