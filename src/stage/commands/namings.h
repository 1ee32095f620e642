#pragma once

#include <algorithm>
#include <map>

#include "base/time.h"
#include "contracts/model/ids.h"

namespace duelcast::stage {

// A call that names a battle's next must first pass on all its bans, and each new ban sends it round again.
// Once that has happened, new bans give way to it for a while. Their edges keep the viewers out meanwhile.
class Namings {
 public:
  // The while doubles until it outlasts a walk along the battles that follow.
  void note_in_vain(const BattleId& battle, Time now) {
    std::erase_if(ways_, [now](const auto& entry) { return entry.second.until + kLongest < now; });
    Way& way = ways_[battle];
    if (now >= way.until) way.length = std::clamp<Duration>(2 * way.length, kShortest, kLongest);
    way.until = now + way.length;
  }
  void note_end(const BattleId& battle) { ways_.erase(battle); }
  bool hold_bans_of(const BattleId& battle, Time now) const {
    const auto found = ways_.find(battle);
    return found != ways_.end() && now < found->second.until;
  }

 private:
  static constexpr Duration kShortest = 2s;
  static constexpr Duration kLongest = 64s;

  struct Way {
    Duration length{};
    Time until = kLongAgo;
  };

  std::map<BattleId, Way> ways_;
};

}  // namespace duelcast::stage
