#pragma once

#include "log/leaders.h"
#include "model/cut.h"

namespace duelcast {

// A mixer's way to the stages: committed cuts with their chunks. It follows leaders and repeats requests by
// itself, keeps no cuts, and never calls the listener from within a call below.
class CutSource : public Part {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    // `live` if it comes from `follow`. The same cut may come twice.
    virtual void on_cut(const BattleId& battle, CutPtr cut, bool live) = 0;
    // Final: unknown_battle, taken_down, ended (past the last index) or out_of_window for a fetch. Without an
    // index it ends the following.
    virtual void on_cut_refused(const BattleId& battle, std::optional<Index> index, Code code) = 0;
  };

  CutSource(Node& node, Leaders& leaders, Listener& listener);
  ~CutSource() override;

  // Brings the newest cut at once, and then every later one, without gaps while the window allows. After
  // the last cut, fetches work until the window has passed and `ended` ends the following.
  void follow(const BattleId& battle);
  // Brings one cut of a followed battle. An index that is not cut yet is ignored, as following brings it.
  void fetch(const BattleId& battle, Index index);
  // Also drops the battle's open fetches.
  void unfollow(const BattleId& battle);

 private:
  class Followed;
  std::unique_ptr<Followed> followed_;
};

}  // namespace duelcast
