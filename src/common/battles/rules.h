// What commands may say, and what they do to a battle. Refusals are thrown.
#pragma once

#include "base/error.h"
#include "contracts/messages/commands.h"

namespace duelcast::stage {

inline constexpr size_t kMaxIdBytes = 128;

// The checks that need no battle. A leader makes them before it proposes, since codecs differ between builds.
void check_command(const command::Command& command);
void check_next(const BattleId& battle, const std::optional<BattleId>& next);

// A battle in its first version, without its ballot.
Battle new_battle(const BattleId& id, const BattleSpec& spec, WallMs now);

// Runs a command on an existing battle, and says whether that changed it. A refusal changes nothing.
bool amend(Battle& battle, const command::Command& command, WallMs now);

// A part of a battle that commands can change both ways, so that a late one could undo a newer one.
struct Thing {
  // The numbers are stored.
  enum class Kind : uint8_t { seat = 0, picture = 1, sound = 2, next = 3, banner = 4 };

  Kind kind = Kind::seat;
  // Empty unless the thing is a host's.
  std::string host{};

  auto operator<=>(const Thing&) const = default;
};

// Empty for a command that can undo none.
std::optional<Thing> thing_of(const command::Command& command);
// For messages, as in "the seat of host 'ana'".
std::string to_string(const Thing& thing);
// Whether the command would leave its thing as it is. It throws what `amend` would.
bool wish_holds(Battle battle, const command::Command& command);

inline Error no_such_battle() { return {Code::unknown_battle, "no battle has this ID"}; }

// Keeps `banned` in order, and says whether it has grown. Throws Refusal(conflict) if it would be too long
// for a battle that is created in that format.
bool add_bans(std::vector<uint64_t>& banned, std::span<const uint64_t> people, Format format);

std::optional<BattleId> next_named_by(const command::Command& command);

// Of a command that bans, or that names the next of a battle with bans. Until the caller has passed it on,
// the shard refuses with kLegacyFirst. So no battle shows both a ban and a next battle that lacks it.
std::optional<command::Legacy> legacy_of(const Battle& battle, const command::Command& command);
inline constexpr Code kLegacyFirst = Code::superseded;

// Null if the battle never had that host.
const Host* find_host(const Battle& battle, std::string_view id);

}  // namespace duelcast::stage
