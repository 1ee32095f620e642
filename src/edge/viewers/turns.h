#pragma once

#include <absl/container/flat_hash_set.h>

#include <array>
#include <deque>

#include "edge/viewers/seniority.h"
#include "runtime/node/node.h"

namespace duelcast {

// The lines in which a late edge's viewers wait to be served. They go in short slices, so that links, input
// and the node's own timers wait for no whole round of them.
//
// A senior viewer never waits for a junior one. So whatever time the edge lacks is missed by its most junior
// viewers alone, from the first moment and without a measure of how much it is.
class Turns {
 public:
  explicit Turns(Audience& audience);

  bool empty() const { return waiting_.empty(); }
  // One with an open tap goes `first`.
  void add(uint32_t number, bool first);
  // Of the seated viewer who has waited longest.
  Duration waited() const;
  // Whether most of those who are served last are about to lose their pictures.
  bool sinking();
  bool telling() const { return !ended_.empty(); }
  // Ends so many runs, the most junior first. A host keeps the picture of her own battle.
  // `for_link` it passes over those that lose no packets.
  void turn_out(size_t count, bool for_link);
  // See Overload::Viewers.
  int64_t spared();

 private:
  struct Turn {
    uint32_t number;
    // See Run::set_standing.
    std::optional<uint8_t> standing;
    Time since;
  };
  using Line = std::deque<Turn>;

  // Each has an equal part of the seated viewers.
  static constexpr size_t kLines = 64;

  size_t last_line() const;
  void line_up(uint32_t number, Time since);
  Line* next_line();
  void rank();
  bool has_seat(uint8_t standing) const;
  bool pairs_wait() const;
  void serve_slice();

  Audience& audience_;
  Seniority seniority_;
  Time ranked_at_ = kLongAgo;
  Time counted_at_ = kLongAgo;
  int64_t spared_ = 0;
  Line first_;
  std::array<Line, kLines> seated_;
  // No line before this one has anybody.
  size_t front_line_ = kLines;
  // Connections without a run, and those who have yet to be told that theirs has ended.
  Line unseated_;
  Line ended_;
  uint32_t served_ = 0;
  absl::flat_hash_set<uint32_t> waiting_;
  Timer slice_;
};

}  // namespace duelcast
