#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include "common/battles/battles.h"
#include "common/votes/voter_sample.h"

namespace duelcast {

class Viewer;

// When the tokens that may vote in each battle were last heard at this edge. It pings a sample of them. A
// pong crosses any proxy, and comes behind every vote that its socket had sent. The stage is told of the
// sample all along, since this edge may be gone by the close.
class Voters {
 public:
  struct Seat {
    BattleId battle;
    uint32_t rank = 0;
    // Its voter had never been heard here, and its socket has not joined yet.
    bool newcomer = false;
  };

  Voters(Node& node, Battles& battles) : node_(node), battles_(battles) {}

  // See calls::Mark::life.
  void set_life(uint64_t life) { life_ = life; }
  // Nothing unless the battle is here and voting, and the grant may vote in it.
  std::optional<Seat> add(const BattleId& id, const Grant& grant, Viewer& viewer);
  // Its socket has resumed the battle, so it may be missed at another edge.
  void resume(const Seat& seat);
  // A voter who has not `left` is expected back, at some edge.
  void remove(const Seat& seat, Viewer& viewer, bool left);
  bool follows(const BattleId& id) const { return crowds_.contains(id); }
  void note_message(Time now) { last_message_ = now; }

  // Pings those who are due.
  std::vector<calls::Voter> sample_for(const calls::Call& call);
  // Leaves out those who have yet to answer their first ping, since the sample will have them.
  std::vector<std::pair<uint32_t, calls::Stamp>> arrivals_for(const calls::Call& call) const;
  // Most voters here, of all battles, have fallen silent together.
  bool deaf() const { return deaf_; }
  bool any_connected(const BattleId& id) const;

 private:
  struct Voter {
    absl::InlinedVector<Viewer*, 1> sockets;
    Time came = kNever;
    // When the newest ping that it has answered was sent. One that has answered none proves nothing.
    Time heard = kLongAgo;
    Time pinged = kLongAgo;
    // Of the first ping since then.
    Time asked = kNever;
    Time said_goodbye = kLongAgo;
    // See stage::Heard::Voter.
    bool traceable = false;
    std::optional<Time> resumed{};
    // A socket that it opens later has another rank.
    WallMs rank_expires = 0;

    bool left() const;
    bool connected() const { return !sockets.empty() && !left(); }
    Time last_sign() const { return left() ? said_goodbye : heard; }
    uint32_t stayed_ms() const { return calls::age_ms(std::min(came, last_sign()), last_sign()); }
    bool silent(Time now) const;
    void listen();
  };
  struct Crowd {
    // By rank.
    absl::btree_map<uint32_t, Voter> voters;
    // When each rank last came, sampled or not. The second map is the older, and is dropped whole.
    std::array<absl::flat_hash_map<uint32_t, Time>, 2> arrivals;
    Time arrivals_aged = kLongAgo;
    // The lowest ranks that have lately resumed. The stage hears of them, since this edge may restart.
    absl::btree_map<uint32_t, Time> resumes;
    // The last sign of any of them before the calls began.
    Time newest = kLongAgo;
    bool called = false;
    Time next_round = kLongAgo;
    // When the stage was last told of the sample, and a hash of who was in it.
    Time told = kLongAgo;
    uint64_t told_of = 0;
  };
  using Visit = absl::FunctionRef<void(uint32_t rank, const Voter&)>;

  // Pings the sampled voters whose last ping was before that time, and visits those that have answered any.
  // Gives Heard::last_rank.
  uint32_t go_round(const BattleId& id, Crowd& crowd, Time pinged_before, Visit visit);
  void tell(Crowd& crowd, stage::Heard& heard);
  void tick();

  Node& node_;
  Battles& battles_;
  uint64_t life_ = 0;
  absl::btree_map<BattleId, Crowd> crowds_;
  Time last_message_ = kLongAgo;
  // When a call last found a silent voter.
  Time missed_ = kLongAgo;
  bool deaf_ = false;
  Timer tick_{node_, [this] { tick(); }};
};

}  // namespace duelcast
