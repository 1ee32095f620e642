#pragma once

#include "contracts/messages/roster.h"
#include "contracts/model/battle.h"
#include "edge/close/owed_votes.h"

namespace duelcast {

// What the close needs of a voter's connection.
class VoterLine {
 public:
  struct Ping {
    // The time that it stands for, and by which its answer should have come.
    Time sent;
    Time overdue;
  };

  // From `closing` on a proxy must not answer for the client. The answer to the `last` says that the client
  // has no timely vote left.
  enum class Occasion : uint8_t { routine, urgent, closing, last };

  // A routine one waits for the next segment, and so does any at an edge with many viewers.
  virtual Ping ping(const BattleId& id, Occasion occasion) = 0;
  // Any message or pong.
  virtual Time last_heard() const = 0;
  // Whether its screen, if it has one of that battle, has been sent that index.
  virtual bool has_been_sent(const BattleId& id, Index index) const = 0;
  virtual void wake_if_banned(const Battle& battle) = 0;
  // The log has it as a voter of that battle. `pass` is empty if it has no number there.
  virtual void on_enrolled(const BattleId& id, std::string pass) = 0;

 protected:
  ~VoterLine() = default;
};

// One socket's part in a visit to one battle. It enters the battle's Crowd once the battle is at this edge,
// which for a vote can be after the socket has ended.
struct Attendee {
  // How the socket came. One that is `idle` has only its token, and a `second` shares its votes with another.
  enum class Way : uint8_t { idle, second, resume, join, vote };
  // Only one that has `left` or is `banned` clears its visit, since a mover or a proxy also `closed` its
  // socket in good order. An `unserved` one has closed before anything was answered. For one that
  // `went_away`, see ClosedTabs.
  enum class Parting : uint8_t { dropped, went_away, closed, unserved, left, banned };

  bool moved() const { return way == Way::second || way == Way::resume; }
  // Its token may only watch, and all its votes have lasting answers.
  bool signed_out() const {
    return only_watches && owed->in(battle, owed->point()) == OwedVotes::Owing::nothing;
  }

  BattleId battle;
  // 0 if its client has shown none.
  protocol::Visit visit = 0;
  // Null once it has a `parting`.
  VoterLine* line = nullptr;
  std::shared_ptr<const OwedVotes> owed;
  Way way = Way::idle;
  Parting parting = Parting::dropped;
  OwedVotes::Point parted_at{};
  // If it has moved: when it last had a picture.
  Time pictured{};
  // The visit may have a run at another edge, though it has not moved.
  bool travelled = false;
  // See Person.
  uint64_t holder = 0;
  // See Entry::person, kTraceable and kRenews.
  roster::Name person = 0;
  bool traceable = false;
  Time renews_from = kNever;
  bool only_watches = false;
  // As the client has shown it.
  std::string pass{};
  // Its client names a visit, but would show no pass if it moved.
  bool passless = false;

  // The rest is set as it enters.
  std::optional<roster::Name> name{};
  // The ID of its Visit, or 0 if it has none here.
  uint64_t run = 0;
  // Of its enrolments, only the last is told to its line.
  uint32_t enrolments = 0;
  // The log has had that one.
  bool enrolled = false;
};

}  // namespace duelcast
