#pragma once

#include "contracts/messages/stage.h"
#include "contracts/model/cut.h"
#include "runtime/log/leaders.h"
#include "runtime/node/peer_clocks.h"

namespace duelcast {

// A mixer's way to the stages: committed cuts, from a shard's leader or else from any member that is current.
// It repeats requests by itself, keeps no cuts, and never calls the listener from within a call below.
class CutSource : public Part {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    // `live` if it comes from `follow`. The same cut may come twice. `cut_at` is on this node's clock, and is
    // kLongAgo or earlier for a cut from before a restart, or one that is more than a few seconds old.
    virtual void on_cut(const BattleId& battle, CutPtr cut, Time cut_at, PeerClocks::Doubt doubt,
                        Index kept_from, bool live) = 0;
    // With an index it answers fetches with and without chunks alike: ended (past the last index),
    // out_of_window, or timeout if they have lapsed. Without one it ends the following: unknown_battle,
    // taken_down, ended, or unavailable if this node's fleet lacks the battle's shard.
    virtual void on_cut_refused(const BattleId& battle, std::optional<Index> index, Code code) = 0;
  };

  CutSource(Node& node, Leaders& leaders, Listener& listener);
  ~CutSource() override;

  // Brings the newest cut at once, and then every later one, but for those that have grown too old to show.
  // After the last cut, fetches work for `deadline::kCutsKept`, and then `ended` ends the following.
  // Calling it again changes only whether they come with their chunks.
  void follow(const BattleId& battle, bool chunks = true);
  // Brings one cut of a followed battle. An index that is not cut yet is ignored, as following brings it.
  // A cut whose chunks are `included` or `gone` answers every fetch of its index.
  void fetch(const BattleId& battle, Index index, bool chunks = true);
  // For a followed battle.
  void wish(const stage::Wishes& wishes);
  // Whether a member that can serve the battle is in reach.
  bool served(const BattleId& battle);
  // Also drops the battle's open fetches.
  void unfollow(const BattleId& battle);

 private:
  class Followed;
  std::unique_ptr<Followed> followed_;
};

}  // namespace duelcast
