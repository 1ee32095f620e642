// What the platform can ask of a battle. Each command is safe to repeat.
#pragma once

#include <variant>

#include "contracts/model/battle.h"
#include "contracts/model/devices.h"

namespace duelcast::command {

// A place in the order of one battle's commands, which callers know as its ETag. See stage/state/revisions.h.
struct Tag {
  uint64_t revision = 0;
  uint64_t stamp = 0;

  bool operator==(const Tag&) const = default;
};

struct Create {
  BattleSpec spec;
  // Of the request's own words, which tell a repeat even if an upgrade has changed a default. 0 if unknown.
  uint64_t request_hash = 0;
  wire::Since<9> since9{};
  std::optional<BattleId> next{};
};
struct Read {
  wire::Since<9> since9{};
  bool with_history = false;
  // The answer is to have the newest chunk of the host with this ID.
  std::string chunk_of{};
  wire::Since<11> since11{};
  // The answer is to have the devices of the host with this ID.
  std::string devices_of{};
};
// Seats a new or returning host in the lowest free seat, and gives a known one this name.
struct SeatHost {
  HostSpec host;
  // Not if the name is only the default, and never before 0.4.0. Another name is then a conflict.
  bool renames = true;
};
struct UnseatHost {
  std::string host;
  // A moderator's removal: see Host::removed.
  bool remove = false;
};
struct BlankHost {
  std::string host;
  bool blanked = true;
};
struct MuteHost {
  std::string host;
  bool muted = true;
};
struct Close {
  wire::Since<9> since9{};
  // A host whose side gives the battle up, or empty.
  std::string forfeit{};
};
// Closes the battle, and ends it as soon as the picture has shown the result. If another follows, and would
// take the result off the screen, that shows for its full length first.
struct End {
  std::optional<BattleId> next;
};
// Closes the battle, stops its picture at once and withdraws its kept cuts.
struct TakeDown {};
// The battle that viewers are sent to at the end, or none. It need not exist yet.
struct NameNext {
  std::optional<BattleId> next;
};
// The platform has an answer for its last timely gift. See BattleSpec::await_sign_off.
struct SignOff {
  static constexpr Format kSince = 9;
  // Battle::added_ms as the platform knows it. A sign-off does not cover time that was added later.
  uint32_t added_ms = 0;
};
// Keeps these viewers out. It changes nothing in a battle that has ended.
struct Ban {
  static constexpr Format kSince = 9;
  // See person_of.
  std::vector<uint64_t> people;
  // If the battle is unknown, it gets these bans when it is created.
  bool ahead = false;
  // It waits for no next battle. See Battle::banned_here.
  bool here_only = false;
  wire::Since<10> since10{};
  // The next battle has it already, for good. So others that have filled the list meanwhile must not refuse
  // it.
  bool passed_on = false;
};

// Bans that a battle which follows must have before a command may run.
struct Legacy {
  BattleId heir;
  std::vector<uint64_t> people;

  bool operator==(const Legacy&) const = default;
};
// Ends the lobby.
struct Start {
  static constexpr Format kSince = 9;
};
struct Extend {
  static constexpr Format kSince = 9;
  Extension extension;
};
struct ShowBanner {
  static constexpr Format kSince = 9;
  // Empty for none.
  std::string text;
  uint32_t ms = 0;
};
// The battle is about to be named as a next, so its cell is to create it even if it is drained meanwhile. It
// is refused as a `conflict` if the cell is draining already, and else as `unknown_battle` until it exists.
struct Reserve {
  static constexpr Format kSince = 10;
  // It has been named already, so not even a draining cell refuses.
  bool named = false;
};
// From an ingest node: an encoder asks for its host's seat, and gets it by common/feeds/devices.h.
struct OfferEncoder {
  static constexpr Format kSince = 11;
  std::string host;
  // From format 12 it may be empty. The battle then only learns of her devices.
  EncoderDial dial;
  // With that encoder among them.
  Devices known;
  // Of the dial, as Feed::since.
  uint64_t since = 0;
  bool just_dialled = false;
};
// A person's choice of the connection that is to have a host's seat. 0 takes all her devices off the air.
struct PickEncoder {
  static constexpr Format kSince = 11;
  std::string host;
  uint64_t connection = 0;
  // The seat's revision as the caller last saw it, so that a late call undoes no later choice.
  uint64_t seen = 0;
};
// A feed gives up its host's seat, if it has that.
struct LeaveSeat {
  static constexpr Format kSince = 11;
  // The numbers are stored.
  enum class How : uint8_t {
    // It sends on until a spare has taken over.
    soon = 0,
    // Its connection has ended. Her tile holds its last frame, as she may be back at once.
    gone = 1,
    // She has stopped, so her picture goes at once.
    stopped = 2,
  };

  std::string host;
  // Feed::id.
  uint64_t feed = 0;
  How how = How::stopped;
  // The EncoderDial::connection that has ended, if one has. It no longer asks for the seat.
  uint64_t connection = 0;
};

using Command =
    std::variant<Create, Read, SeatHost, UnseatHost, BlankHost, Close, End, TakeDown, NameNext, MuteHost,
                 SignOff, Ban, Start, Extend, ShowBanner, Reserve, OfferEncoder, PickEncoder, LeaveSeat>;

}  // namespace duelcast::command
