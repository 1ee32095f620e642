#include "common/feeds/devices.h"

#include <algorithm>

namespace duelcast::devices {
namespace {

// An encoder that is off the air asks for the seat about once a second.
constexpr Duration kOfferHolds = 3s;

// Cuts measure the time, so an outage of the stage makes no device look silent.
bool is_within(Duration span, Index then, const Battle& battle) {
  return battle.newest.value_or(0) <= then + span / battle.spec.media.segment();
}

// A redial looks new to a shard that has not heard of the first dial, so the earlier date is the true one.
KnownEncoder merged(const KnownEncoder& one, const KnownEncoder& other) {
  KnownEncoder both = one.picks >= other.picks ? one : other;
  both.expires = std::max(one.expires, other.expires);
  if (one.picks != other.picks) return both;
  if (one.since == 0 || (other.since != 0 && other.since < one.since)) both.since = other.since;
  both.left |= other.left;
  both.only_connection = std::max(one.only_connection, other.only_connection);
  both.picked_by_dial = std::max(one.picked_by_dial, other.picked_by_dial);
  return both;
}

}  // namespace

Standing standing(const SeatDevices& seat, const EncoderDial& dial, const Battle& battle) {
  if (has_left(seat.known, dial)) return Standing::left;
  const bool has_twin = seat.holder && seat.holder->encoder == dial.encoder && seat.holder != dial &&
                        !has_left(seat.known, *seat.holder);
  return has_twin && is_fed(seat, battle) && !seat.moving ? Standing::spare : Standing::live;
}

bool has_left(const Devices& devices, const EncoderDial& dial) {
  const KnownEncoder* encoder = find(devices, dial.encoder);
  if (encoder == nullptr) return false;
  return encoder->left || (encoder->since != 0 && encoder->since < newest(devices)) ||
         (encoder->only_connection != 0 && encoder->only_connection != dial.connection);
}

bool is_fed(const SeatDevices& seat, const Battle& battle) {
  return seat.fed_at && is_within(kSilence, *seat.fed_at, battle);
}

std::vector<EncoderDial> connected(const SeatDevices& seat, const Battle& battle) {
  std::vector<EncoderDial> dials;
  if (seat.holder && is_fed(seat, battle)) dials.push_back(*seat.holder);
  for (const auto& [dial, at] : seat.offers) {
    if (dial != seat.holder && is_within(kOfferHolds, at, battle)) dials.push_back(dial);
  }
  return dials;
}

const KnownEncoder* find(const Devices& devices, uint64_t encoder) {
  const auto found = std::ranges::find(devices.encoders, encoder, &KnownEncoder::id);
  return found == devices.encoders.end() ? nullptr : &*found;
}

KnownEncoder* find(Devices& devices, uint64_t encoder) {
  return const_cast<KnownEncoder*>(find(std::as_const(devices), encoder));
}

uint64_t newest(const Devices& devices) {
  uint64_t since = devices.app_since;
  for (const KnownEncoder& encoder : devices.encoders) since = std::max(since, encoder.since);
  return since;
}

void merge(Devices& devices, const Devices& more) {
  devices.app_since = std::max(devices.app_since, more.app_since);
  for (const KnownEncoder& encoder : more.encoders) {
    const auto place = std::ranges::lower_bound(devices.encoders, encoder.id, {}, &KnownEncoder::id);
    if (place != devices.encoders.end() && place->id == encoder.id) {
      *place = merged(*place, encoder);
    } else {
      devices.encoders.insert(place, encoder);
    }
  }
}

void trim(Devices& devices, uint64_t spared) {
  // One that no shard has dated is the newest, unless she has left it.
  const auto worth = [spared](const KnownEncoder& encoder) {
    return std::tuple(encoder.id == spared, encoder.since == 0 && !encoder.left, encoder.since);
  };
  while (devices.encoders.size() > kMostEncoders)
    devices.encoders.erase(std::ranges::min_element(devices.encoders, {}, worth));
}

Devices for_other_battles(Devices devices) {
  // The date of one that is left out must still outrank the earlier ones.
  for (const KnownEncoder& encoder : devices.encoders) {
    if (encoder.for_one_battle) devices.app_since = std::max(devices.app_since, encoder.since);
  }
  std::erase_if(devices.encoders, [](const KnownEncoder& encoder) { return encoder.for_one_battle; });
  return devices;
}

}  // namespace duelcast::devices
