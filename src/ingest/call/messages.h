// What ingest nodes say to each other about a battle's call. All but the packets is repeated and soon
// forgotten, so a loss mends itself.
#pragma once

#include <variant>

#include "contracts/messages/hosts_call.h"
#include "ingest/call/packet.h"

namespace duelcast::call {

inline constexpr Duration kRepeat = 1s;
inline constexpr Duration kForgotten = 3s;

// Of a feed's voice, which yields to all others.
inline constexpr Rank kFeedsRank{.since = 1};

// A connection that has a seat in the battle, and sends.
struct Voice {
  uint64_t id = 0;
  std::string host;
  Rank rank;

  bool operator==(const Voice&) const = default;
};

// To the battle's desks, from a node that has callers in it.
struct Meet {
  BattleId battle;
};
// From a desk: all the nodes that have lately said Meet.
struct Met {
  BattleId battle;
  std::vector<NodeId> nodes;
};
// To each of the others: the sender wants their packets, and has these voices.
struct Present {
  BattleId battle;
  std::vector<Voice> voices;
};
struct Gone {
  BattleId battle;
};
struct Notices {
  static constexpr uint16_t kType = 613 | kNotice;
  static constexpr Format kSince = 11;
  using Item = std::variant<Meet, Met, Present, Gone>;
  std::vector<Item> items;
};

struct Said {
  BattleId battle;
  uint64_t voice = 0;
  Packet packet;
  // So many liftings of a bar on its kind came before its capture.
  uint64_t after = 0;
};
struct Wished {
  BattleId battle;
  uint64_t voice = 0;
  Wish wish;
};
struct Talk {
  static constexpr uint16_t kType = 614;
  static constexpr Format kSince = 11;
  using Item = std::variant<Said, Wished>;
  std::vector<Item> items;
};

}  // namespace duelcast::call
