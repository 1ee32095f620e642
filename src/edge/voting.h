#pragma once

#include "base/hash.h"
#include "common/battles/battles.h"
#include "edge/vote_router.h"
#include "runtime/http/session.h"

namespace duelcast {

// Checks an edge's votes against their battles, and passes them to the tally.
class Voting {
 public:
  // So many votes in a row are for one battle.
  struct Group {
    BattleId battle;
    size_t votes;
  };

  Voting(Node& node, Leaders& leaders, Battles& battles)
      : node_(node), battles_(battles), router_(node, leaders) {}

  // `grant` is null for the platform. `answered` may be called before this returns.
  void cast(const BattleId& id, const Grant* grant, std::span<const Vote> votes,
            VoteRouter::Answered answered, VoteRouter::Asker asker = VoteRouter::Asker::other);
  // The platform's votes for many battles. `answered` may be called before this returns.
  void cast(std::span<const Group> groups, std::span<const Vote> votes, VoteRouter::Answered answered);
  // It also keeps the battle watched.
  VoteRouter::Progress progress(const BattleId& id);

 private:
  // All that votes need of a battle. A ballot's first lanes never change, and a roster only grows.
  struct Route {
    Ballot ballot;
    size_t hosts = 0;
  };
  struct BattleHash {
    size_t operator()(const BattleId& id) const { return mix64(std::bit_cast<uint64_t>(id.shard), id.nonce); }
  };

  void forget_routes();
  bool outlived_its_tally(const Battle& battle) const;
  const Route* route_for(const BattleId& id, std::span<const Vote> votes);
  void cast_in(const Battle& battle, std::span<const Vote> votes, VoteRouter::Answered answered,
               VoteRouter::Asker asker);

  Node& node_;
  Battles& battles_;
  VoteRouter router_;
  // Going through `battles_` for each of thousands of battles would miss the cache several times a vote.
  // Emptied every few seconds, so that Battles sees which ones are in use.
  boost::unordered_flat_map<BattleId, Route, BattleHash> routes_;
  Timer forget_routes_{node_, [this] { forget_routes(); }};
};

}  // namespace duelcast
