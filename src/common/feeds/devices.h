// Which of a host's devices is live. Only a person's act gives the seat back to an encoder that has lost it.
// All of it is pure, and shards apply it in their logs, so a change of a rule needs a new format.
#pragma once

#include "contracts/model/devices.h"
#include "contracts/model/grant.h"

namespace duelcast::devices {

// Of one host. Beyond so many, those that she chose longest ago are forgotten.
inline constexpr size_t kMostEncoders = 16;
// A shard goes on telling of an encoder that she has left for so long after the battle's end, and a desk
// keeps what it was told for as long again.
inline constexpr Duration kRemembered = 30min;
// After that it tells of her encoders less often, until their tokens expire or for so long.
inline constexpr Duration kLongestKept = 30 * 24h;
// A device that has sent nothing for so long makes way for a spare. Its tile is a placeholder by then.
inline constexpr Duration kSilence = 2s;

enum class Standing : uint8_t {
  // It has the seat, or is to get it.
  live,
  // Another connection of the same encoder is sending. This one takes over when that stops.
  spare,
  // It stays off the air until a person picks it.
  left,
};

// What becomes of that dial. Its encoder must be known, and have its `since`.
Standing standing(const SeatDevices& seat, const EncoderDial& dial, const Battle& battle);
// The part of that which holds in every battle.
bool has_left(const Devices& devices, const EncoderDial& dial);

// Whether the seat's device has sent lately.
bool is_fed(const SeatDevices& seat, const Battle& battle);
// The holder if it sends, and those that still ask for the seat.
std::vector<EncoderDial> connected(const SeatDevices& seat, const Battle& battle);

// It rises whenever a device gets the seat, and with each of a person's calls.
inline uint64_t revision(const SeatDevices& seat, const Host& host) { return host.since + seat.picks; }

// It is stored, so every release must give the same.
inline uint64_t id_of(const Grant& grant, SenderProtocol protocol) {
  return mix64(grant.token, static_cast<uint64_t>(protocol));
}
// Null if it is unknown.
const KnownEncoder* find(const Devices& devices, uint64_t encoder);
KnownEncoder* find(Devices& devices, uint64_t encoder);
// The `since` of the device that she chose last.
uint64_t newest(const Devices& devices);

// Copies agree in whatever order they are merged, and however often.
void merge(Devices& devices, const Devices& more);
// Keeps `kMostEncoders`, with that one among them.
void trim(Devices& devices, uint64_t spared = 0);
// What other battles need to know.
Devices for_other_battles(Devices devices);

}  // namespace duelcast::devices
