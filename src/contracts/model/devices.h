// What is remembered of the devices that a host sends from. common/feeds/devices.h has the rules.
#pragma once

#include <optional>
#include <vector>

#include "base/time.h"
#include "base/wire.h"
#include "contracts/model/ids.h"

namespace duelcast {

// The numbers are stored.
enum class SenderProtocol : uint8_t { rtmp = 0, srt = 1, whip = 2 };

// A device that dials again by itself, so that its dial is no choice of the host's. All that dial with one
// token and protocol count as one encoder, since nothing that they send tells them apart.
struct KnownEncoder {
  // A hash of the token and the protocol.
  uint64_t id = 0;
  SenderProtocol protocol = SenderProtocol::rtmp;
  // Its token opens one battle, so no other needs to know of it.
  bool for_one_battle = false;
  // It rises whenever a person picks it, and the fields below then start afresh. Before format 11, each dial
  // that goes on air is a pick.
  uint64_t picks = 0;
  // When it first dialled or was picked, as Feed::since. 0 until a shard has seen it.
  uint64_t since = 0;
  // She has turned to another device.
  bool left = false;
  // A person has picked this one of its connections over another, so no other may have the seat.
  uint64_t only_connection = 0;
  // The connection whose dial was the last pick, if a dial was.
  uint64_t picked_by_dial = 0;
  wire::Since<12> since12{};
  // Of its token. It must be remembered for as long as it can dial.
  WallMs expires = 0;

  bool operator==(const KnownEncoder&) const = default;
};

// A host's devices. Shards, desks and her senders each hold a copy, and merge those that they meet.
struct Devices {
  // The Feed::since of the last app that went live, or of a person's call to take her off the air.
  uint64_t app_since = 0;
  // In the order of their IDs.
  std::vector<KnownEncoder> encoders;

  bool operator==(const Devices&) const = default;
};

// One dial of an encoder.
struct EncoderDial {
  uint64_t encoder = 0;
  // Random, and never 0.
  uint64_t connection = 0;

  bool operator==(const EncoderDial&) const = default;
};

// One host's devices in one battle.
struct SeatDevices {
  struct Offered {
    EncoderDial dial;
    // The newest cut at its last offer.
    Index at = 0;
  };

  // See protocol::StartFeed.
  struct Choice {
    uint64_t name = 0;
    uint64_t since = 0;
  };

  Devices known;
  // Empty while an app has the seat, or nothing has.
  std::optional<EncoderDial> holder;
  // The newest cut when the seat was last given or fed. Empty once its device has said that it goes.
  std::optional<Index> fed_at;
  // Its device will go soon, and is to make way for a spare.
  bool moving = false;
  // The connections that have lately asked for the seat.
  std::vector<Offered> offers;
  // How many of a person's calls it has had.
  uint64_t picks = 0;
  // Her last few of an app, the newest last.
  std::vector<Choice> choices;
};

}  // namespace duelcast
