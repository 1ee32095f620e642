#pragma once

#include <set>

#include "base/hash.h"
#include "common/battles/battles.h"
#include "common/votes/stalls.h"
#include "edge/votes/vote_router.h"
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
  // Enters a vote's voter in its battle's roster, which can be done only once the battle is here.
  using Enrol = std::function<void()>;
  // A viewer's vote that this edge has yet to check against its battle.
  struct Unchecked {
    Vote vote;
    Grant grant;
    Time arrived;
    Enrol enrol;
    // In place of the vote's host number.
    std::optional<std::string> host_id{};
    // Its place in the order of arrival.
    uint64_t turn = 0;

    // Beside the ID it has all for which one copy of a vote may be refused, and another not.
    using Key = std::pair<VoteId, uint64_t>;

    Key key() const;
    Vote vote_in(const Battle& battle) const;
  };

  Voting(Node& node, Leaders& leaders, Battles& battles);

  // `grant` is null for the platform. `answered` may be called before this returns. `enrol` is empty if the
  // voter is in the roster already.
  void cast(const BattleId& id, const Grant* grant, std::span<const Vote> votes,
            VoteRouter::Answered answered, VoteRouter::Asker asker = VoteRouter::Asker::other,
            Enrol enrol = {});
  // The same for one vote that names its host by the platform's ID.
  void cast_for(const BattleId& id, const Grant* grant, Vote vote, const std::string& host_id,
                VoteRouter::Answered answered, VoteRouter::Asker asker, Enrol enrol);
  // The platform's votes for many battles. `answered` may be called before this returns.
  void cast(std::span<const Group> groups, std::span<const Vote> votes, VoteRouter::Answered answered);
  // For a viewer's vote that no resend shares an answer with. Sockets' askers have lower numbers.
  VoteRouter::Asker new_asker() { return VoteRouter::Asker{uint64_t{1} << 63U | ++askers_}; }
  // So many votes come one by one that a packet for each answer matters.
  bool in_rush() const { return router_.casts() >= kRushCasts; }
  // Whether votes go by the ballot of a battle that is too recent to have been dropped.
  bool is_current(const BattleId& id);
  // It also keeps the battle watched.
  VoteRouter::Progress progress(const BattleId& id);

 private:
  // Under way at about 1,000 a second.
  static constexpr size_t kRushCasts = 64;
  // Unchecked votes have room of their own, since they stay for as long as their stage is down.
  static constexpr size_t kMostUnchecked = 128'000;

  // All that votes need of a battle. A ballot's first lanes never change, and a roster only grows.
  struct Route {
    Ballot ballot;
    uint32_t hosts = 0;
    bool limits_free_votes = false;
  };
  struct BattleHash {
    size_t operator()(const BattleId& id) const { return mix64(std::bit_cast<uint64_t>(id.shard), id.nonce); }
  };

  void await_stage(const BattleId& id, const Grant* grant, std::span<const Vote> votes,
                   const std::optional<std::string>& host_id, VoteRouter::Answered answered,
                   VoteRouter::Asker asker, Enrol enrol);
  void keep_unchecked(const BattleId& id, const Unchecked& unchecked);
  void cast_kept(const Battle& battle, const Unchecked& unchecked);
  VoteRouter::Answered if_let_in(const BattleId& id, const Grant& grant, VoteRouter::Answered answered);
  bool may_be_created(const BattleId& id);
  void look_up(const BattleId& id, const Grant* grant);
  void keep(const Battle& battle);
  void review_kept();
  bool may_lack_ban(const Battle& battle, const Grant* grant) const;
  void check(const BattleId& id);
  void renew_routes();
  void forget_routes();
  bool outlived_its_ids(const Battle& battle) const;
  bool is_final_without_tally(const Battle& battle) const;
  const Route* route_for(const BattleId& id, std::span<const Vote> votes);
  void cast_in(const Battle& battle, const Grant* grant, std::span<const Vote> votes,
               VoteRouter::Answered answered, VoteRouter::Asker asker);

  Node& node_;
  Leaders& leaders_;
  Battles& battles_;
  VoteRouter router_;
  Stalls stalls_{node_};
  // Going through `battles_` for each of thousands of battles would miss the cache several times a vote.
  // Emptied every few seconds, so that Battles sees which ones are in use.
  boost::unordered_flat_map<BattleId, Route, BattleHash> routes_;
  Time routes_renewed_ = node_.now();
  Timer forget_routes_{node_, [this] { forget_routes(); }};
  // The battles whose viewers' votes the router may hold.
  absl::btree_map<BattleId, Poll> kept_;
  absl::btree_map<BattleId, absl::btree_map<Unchecked::Key, Unchecked>> unchecked_;
  // When the votes came that wait for the stage's word, by battle.
  std::multiset<std::pair<BattleId, Time>> awaiting_stage_;
  FairRoom unchecked_room_{kMostUnchecked};
  uint64_t askers_ = 0;
  uint64_t turns_ = 0;
  Timer review_kept_{node_, [this] { review_kept(); }};
};

}  // namespace duelcast
