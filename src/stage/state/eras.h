// Tells a result store that is in line with a shard's log from one of another history. A log can go back
// only through an election by all, so each begins an era, and a store notes the era of its newest results.
#pragma once

#include <cstdint>
#include <map>

namespace duelcast {

// The term of the leader that began it, or 0 before format 6.
using Era = uint64_t;

// A store has every result of a shard that is still kept, up to `sequence`.
struct ResultsMark {
  uint64_t sequence = 0;
  Era era = 0;
  // It may lack results up to this one: they were dropped, or an earlier release took a flipped bit for its
  // mark. Later drops need not show here.
  uint64_t floor = 0;
  // It has yet to pass its Comparison, and nothing is taken from it until then.
  bool unchecked = false;

  // The store has that last result too.
  bool proved() const { return sequence > floor; }
  bool operator==(const ResultsMark&) const = default;
};

struct Eras {
  enum class Verdict : uint8_t {
    in_line,
    // The log has gone back, and may yet go on from this store's results.
    ahead,
    // The log has gone on without them.
    abandoned,
  };

  // The last sequence of each.
  std::map<Era, uint64_t> past;
  Era present = 0;
  // No leader has compared the stores with the log since its last election by all.
  bool in_doubt = true;

  Verdict judge(const ResultsMark& mark, uint64_t settled) const {
    if (const auto era = past.find(mark.era); era != past.end())
      return mark.sequence <= era->second ? Verdict::in_line : Verdict::abandoned;
    if (mark.era == present) return in_doubt && mark.sequence > settled ? Verdict::ahead : Verdict::in_line;
    return in_doubt && mark.era > present ? Verdict::ahead : Verdict::abandoned;
  }

  // A release without eras may have stored that result.
  bool began_after(uint64_t sequence) const { return !past.contains(0) || sequence <= past.at(0); }

  // The log has had an election by all since its founding, and so may have gone back.
  bool reopened() const { return past.size() + (in_doubt ? 1 : 0) > 1; }

  void begin(Era era, uint64_t settled) {
    if (era != present) past[present] = settled;
    present = era;
    in_doubt = false;
  }
};

}  // namespace duelcast
