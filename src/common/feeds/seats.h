// How an ingest node learns in which battles a room's host is seated.
//
// Battles are spread over all shards, and a sender may dial any ingest node. So both meet at the host's
// *desks*: two ingest nodes that a hash of her room and ID picks. All of it is repeated and soon forgotten,
// so a desk needs no disk. It is also only a hint, since the battle's shard judges the feed. The desks also
// pass on what each shard and sender knows of her devices.
#pragma once

#include "common/battles/outbox.h"
#include "contracts/messages/stage.h"

namespace duelcast::seats {

inline constexpr Duration kRepeat = 1s;

using Key = uint64_t;
inline Key key_of(std::string_view room, std::string_view host) { return hash64(host, hash64(room)); }

// From a shard's leader to the desks, for each seat of an H.264 battle.
struct Seated {
  Key key = 0;
  BattleId battle;
  wire::Since<12> since12{};
  // Her ID, if she uses an app and the battle knows none of her encoders. A desk that does tells it, so that
  // a log keeps that she has left them.
  std::string asks_for{};
};
// From a sender's node to the desks.
struct Await {
  Key key = 0;
  // Unused, but format 11 has it.
  uint64_t age_ms = 0;
};
// From a desk to those who await the key.
struct Found {
  Key key = 0;
  BattleId battle;
};

// No node sends it. It keeps the numbers of the notices that follow.
struct Rival {
  Key key = 0;
  uint64_t age_ms = 0;
};
// From a shard's leader or a sender's node to the desks.
struct Remember {
  static constexpr Format kSince = 11;
  Key key = 0;
  Devices devices;
};
// From a desk to those who await the key, before any Found: all that it has been told to remember.
struct Known {
  static constexpr Format kSince = 11;
  Key key = 0;
  Devices devices;
};

using Notices = stage::Batch<600 | kNotice, Seated, Await, Found, Rival, Remember, Known>;

// A sender's node asks the desks of every region. So a leader tells only those of its own, if that has any.
std::vector<NodeId> all_desks_of(const Node& node, Key key);
std::vector<NodeId> near_desks_of(const Node& node, Key key);

}  // namespace duelcast::seats
