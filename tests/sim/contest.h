// A short battle whose viewers tap through its timed close.
#pragma once

#include "contracts/model/deadlines.h"
#include "sim/live_battle.h"

namespace duelcast::test {

inline constexpr Duration kVoting = 4s;
inline constexpr Duration kClose = kVoting + deadline::kGrace;

// What a spell that is long, or that ends after zero, may add to the second by which any close may be late.
constexpr Duration allowed_for(Duration spell) { return spell + 5s; }

// Gives every node a fleet file with the changed members.
void change_edges(Cluster& cluster, const std::function<void(std::vector<Member>&)>& change);

// Viewers who are spread over the edges tap all along, also after their countdown has run out. Their screens
// are `lag` behind what they have received.
class Contest {
 public:
  Contest(uint64_t seed, Duration lag, const Shape& shape = kSmallCluster, Duration voting = kVoting,
          std::optional<size_t> audience = {}, Format format = kFormat);

  void run_to(Duration age) { cluster.run_for(created + age - cluster.now()); }
  const CutHeader& on_screen() const { return viewers[0]->segments.back().header; }
  size_t stopped_cuts() const;
  // Breaks or mends every link between the two groups.
  void part(const std::vector<NodeId>& some, const std::vector<NodeId>& others, bool apart = true);

  // Expects every timely vote in the final and no late one, and gives the time from the creation to the
  // close. So many viewers may lack a timely vote as a known bug, and the result must state just those.
  Duration judge(size_t short_voters = 0);

  Cluster cluster;
  BattleId battle;
  Time created;
  std::vector<SimViewer*> viewers;

 private:
  struct Tapped {
    const SimViewer* viewer;
    VoteId id;
    WallMs when;
    bool timely;
  };

  void keep_tapping(SimViewer& viewer);

  Duration lag_;
  std::vector<Tapped> taps_;
  bool over_ = false;
};

}  // namespace duelcast::test
