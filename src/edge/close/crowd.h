#pragma once

#include <absl/container/inlined_vector.h>

#include "base/retrace.h"
#include "contracts/messages/calls.h"
#include "edge/close/http_use.h"
#include "edge/close/reporter.h"
#include "edge/close/spectator_list.h"
#include "edge/votes/voting.h"

namespace duelcast {

class Viewer;

// One battle's voters at this edge. It pings those who are quiet, and all of them at the end. The answer
// comes behind every vote that its socket had sent.
class Crowd {
 public:
  // How a socket came to the battle. One that is `idle` has only its token, and a `second` shares its votes
  // with another connection. A `renewal` has another name than before.
  enum class Way : uint8_t { idle, second, resume, join, vote, renewal };
  // Only a viewer that has `left` clears its run, since a mover or a proxy also `closed` its socket in good
  // order. An `unserved` one has `closed` before anything was answered, and a `renewed` one takes a new seat.
  enum class Parting : uint8_t { dropped, closed, unserved, renewed, left };
  // What the answer to a ping says of the client's votes.
  enum class Votes : uint8_t { unknown, all_sent, all_answered };
  struct Hearing {
    size_t answering = 0;
    // When each silent socket was missed.
    std::vector<Time> missed;
  };

  Crowd(Node& node, Battles& battles, Voting& voting, const Battle& battle);

  // A socket that has its seat may take it again in a later way. `pictured` is for one that has moved.
  void seat(roster::Name name, Viewer& viewer, Way way, Time pictured);
  void unseat(roster::Name name, Viewer& viewer, Parting parting);
  // Each vote on a socket holds one until its answer, and later clearings wait for that. If the answer is not
  // lasting, this edge may have dropped the vote, so that socket's clearings are void.
  using Unanswered = std::shared_ptr<const void>;
  Unanswered add_vote() const { return unanswered_; }
  // The same for one that came before this crowd was here, and so before all its clearings.
  Unanswered add_early_vote();
  void note_handed_back(uint64_t socket);
  // A socket of that name has another token.
  void note_token(roster::Name name);
  // The socket has answered the ping of that time.
  void hear(roster::Name name, Viewer& viewer, Time ping, Votes votes);
  // Tells the sockets of each new version of the battle, which may ban them.
  void note_version(const Battle& battle);
  // `visit` is 0 if the request has none.
  void note(roster::Name name, uint64_t visit, HttpUse use);
  // Clears such a visit once the votes that this socket has sent are decided.
  void note_left(roster::Name name, uint64_t visit, uint64_t socket);
  void note_poll();
  using Spectator = SpectatorList::Ticket;
  Spectator add_spectator(uint64_t visit);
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
  // The IDs of unlisted sockets' runs lie above this, and so above every visit.
  static constexpr uint64_t kOwnIds = uint64_t{1} << 63U;

  using State = roster::Visit::State;
  struct Run {
    roster::Visit visit;
    // The roster is told its visit. Otherwise the ID is this edge's own, and the run lasts for one socket.
    bool listed = false;
    // It has had more than one socket.
    bool resumed = false;
    // Its first use of HTTP.
    roster::When came{};
  };
  struct Seat {
    Viewer* viewer = nullptr;
    // The ID of its run, or 0.
    uint64_t run = 0;
    // See Entry::kRenews.
    Time renews_from;
    Time heard;
    // Of the first unanswered ping, when that is overdue, and of the last ping.
    Time asked = kNever;
    Time overdue = kNever;
    Time pinged = kLongAgo;
    bool silent = false;
    bool idle = false;
    // It has gone on under a spectator's token.
    bool only_watches = false;
    // The last ping is one of the close's last. Its screen had been sent zero by then.
    bool last_ping = false;
    bool saw_zero = false;
    bool answered = false;
    bool through = false;
  };
  struct Voter {
    absl::InlinedVector<Seat, 1> seats;
    absl::InlinedVector<Run, 1> runs;
    roster::Entry entry;
    Time heard = kLongAgo;
    Time goodbye = kLongAgo;
    // The report that has its last run.
    uint64_t report = 0;
    // Those that have yet to take effect.
    uint32_t clearings = 0;

    Run* find_run(uint64_t id);
    bool can_list(uint64_t visit);
  };
  // It takes effect once the votes that came before it are decided.
  struct Clearing {
    Time at;
    roster::Name name = 0;
    uint64_t run = 0;
    // One that overtime has made `open` only keeps its place.
    State state = State::signed_off;
    uint64_t socket = 0;
    // The votes between the last clearing and this one.
    Unanswered::weak_type unanswered{};
  };

  Duration haste() const;
  // No screen that is opened now will show time.
  bool too_late() const;
  bool serves_http() const;
  Run& run_for(Voter& voter, uint64_t id, bool listed);
  void begin_run(roster::Name name, Voter& voter, Seat& seat, Way way);
  // Keeps the counts and the entry in step with the run.
  void set(roster::Name name, Voter& voter, Run& run, State state, bool counted);
  void restate(roster::Name name, Voter& voter, Time missed);
  // Its run ends once its client says that all its votes are answered.
  static bool signs_out(const Seat& seat, const Run* run);
  // Returns when to look at the seat again, if before the next round.
  Time tend(roster::Name name, Voter& voter, Seat& seat, Duration quiet);
  void clear(Voter& voter, Clearing clearing);
  void settle();
  // See Summary::behind.
  bool is_behind() const;
  roster::Summary summarize() const;

  Node& node_;
  Voting& voting_;
  BattleId battle_;
  bool allows_overtime_;
  std::optional<decltype(Battle::version)> version_;
  std::map<roster::Name, Voter> voters_;
  Retrace last_round_;
  size_t seats_ = 0;
  uint64_t last_own_id_ = kOwnIds;
  SpectatorList spectators_{reporter};
  roster::Summary summary_;
  bool draining_ = false;
  Time voted_ = kLongAgo;
  Time used_http_ = kLongAgo;
  Time used_ = node_.now();
  // When the first call came, and what the calls say.
  Time called_ = kLongAgo;
  Time hear_from_ = kNever;
  // The battle's last minute begins no sooner.
  Time finale_ = kNever;
  Index zero_ = 0;
  std::deque<Clearing> clearings_;
  Unanswered unanswered_ = std::make_shared<char>();
  // By socket, for as long as clearings wait.
  absl::flat_hash_map<uint64_t, Time> handed_back_;
  Timer settle_{node_, [this] { settle(); }};
  Timer round_{node_, [this] {
                 Hearing hearing;
                 go_round(roster::kQuiet, hearing);
               }};
};

}  // namespace duelcast
