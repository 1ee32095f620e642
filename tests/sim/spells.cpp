#include "sim/spells.h"

#include "support/cells.h"

namespace duelcast::test {
namespace {

constexpr Duration kSpellStep = 10ms;

}  // namespace

Spells::Spells(Sim& sim, check::Recorder& recorder) : sim_(sim), recorder_(recorder) { look(); }

void Spells::look() {
  for (const auto& [number, cell] : sim_.fleet().cells()) {
    if (cell.role == Role::stage) look_for_majority(number, cell);
    for (LogNumber log = 0; log < cell.logs; ++log) {
      if (is_led(cell, log)) {
        open_.erase({number, log});
      } else {
        extend(number, log, cell.role == Role::stage);
      }
    }
  }
  sim_.after(kSpellStep, [this] { look(); });
}

void Spells::look_for_majority(CellNumber number, const Cell& cell) {
  if (std::ranges::any_of(cell.members, [&](NodeId id) { return reaches_majority(cell, id); })) {
    without_majority_.erase(number);
    return;
  }
  std::vector<check::Fault>& faults = recorder_.record().faults;
  const WallMs now = recorder_.wall(sim_.now());
  const auto [open, added] = without_majority_.try_emplace(number, faults.size());
  if (added)
    faults.push_back({check::Fault::Kind::no_stage, now, now, {.all = false, .stage_cells = {number}}});
  faults[open->second].until = now + check::to_ms(kSpellStep);
}

bool Spells::works(NodeId id) const { return sim_.running(id) && !sim_.paused(id); }

bool Spells::reaches_majority(const Cell& cell, NodeId from) const {
  const auto reached = [&](NodeId id) {
    return id == from || (works(id) && sim_.open_path(from, id) && sim_.open_path(id, from));
  };
  return works(from) && 2 * std::ranges::count_if(cell.members, reached) > std::ssize(cell.members);
}

bool Spells::is_led(const Cell& cell, LogNumber log) {
  return std::ranges::any_of(cell.members, [&](NodeId id) {
    return works(id) && replica_of(sim_, id).leads(log) && reaches_majority(cell, id);
  });
}

// Any lane may take a battle's votes.
void Spells::extend(CellNumber cell, LogNumber log, bool stage) {
  check::Record& record = recorder_.record();
  const WallMs now = recorder_.wall(sim_.now());
  const auto [open, added] = open_.try_emplace({cell, log}, record.faults.size());
  if (added) record.faults.push_back({check::Fault::Kind::spell, now});
  check::Fault& spell = record.faults[open->second];
  spell.until = now + check::to_ms(kSpellStep);
  if (!stage) return;
  spell.kind = check::Fault::Kind::no_stage_leader;
  spell.battles = {.all = false};
  for (const auto& [id, battle] : record.battles) {
    if (id.shard.cell == cell && id.shard.log == log) spell.battles.nonces.push_back(id.nonce);
  }
  std::ranges::sort(spell.battles.nonces);
}

}  // namespace duelcast::test
