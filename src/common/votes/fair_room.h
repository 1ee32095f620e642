// The one rule by which a node shares a bounded room, so that one cell's, battle's or token's trouble costs
// no other its place.
//
// Most of a room is open to anybody. Beyond that part, a holder gets more only while it has less than a
// fraction of what is still free, so greedy holders never use the room up. Each kind of holder has a larger
// open part than the kind within it. A greedy token therefore stops before its battle is held to a share, and
// a greedy battle before its way. See journal/fair-rooms.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <bit>

#include "base/hash.h"
#include "contracts/model/battle.h"

namespace duelcast {

// What one kind of holder may take of a room.
struct FairShare {
  size_t open_eighths;
  // Beyond the open part, a holder may have one part in so many of what is free. That fraction shrinks with
  // what is free, or each further greedy holder would take the same share of the rest, and a few dozen all of
  // it.
  size_t parts;

  constexpr size_t open_part(size_t room) const { return room / 8 * open_eighths; }
  // `held` gives what the holder has. It is called only beyond the open part.
  bool allows(size_t room, size_t used, std::invocable auto held) const {
    if (used < open_part(room)) return true;
    const size_t free = room - std::min(room, used);
    return free > 0 && held() * parts <= free * free / (room - open_part(room));
  }
};

// A *way* is a shard together with the tally cell that its votes need, since either may hold them up.
inline constexpr FairShare kWayShare{7, 4};
inline constexpr FairShare kBattleShare{6, 32};
inline constexpr FairShare kTokenShare{5, 8192};

// Whom some part of a room is charged to. 0 stands for a kind that the room does not tell apart.
struct Holder {
  uint64_t way = 0;
  uint64_t battle = 0;
  uint64_t token = 0;

  // Without a tally cell, the way ends at the shard.
  static uint64_t way_of(const LogId& shard, CellNumber tally = 0) {
    return mix64(std::bit_cast<uint64_t>(shard), tally) | 1U;
  }
};

// For what waits for the battle's stage.
inline Holder holder_of(const BattleId& id, uint64_t token = 0) {
  const uint64_t way = Holder::way_of(id.shard);
  return {way, mix64(way, id.nonce), token};
}

// For what waits for the battle's lanes. Its first lanes are all in one cell.
inline Holder holder_of(const Ballot& ballot) {
  const uint64_t way = Holder::way_of(ballot.poll.shard, ballot.lanes.empty() ? 0 : ballot.lanes[0].cell);
  return {way, mix64(way, ballot.poll.serial)};
}

// Counts what each holder has, in its owner's unit.
class FairRoom {
 public:
  explicit FairRoom(size_t room) : room_(room) {}

  // If so, the holder may take any amount.
  bool admits(const Holder& holder) const {
    return ways_.admits(*this, holder.way) && battles_.admits(*this, holder.battle) &&
           tokens_.admits(*this, holder.token);
  }
  void take(const Holder& holder, size_t amount = 1) { add(holder, amount); }
  void give_back(const Holder& holder, size_t amount = 1) { add(holder, -amount); }
  size_t used() const { return used_; }

 private:
  struct Kind {
    FairShare share;
    absl::flat_hash_map<uint64_t, size_t> held{};

    bool admits(const FairRoom& room, uint64_t name) const {
      if (name == 0) return room.used_ < room.room_;
      return share.allows(room.room_, room.used_, [&] { return held.contains(name) ? held.at(name) : 0; });
    }
    void add(uint64_t name, size_t amount) {
      if (name == 0) return;
      const auto entry = held.try_emplace(name).first;
      entry->second += amount;
      if (entry->second == 0) held.erase(entry);
    }
  };

  // The sums wrap round, so a negated amount is taken off.
  void add(const Holder& holder, size_t amount) {
    used_ += amount;
    ways_.add(holder.way, amount);
    battles_.add(holder.battle, amount);
    tokens_.add(holder.token, amount);
  }

  size_t room_;
  size_t used_ = 0;
  Kind ways_{kWayShare};
  Kind battles_{kBattleShare};
  Kind tokens_{kTokenShare};
};

}  // namespace duelcast
