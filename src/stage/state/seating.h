// How a shard's log gives a host's seat to her devices, by the rules of common/feeds/devices.h.
#pragma once

#include "common/feeds/seats.h"
#include "stage/state/battle_state.h"

namespace duelcast::stage {

// The devices of hosts who had an encoder in a battle that has ended. So her later battles learn of them
// though every ingest node restarts in the break, however long that is.
struct PastDevices {
  struct Kept {
    Devices devices;
    // She has left or picked one, so her desks hear of it each second until then.
    WallMs until = 0;
    wire::Since<12> since12{};
    // One of them can dial until then.
    WallMs lasts = 0;

    WallMs end() const { return std::max(until, lasts); }
  };

  // Call it when the battle has ended.
  void keep(const BattleState& state, WallMs now);
  Devices of(const HostSpec& host, WallMs now) const;

  std::map<seats::Key, Kept> by_host;
};

// Applies the steps about devices to one battle.
class Seating {
 public:
  explicit Seating(BattleState& state) : state_(state) {}

  // `ticket` is higher than any that the shard has given.
  void run(const command::OfferEncoder& offer, const PastDevices& past, uint64_t ticket, WallMs now);
  // Both give the feed that they have ended, whose ticket is 0 if there is none. A refusal changes nothing.
  Feed run(const command::PickEncoder& pick, uint64_t ticket);
  Feed run(const command::LeaveSeat& leave);

  // That feed of the host's is her current one, and was not before.
  void note_feed(HostNumber host, const Feed& feed);
  void note_chunk(HostNumber host) { seat_of(host).fed_at = state_.battle.newest.value_or(0); }

 private:
  // Whether the seat is as that call wants it.
  bool holds(const command::PickEncoder& pick, HostNumber host);
  SeatDevices& seat_of(HostNumber host);
  // Empty unless she has a seat and the battle runs.
  std::optional<HostNumber> seated(const std::string& id) const;
  void give_seat(HostNumber host, const std::optional<EncoderDial>& dial, uint64_t since);
  Feed clear_tile(HostNumber host);

  BattleState& state_;
};

}  // namespace duelcast::stage
