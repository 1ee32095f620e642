#pragma once

#include "common/battles/stage_client.h"
#include "contracts/model/vote.h"

namespace duelcast {

// Answers the gifts of one cast from their battles' ledgers, where the lanes have forgotten their IDs or
// were not asked.
class LateGifts {
 public:
  using Answered = std::function<void(std::span<const VoteAnswer>)>;

  // The votes of the cast, in order. `current` says that their battle cannot have been dropped.
  void note(const BattleId& battle, std::span<const Vote> votes, bool current);
  size_t votes() const { return votes_; }
  // What takes the lanes' answers in place of `answered`. Without gifts, that is `answered` itself.
  // It looks up the gifts whose verdict is `doubted`.
  Answered before(StageClient& stage, Answered answered, Verdict doubted = Verdict::expired) &&;

 private:
  struct Noted {
    BattleId battle;
    Vote vote;
    size_t place = 0;
    bool current = false;
  };
  struct Lookup;

  std::vector<Noted> gifts_;
  size_t votes_ = 0;
};

}  // namespace duelcast
