// The names of things, as they appear in messages and on disk.
#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <string_view>
#include <utility>

namespace duelcast {

// A segment's place on its battle's timeline, from 0. Timestamp = index x segment duration.
using Index = uint64_t;
// A host's permanent number in one battle, in order of joining, from 0.
using HostNumber = uint8_t;
using Seat = uint8_t;
using CellNumber = uint16_t;
using LogNumber = uint16_t;
// Drawn when a cell is founded, and never 0. It tells a cell from one refounded under its number.
using Epoch = uint32_t;

// In one cell.
inline constexpr LogNumber kMaxLogs = 256;
inline constexpr size_t kSeats = 6;
inline constexpr size_t kMaxHosts = 32;
inline constexpr HostNumber kNoHost = 255;

// One replicated log: a shard of a stage cell, or a lane of a tally cell.
struct LogId {
  Epoch epoch = 0;
  CellNumber cell = 0;
  LogNumber log = 0;

  static constexpr bool kWireRaw = true;
  auto operator<=>(const LogId&) const = default;
  template <class H>
  friend H AbslHashValue(H hash, const LogId& id) {
    return H::combine(std::move(hash), id.epoch, id.cell, id.log);
  }
};

// Carries its shard, so there is no directory. Its text form is its 16 bytes in hex.
struct BattleId {
  LogId shard;
  uint64_t nonce = 0;

  static constexpr bool kWireRaw = true;
  auto operator<=>(const BattleId&) const = default;
  template <class H>
  friend H AbslHashValue(H hash, const BattleId& id) {
    return H::combine(std::move(hash), id.shard, id.nonce);
  }
};

// 128 bits that the voter picks.
struct VoteId {
  uint64_t low = 0;
  uint64_t high = 0;

  static constexpr bool kWireRaw = true;
  auto operator<=>(const VoteId&) const = default;
  template <class H>
  friend H AbslHashValue(H hash, const VoteId& id) {
    return H::combine(std::move(hash), id.low, id.high);
  }
};

static_assert(sizeof(BattleId) == 16 && sizeof(VoteId) == 16);

std::string to_string(const BattleId& id);
std::string to_string(const VoteId& id);
// Both take 32 hex digits in either case, plain or hyphenated as a UUID, and throw Refusal.
BattleId parse_battle_id(std::string_view text);
VoteId parse_vote_id(std::string_view text);

}  // namespace duelcast
