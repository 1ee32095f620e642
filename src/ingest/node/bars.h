#pragma once

#include <map>

#include "common/feeds/feed_line.h"

namespace duelcast::ingest {

// The bars that moderators have lately put on one sender. A battle's viewers go on to its `next`, or to any
// lobby that is named in time, and those know nothing of the bar. So they get nothing that she sends under
// it.
class Bars {
 public:
  // The bar in that line's battle covers all that she sends before `until`. Times are by her source's clock.
  void note(const stage::FeedLine& line, Time until);
  // That line's battle may get nothing that she has sent before this. `now` is the node's time.
  Time until(const stage::FeedLine& line, Time now) const;
  void forget(Time before);
  bool empty() const { return bars_.empty(); }

 private:
  struct Bar {
    std::optional<BattleId> next;
    // A lobby that is made in advance must not keep her out of the others.
    bool has_started = false;
    Time until = kLongAgo;
  };

  std::map<BattleId, Bar> bars_;
};

}  // namespace duelcast::ingest
