// Viewers' votes for which the router had no room. Nobody waits for their answers, so each takes only a tenth
// of a held vote's memory until it is cast again.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <map>

#include "common/votes/fair_room.h"
#include "contracts/model/vote.h"

namespace duelcast {

class ShedVotes {
 public:
  // They take about 55 MB then. One that finds no room is dropped.
  static constexpr size_t kRoom = 1'360'000;
  // Of one battle that has the room to itself.
  static constexpr size_t kMost = kBattleShare.open_part(kRoom);

  void add(const Ballot& ballot, const Vote& vote, Time now);
  // The battle may have spilled.
  void update(const Ballot& ballot);
  void forget(const Poll& poll);
  // Offers about so many to `cast`, which says whether it had room to hold the vote. Battles take turns.
  // `oldest_held` says when the oldest came that it holds.
  void cast_again(size_t most, Time now, absl::FunctionRef<bool(const Ballot&, const Vote&)> cast,
                  absl::FunctionRef<Time(const Ballot&)> oldest_held);

  // No undecided one came before this time, which is kLongAgo for good once one was dropped.
  Time oldest(const Poll& poll) const;
  bool empty() const { return battles_.empty(); }

 private:
  struct ByFields {
    bool operator()(const Vote& a, const Vote& b) const;
  };
  struct OfBattle {
    Ballot ballot;
    Time oldest;
    Time last_cast = kLongAgo;
    // A resend takes no further room.
    absl::btree_set<Vote, ByFields> votes{};
  };

  std::map<Poll, OfBattle> battles_;
  FairRoom room_{kRoom};
};

}  // namespace duelcast
