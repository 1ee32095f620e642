#include "edge/api/bans.h"

#include <set>

#include "common/battles/rules.h"

namespace duelcast::api {
namespace {

using Ruling = StageClient::Ruling;
// The battles on the way here, since battles may name each other.
using Path = std::set<BattleId>;

struct Errand {
  StageClient& stage;
  BattleId battle;
  command::Command command;
  std::optional<command::Tag> seen;
  Path path;
  std::function<void(const Ruling&)> reply;
  bool reserved = false;
};

void pass_on(StageClient& stage, const command::Legacy& legacy, Path path, Reply<bool> reply);

// A moderator cannot wait for the next battle's cell, so the viewer is kept out of this one meanwhile. The
// call still fails, and its repeat completes the ban.
void fail(const Errand& errand, const Error& error) {
  if (const auto* ban = std::get_if<command::Ban>(&errand.command);
      ban != nullptr && is_transient(error.code))
    errand.stage.run(errand.battle,
                     command::Ban{.people = ban->people, .ahead = ban->ahead, .here_only = true}, {},
                     [](const Ruling& /*any*/) {});
  errand.reply({error});
}

// The shard asks a second time only if another call has changed the bans or the next battle meanwhile.
void run(const Errand& errand, std::optional<command::Legacy> passed = {}) {
  const auto ruled = [errand](const Ruling& ruling) {
    if (!ruling.owed) return errand.reply(ruling);
    pass_on(errand.stage, *ruling.owed, errand.path, [errand, owed = ruling.owed](const Result<bool>& any) {
      any ? run(errand, owed) : fail(errand, any.error());
    });
  };
  command::Command command = errand.command;
  if (auto* ban = std::get_if<command::Ban>(&command)) ban->passed_on = passed.has_value();
  errand.stage.run(errand.battle, std::move(command), errand.seen, ruled, std::move(passed), errand.reserved);
}

void pass_on(StageClient& stage, const command::Legacy& legacy, Path path, Reply<bool> reply) {
  if (path.contains(legacy.heir) || stage.is_removed(legacy.heir)) return reply(false);
  path.insert(legacy.heir);
  const auto ruled = [&stage, legacy, path, reply = std::move(reply)](const Ruling& ruling) {
    const auto& [code, message] = ruling.error;
    if (code == Code::unknown_battle) return reply(true);
    if (code != Code::ok) {
      return reply(Error{code, "the bans have not reached battle " + to_string(legacy.heir) +
                                   ", which follows: " + message});
    }
    const Battle& battle = *ruling.battle;
    if (battle.phase != Phase::ended || std::ranges::includes(battle.banned, legacy.people))
      return reply(true);
    battle.next ? pass_on(stage, {*battle.next, legacy.people}, path, reply) : reply(false);
  };
  run({stage, legacy.heir, command::Ban{legacy.people, /*ahead=*/true}, {}, path, ruled});
}

// Whether the battle, as it was read, would have the command's `next` afterwards.
bool would_name(const Ruling& read, const command::Command& command) {
  if (!read.battle) return std::holds_alternative<command::Create>(command);
  try {
    stage::wish_holds(*read.battle, command);
    return true;
  } catch (const Refusal&) {
    return false;
  }
}

// A reservation keeps a draining cell busy, so a command that is refused anyway makes none. The read also
// tells an edge that has just started the fleet's format.
void reserve_and_run(const Errand& errand, const BattleId& next) {
  errand.stage.run(errand.battle, command::Read{}, {}, [errand, next](const Ruling& read) {
    if (is_transient(read.error.code)) return errand.reply(read);
    if (!would_name(read, errand.command)) return run(errand);
    const bool repeats = read.battle && read.battle->next == next;
    errand.stage.reserve(next, [errand, repeats](const Result<bool>& reserved) {
      Errand naming = errand;
      naming.reserved = reserved && *reserved;
      if (reserved || repeats) return run(naming);
      errand.reply({Error{Code::conflict, "the cell of the ID in `next` is draining: name a new ID"}});
    });
  });
}

}  // namespace

void run_passing_bans(StageClient& stage, const BattleId& battle, command::Command command,
                      const std::optional<command::Tag>& seen, std::function<void(const Ruling&)> reply) {
  const Errand errand{stage, battle, std::move(command), seen, {battle}, std::move(reply)};
  const std::optional<BattleId> next = stage::next_named_by(errand.command);
  next ? reserve_and_run(errand, *next) : run(errand);
}

void ban_in_following(StageClient& stage, const Battle& battle, std::vector<uint64_t> people,
                      Reply<bool> reply) {
  if (!battle.next) return reply(false);
  pass_on(stage, {*battle.next, std::move(people)}, {battle.id}, std::move(reply));
}

}  // namespace duelcast::api
