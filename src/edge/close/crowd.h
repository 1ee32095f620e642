#pragma once

#include <absl/container/inlined_vector.h>

#include "base/retrace.h"
#include "contracts/messages/calls.h"
#include "edge/close/reporter.h"
#include "edge/votes/voting.h"

namespace duelcast {

class Viewer;

// One battle's voters at this edge. It pings those who are quiet, and all of them at the end. A pong crosses
// any proxy, and comes behind every vote that its socket had sent.
class Crowd {
 public:
  // How a socket came to the battle. One that is `idle` has only its token, and a `second` shares its votes
  // with another connection. The last three begin a run.
  enum class Way : uint8_t { idle, second, resume, join, vote, renewal };
  // Only a viewer that has `left` clears its run, since one that moves also `closed` its socket in good
  // order. An `unserved` one has `closed` before anything was answered.
  enum class Parting : uint8_t { dropped, closed, unserved, left };
  enum class OverHttp : uint8_t { vote, open_hls, sign_off };
  struct Hearing {
    size_t answering = 0;
    // When each silent socket was missed.
    std::vector<Time> missed;
  };

  Crowd(Node& node, Battles& battles, Voting& voting, const Battle& battle);

  // A socket that has its seat may take it again in a later way. `pictured` is for one that has moved.
  void seat(roster::Name name, Viewer& viewer, Way way, Time pictured);
  void unseat(roster::Name name, Viewer& viewer, Parting parting);
  // The socket has answered the ping of that time.
  void hear(roster::Name name, Viewer& viewer, Time ping);
  void note(roster::Name name, OverHttp use);
  void note_poll();
  // Until the log has the name's runs at this edge.
  void await(roster::Name name, RosterReporter::Saved saved);

  // Adds what the mark says of voters.
  void answer(const calls::Call& call, calls::Mark& mark);
  // A change voids the clearings of all who have not left. Only a restored stage takes overtime back.
  void set_overtime(bool overtime);
  // Pings those who have been quiet for that long, and finds the silent.
  void go_round(Duration quiet, Hearing& hearing);
  // The process stops soon, so nothing waits to be reported.
  void drain();
  void set_deaf(bool deaf);
  bool closing() const { return called_ != kLongAgo; }
  // Their next votes would come here.
  bool has_voters() const;
  // It has nothing left to tell.
  bool deserted() const;

  RosterReporter reporter;

 private:
  // Whose count a clearing goes to: this edge's own, or the name's.
  enum class Claim : uint8_t { none, own, moved };
  struct Seat {
    Viewer* viewer = nullptr;
    Claim claim = Claim::none;
    // What it had before the last ping cleared it.
    Claim signed_off = Claim::none;
    // See Entry::kRenews.
    Time renews_from;
    // Its client has sent its open votes by then.
    Time ripe;
    Time heard;
    // Of the first unanswered ping, when that is overdue, and of the last ping.
    Time asked = kNever;
    Time overdue = kNever;
    Time pinged = kLongAgo;
    bool silent = false;
    // The last ping is one of the close's last. Its screen had been sent zero by then.
    bool last_ping = false;
    bool saw_zero = false;
    bool answered = false;
    bool through = false;
  };
  struct Voter {
    absl::InlinedVector<Seat, 1> seats;
    roster::Entry entry;
    Time heard = kLongAgo;
    Time goodbye = kLongAgo;
    // The report that has its last run.
    uint64_t report = 0;
    // It uses HTTP under a name that the roster does not keep, so this edge counts that run.
    bool own_http = false;
  };
  // It takes effect once the votes that came before it are decided.
  struct Clearing {
    Time at;
    roster::Name name = 0;
    Claim claim = Claim::none;
    bool left = false;
  };

  Duration haste() const;
  void restate(roster::Name name, Voter& voter, Time missed);
  // Returns when to look at the seat again, if before the next round.
  Time tend(roster::Name name, Voter& voter, Seat& seat, Duration quiet);
  void clear(Clearing clearing);
  void settle();
  roster::Summary summarize() const;

  Node& node_;
  Voting& voting_;
  BattleId battle_;
  bool allows_overtime_;
  std::map<roster::Name, Voter> voters_;
  Retrace last_round_;
  size_t seats_ = 0;
  roster::Summary summary_;
  bool draining_ = false;
  Time voted_ = kLongAgo;
  Time polled_ = kLongAgo;
  Time used_ = node_.now();
  // When the first call came, and what the calls say.
  Time called_ = kLongAgo;
  Time hear_from_ = kNever;
  Index zero_ = 0;
  std::deque<Clearing> clearings_;
  Timer settle_{node_, [this] { settle(); }};
  Timer round_{node_, [this] {
                 Hearing hearing;
                 go_round(roster::kQuiet, hearing);
               }};
};

}  // namespace duelcast
