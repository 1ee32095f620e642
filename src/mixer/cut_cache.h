#pragma once

#include <map>

#include "mixer/cut_source.h"
#include "mixer/mix_queue.h"

namespace duelcast::delivery {

// The recent cuts of the battles that a mixer works on, each fetched and decoded once for all its layouts.
class CutCache : private CutSource::Listener {
 public:
  using Got = std::function<void(Code, const MixInput&)>;
  // The battle has a new newest cut, or a code that ends the following.
  using Moved = std::function<void(const BattleId&, Code)>;

  CutCache(Node& node, Leaders& leaders, Moved moved);

  // What a holder needs of each new cut.
  enum class Hold : uint8_t { nothing, header, chunks };

  // A battle is followed while it is held or waited for, and a moment longer. Its chunks come unasked only
  // while they are held.
  void change_hold(const BattleId& battle, Hold from, Hold to);
  // It adds the seats whose video is damaged or too slow to decode.
  void wish(stage::Wishes wishes);
  // Null until the first has come.
  const MixInput* newest(const BattleId& battle) const;
  // Calls back once, at once if the cut is here. A bridge's may lack its chunks.
  void get(const Rendition& rendition, Index index, Got got);

 private:
  struct Kept {
    CutPtr cut;
    std::weak_ptr<Scene> scene;
    Time arrived;
    Time cut_at;
    PeerClocks::Doubt doubt{};
    Index kept_from = 0;
    ClockStamp dated{};
    // As in MixInput.
    Duration decoding{};
    std::shared_ptr<Preparation> preparation;
  };
  struct Waiter {
    Layout layout;
    Got got;

    void give(const MixInput& input) const;
  };
  struct Followed {
    int holders = 0;
    int chunk_holders = 0;
    Time last_used;
    // Decoded frames are large, so only the newest cut's outlive their jobs.
    MixInput newest;
    // It goes a while after the last cut with chunks, and the hosts' decoders with it.
    std::shared_ptr<Backstage> backstage;
    Time had_chunks;
    absl::btree_map<Index, Kept> kept;
    absl::btree_map<Index, std::vector<Waiter>> waiting;
  };

  void on_cut(const BattleId& battle, CutPtr cut, Time cut_at, PeerClocks::Doubt doubt, Index kept_from,
              bool live) override;
  void on_cut_refused(const BattleId& battle, std::optional<Index> index, Code code) override;
  void follow(const BattleId& battle, Followed& followed);
  void drop(BattleId battle, Code code);
  void sweep();
  static MixInput input_of(Followed& followed, Kept& kept);
  static void refuse(Followed& followed, Index index, Code code);

  Node& node_;
  CutSource source_;
  Moved moved_;
  std::map<BattleId, Followed> battles_;
  Timer sweep_;
};

}  // namespace duelcast::delivery
