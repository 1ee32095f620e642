#pragma once

#include <set>

#include "common/battles/known_chunks.h"
#include "stage/state/reel.h"
#include "stage/term.h"

namespace duelcast::stage {

// Gives mixers one shard's committed cuts. Every member has one, so a mixer needs no link to the leader.
// A member fetches the chunks that it lacks from the others.
class CutServer : public Observer {
 public:
  struct Uses {
    Archive& archive;
    ChunkStore& chunks;
    CutOutbox& mixers;
  };

  CutServer(const Uses& uses, Node& node, LogNumber log, const ShardState& state);

  void on_take_down(const BattleId& id) override;
  // When the entry that is applied next was proposed.
  void set_time(Time proposed) { proposed_ = proposed; }
  void on_change(const Staged& staged) override;
  void on_cut(const Staged& staged) override;

  void take(NodeId from, const Follow& follow);
  void take(NodeId from, const Unfollow& unfollow);
  void take(NodeId from, const Fetch& fetch) { answer(from, fetch, node_.now()); }
  void take(NodeId from, const Wishes& wishes);
  void take(NodeId from, const UseChunks& use);
  void forget(NodeId peer);
  // The highest that a mixer has named, or else the top.
  uint8_t useful_rung(const BattleId& id, Seat seat) const;
  // Whether a mixer could not decode the seat's video in the newest cut that it has mixed.
  bool damaged(const BattleId& id, Seat seat) const;
  // By seat, the newest cut that a mixer has found too slow to decode, or 0.
  std::array<Index, kSeats> slow_at(const BattleId& id) const;
  // Those that decode its hosts.
  size_t mixers_of(const BattleId& id) const;
  // By the settings and the mixers' wishes.
  Efforts efforts_for(const Staged& staged) const;
  // Goes on with the cuts that waited for chunks.
  void resume();

  // Whether mixers wait for a battle that is not here. This member may only be behind, so they are refused on
  // the leader's word alone.
  bool lacks(const BattleId& id) const { return followers_.contains(id) && !reels_.contains(id); }
  std::vector<BattleId> lacking() const;
  // Null for an unknown battle.
  void refuse(const BattleId& id, const Battle* battle);

  // The reels travel as the first piece of a shard's snapshot.
  void add_to(std::vector<Bytes>& pieces) const;
  void take_from(std::vector<Bytes>& pieces);
  // Call it once the state has the other pieces.
  void on_restored();

 private:
  struct Timed {
    Timed() { cut_at.fill(kLongAgo); }

    Reel reel;
    // Of the newest few cuts, by index modulo the size.
    std::array<Time, 16> cut_at;
  };
  struct Follower {
    uint64_t subscription = 0;
    std::optional<Index> next;
    bool chunks = true;
    // Its next cut has had to wait for the window.
    bool held_up = false;
    // Whether it has the chunks of the cut before `next` from this subscription.
    bool primed = false;
    // Fetches that wait for the window, for chunks, or for a cut that it had from a member ahead of this one.
    // Each has the time at which it came.
    std::vector<std::pair<Fetch, Time>> early;
    std::optional<Wishes> wishes;
    SentChunks sent;
  };

  Follower* follower_of(const BattleId& id, NodeId mixer);
  // Whether the mixer's window has room. If not, the battle is served when its turn comes.
  bool admits(const BattleId& id, NodeId mixer, CutOutbox::Urgency urgency);
  void answer(NodeId from, const Fetch& fetch, Time came);
  void serve(const BattleId& id, NodeId mixer, Follower& follower);
  // Its chunks are left out, or gone once it has left the window.
  std::optional<Cut> find(const BattleId& id, const Reel& reel, Index index) const;
  // Makes chunks that were left out included or gone. False if the cut must wait.
  bool add_chunks(const BattleId& id, Cut& cut);
  // Its chunks must be here.
  void fill(Tile& tile, const Staged& staged, ChunkNumber shown) const;
  Time time_of(const BattleId& id, Index index) const;
  Index kept_from(const BattleId& id) const;
  void send(NodeId to, const BattleId& id, uint64_t subscription, Cut cut);
  void send_cuts(const BattleId& id, NodeId to, Follower& follower);
  void add(const Battle& battle, const KeptCut& kept, Time time);
  // For a newest cut from before a restart.
  void note_undated(const BattleId& id, WallMs cut_ms);
  void catch_up(const BattleId& id);
  void catch_up_all();
  void keep_a_while(const BattleId& id);
  void drop_ended();
  void drop(BattleId id);

  Uses uses_;
  Node& node_;
  LogNumber log_;
  const ShardState& state_;
  Time proposed_;
  std::map<BattleId, Timed> reels_;
  std::map<BattleId, std::map<NodeId, Follower>> followers_;
  // The battles with a cut that waits in `add_chunks`.
  std::set<BattleId> stalled_;
  Timer resume_{node_, [this] { resume(); }};
  // Ended battles, with the times at which their reels go.
  std::set<std::pair<Time, BattleId>> ended_;
  // Those that ended before a restart, with their last cuts' wall times. They go sooner by the cell's clocks.
  std::map<BattleId, WallMs> undated_;
  // Nothing is sent while it is pending.
  Timer hold_{node_, [this] { catch_up_all(); }};
  Time held_until_ = kLongAgo;
  Timer drop_{node_, [this] { drop_ended(); }};
};

}  // namespace duelcast::stage
