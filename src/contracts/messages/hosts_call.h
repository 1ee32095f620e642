// How an edge sets up a WebRTC connection at an ingest node, and follows it. docs/call.md and docs/hosts.md
// have the HTTP side.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "base/crypto.h"
#include "base/error.h"
#include "base/format.h"
#include "base/time.h"
#include "base/wire.h"
#include "contracts/messages/basics.h"
#include "contracts/model/ids.h"

namespace duelcast::call {

// Names one connection at its node. It is random, and whoever knows it may read and end the connection.
using Secret = std::array<uint32_t, 4>;

// Of a host's connections, only the one with the highest rank is heard.
struct Rank {
  // When the device joined the call, in ms. Its later dials repeat it. 0 in the first.
  uint64_t since = 0;
  // Counts the device's dials.
  uint64_t dial = 0;

  auto operator<=>(const Rank&) const = default;
};

// Another seated host, as one caller gets her.
struct Guest {
  std::string id;
  std::string name;
  // Which of the caller's pairs of receiving tracks has her.
  uint8_t slot = 0;
  bool in_call = false;
  bool muted = false;
  bool blanked = false;

  bool operator==(const Guest&) const = default;
};

// What a connection's page needs to know.
struct State {
  BattleId battle;
  // See Rank.
  uint64_t since = 0;
  // Another device of hers has the call or her seat, so this one will never be heard again.
  bool displaced = false;
  // The node drains, or has lost the stage or another host's node, so the caller should dial another.
  bool should_move = false;
  std::vector<Guest> guests{};
  // Their names. A page whose token has expired cannot read them from the battle.
  std::vector<std::string> winners{};

  bool operator==(const State&) const = default;
};

// It is above any Feed::since.
inline constexpr uint64_t kLeastKeyMark = 1ULL << 63U;
// Tells one platform key from another, and gives nothing of it away.
inline uint64_t key_mark(std::string_view platform_key) {
  return std::bit_cast<uint64_t>(wire::decode<std::array<uint32_t, 2>>(hmac_sha256(platform_key, "call"))) |
         kLeastKeyMark;
}

struct Dial {
  static constexpr uint16_t kType = 610;
  static constexpr Format kSince = 11;
  uint64_t request = 0;
  BattleId battle;
  // A host's. Empty for the platform, which only listens.
  std::string token;
  // In SDP.
  std::string offer;
  Rank rank{};
  // The Feed::since of the device, if it feeds her seat. It is then heard only while it has that seat.
  // For the platform: the key_mark of the key that it has shown, which a node of 0.11.0 ignores.
  uint64_t feed = 0;
};

// It is answered once the state's revision is above `after`, and within kHeld in any case.
struct Ask {
  static constexpr uint16_t kType = 611 | kNotice;
  static constexpr Format kSince = 11;
  static constexpr Duration kHeld = 4s;
  uint64_t request = 0;
  Secret secret{};
  uint64_t after = 0;
  bool hangs_up = false;
};

// A feed by WHIP, for whichever battles seat the token's host.
struct Publish {
  static constexpr uint16_t kType = 615;
  static constexpr Format kSince = 11;
  uint64_t request = 0;
  std::string token;
  std::string offer;
};
struct Unpublish {
  static constexpr uint16_t kType = 616 | kNotice;
  static constexpr Format kSince = 11;
  uint64_t request = 0;
  Secret secret{};
};

struct Answer {
  static constexpr uint16_t kType = 612 | kReply;
  static constexpr Format kSince = 11;
  uint64_t request = 0;
  Error error{};
  // For a Dial or a Publish.
  Secret secret{};
  std::string sdp{};
  // For an Ask.
  uint64_t revision = 0;
  State state{};
};

}  // namespace duelcast::call
