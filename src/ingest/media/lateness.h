#pragma once

#include <algorithm>
#include <deque>
#include <optional>
#include <utility>

#include "base/time.h"

namespace duelcast::ingest {

// The highest lateness of a track's recent packets. A lateness is a packet's arrival less its timestamp, so
// it includes the distance between the two clocks.
//
// Only times in which packets come count. So a steady sender's stall is forgotten within seconds, while a
// source that comes in bursts, such as HLS, is judged by several of them.
class Lateness {
 public:
  void note(Time now, Duration late) {
    // One stray timestamp moves nothing.
    const Duration before = std::exchange(last_, late).value_or(late);
    if (known() && std::max(late, before) < worst() - kLongestBacklog) spells_.clear();
    // All tracks have the same spells, so sound that leaves out its silences forgets a stall with the
    // picture.
    const Time began = now - now.time_since_epoch() % kSpell;
    if (!known() || began != spells_.back().began) spells_.push_back({began, Duration::min()});
    if (spells_.size() > kSpells) spells_.pop_front();
    spells_.back().worst = std::max(spells_.back().worst, std::min(late, before));
    noted_ = now;
  }

  bool known() const { return !spells_.empty(); }
  // 0 until it is known.
  Duration worst() const { return known() ? std::ranges::max(spells_, {}, &Spell::worst).worst : 0us; }
  Time noted() const { return noted_; }

 private:
  static constexpr Duration kSpell = 500ms;
  static constexpr size_t kSpells = 6;
  // Longer than any burst. Timestamps that run further ahead are a break in the sender's clock.
  static constexpr Duration kLongestBacklog = 15s;

  struct Spell {
    Time began;
    Duration worst;
  };

  std::deque<Spell> spells_;
  std::optional<Duration> last_;
  Time noted_ = kLongAgo;
};

}  // namespace duelcast::ingest
