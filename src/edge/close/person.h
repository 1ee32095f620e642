#pragma once

#include <absl/container/inlined_vector.h>

#include "edge/close/attendee.h"
#include "edge/close/visit.h"

namespace duelcast {

// The pings of one attendee, and their answers.
struct Probing {
  // It must answer the close's last ping anew.
  void restart() { last_ping = answered = through = false; }

  Attendee* attendee = nullptr;
  Time came;
  Time heard;
  // Of the first unanswered ping, when that is overdue, and of the last ping.
  Time asked = kNever;
  Time overdue = kNever;
  Time pinged = kLongAgo;
  // These two are the attendee's, so that a round need not load it.
  Time renews_from = kNever;
  bool only_watches = false;
  bool silent = false;
  // The last ping is one of the close's last. Its screen had been sent zero by then.
  bool last_ping = false;
  bool saw_zero = false;
  // It has answered that ping, and has said that all its votes are sent.
  bool answered = false;
  bool through = false;
};

// All that an edge knows of one name in a battle: its visits, its sockets, and the entry that tells of them.
struct Person {
  Visit* find(uint64_t id);
  Probing* find(const Attendee& attendee);
  // Whether the entry has room for that visit.
  bool can_list(uint64_t id);
  Visit& visit(uint64_t id, bool listed);
  // See Visit::hold. An unlisted visit goes with its last holder, since nothing can name it again.
  void release(uint64_t id);
  // One token must not pile them up. A word beyond these is void.
  bool has_room_for_a_clearing() const { return clearings < sockets.size() + roster::Entry::kMostVisits; }
  // Brings the entry's counts and `summary` in step with a visit that was as `before`.
  void recount(const roster::Visit& before, const Visit& visit, roster::Summary& summary);
  roster::Entry::State presence() const;
  bool signed_out() const;

  roster::Name name = 0;
  absl::InlinedVector<Probing, 1> sockets{};
  absl::InlinedVector<Visit, 1> visits{};
  roster::Entry entry{};
  // When a socket that is silent or gone was last heard, and when one last ended in good order.
  Time heard = kLongAgo;
  Time goodbye = kLongAgo;
  // Its words that wait for their votes' answers.
  uint32_t clearings = 0;
  // Stands for its `sub` or its token in every battle.
  uint64_t holder = 0;
  // See Attendee.
  bool passless = false;
  // It is counted in Crowd::audience_.
  bool in_audience = false;
};

}  // namespace duelcast
