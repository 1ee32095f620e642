#pragma once

#include <vector>

#include "base/time.h"

namespace duelcast {

class Audience;
class Run;

// Picks the viewers whom a loaded edge hands on to its neighbours. Overload says how many.
class Relief {
 public:
  explicit Relief(Audience& audience) : audience_(audience) {}

  // Call it after each look at the signs.
  void hand_on();
  // Whether the run is to go on at another edge, because this one's stalls have put it too far behind.
  bool hands_on(Time now, const Run& run);
  // The same for one that is to go at once, and take its open tap along.
  bool hands_on_with_tap(Time now, const Run& run);
  // It has just chosen viewers to go.
  bool handing_on(Time now) const;

 private:
  void note_mover();
  bool keeps_for_close(const Run& run) const;
  void order_movers();

  Audience& audience_;
  // The next one last.
  std::vector<uint32_t> next_movers_;
  Time ordered_at_ = kLongAgo;
  // Those that go after their next segment.
  std::vector<uint32_t> leaving_;
  Time chose_at_ = kLongAgo;
};

}  // namespace duelcast
