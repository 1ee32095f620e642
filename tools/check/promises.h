#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "contracts/model/ids.h"

namespace duelcast::check {

enum class Promise : uint8_t { votes, bar_monotonic, bar_fresh, gapless, switching, identical, bitrate };
inline constexpr std::array kPromises = {Promise::votes,   Promise::bar_monotonic, Promise::bar_fresh,
                                         Promise::gapless, Promise::switching,     Promise::identical,
                                         Promise::bitrate};
// Its key in the report.
std::string_view name_of(Promise promise);

// Every cause for which a check may be left out or eased.
enum class Excuse : uint8_t {
  // The viewer stalled, was off the network, or had a link too slow for its rung.
  own_link,
  lost_packets,
  read_late,
  fault,
  tally_out,
  blackout,
  // These three are for a timely vote that missed its close.
  screen_behind,
  had_to_move,
  late_close,
  // These two are only for the service bar. A lag counts as an outage here.
  outage,
  spell,
};
// Their keys in the report.
inline constexpr auto kExcuseNames = std::to_array<std::string_view>(
    {"own_link", "lost_packets", "read_late", "fault", "tally_out", "blackout", "screen_behind",
     "had_to_move", "late_close", "outage", "spell"});
using ExcuseCounts = std::array<uint64_t, kExcuseNames.size()>;

// Of a violation, as far as it is known.
struct Place {
  std::optional<BattleId> battle;
  WallMs at = 0;
  std::optional<uint32_t> edge;
};

// A second of wall time at an edge, or in a battle if no edge is known.
struct Spot {
  uint64_t second = 0;
  std::optional<uint32_t> edge;
  std::optional<BattleId> battle;

  auto operator<=>(const Spot&) const = default;
};

// How the violations of one kind are spread, or the refusals.
struct Spread {
  uint64_t count = 0;
  std::string example;
  std::map<BattleId, uint64_t> battles;
  // By wall time.
  std::map<uint64_t, uint64_t> seconds;
  std::map<uint32_t, uint64_t> edges;
  std::map<Spot, uint64_t> spots;

  void add(const Place& place, uint64_t times = 1);
  void merge(const Spread& other);
};

struct Score {
  uint64_t checked = 0;
  uint64_t violations = 0;
  // In all, and by Excuse.
  uint64_t excused = 0;
  ExcuseCounts excuses{};
  // The first few violations, in words.
  std::vector<std::string> examples;
  // All of them, by their words without the numbers.
  std::map<std::string, Spread> kinds;
};

struct Scores {
  std::array<Score, kPromises.size()> by_promise;
  // Waits, segments, runs and closes that the service bar left out, or gave more time.
  ExcuseCounts left_out{};

  Score& operator[](Promise promise) { return by_promise[static_cast<size_t>(promise)]; }
  const Score& operator[](Promise promise) const { return by_promise[static_cast<size_t>(promise)]; }

  // Counts one check. `describe` gives the message, and is called only for a violation.
  template <class Describe>
  void expect(Promise promise, bool holds, Describe describe, const Place& place = {}) {
    ++(*this)[promise].checked;
    if (!holds) [[unlikely]] {
      violate(promise, describe(), 1, place);
    }
  }
  void violate(Promise promise, std::string example, uint64_t times = 1, const Place& place = {});
  void excuse(Promise promise, Excuse cause, uint64_t times = 1);
  void leave_out(Excuse cause, uint64_t times = 1) { left_out[static_cast<size_t>(cause)] += times; }
  void merge(const Scores& other);

  uint64_t violations() const;
  // One line for each example, after its promise's key.
  std::string examples() const;
};

}  // namespace duelcast::check
