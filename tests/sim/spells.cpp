#include "sim/spells.h"

#include "support/cells.h"

namespace duelcast::test {
namespace {

constexpr Duration kSpellStep = 10ms;

}  // namespace

Spells::Spells(Sim& sim, check::Recorder& recorder) : sim_(sim), recorder_(recorder) { look(); }

void Spells::look() {
  for (const auto& [number, cell] : sim_.fleet().cells()) {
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

bool Spells::is_led(const Cell& cell, LogNumber log) {
  const auto works = [&](NodeId id) { return sim_.running(id) && !sim_.paused(id); };
  return std::ranges::any_of(cell.members, [&](NodeId leader) {
    if (!works(leader) || !replica_of(sim_, leader).leads(log)) return false;
    const size_t reached = std::ranges::count_if(cell.members, [&](NodeId id) {
      return id == leader || (works(id) && sim_.open_path(leader, id) && sim_.open_path(id, leader));
    });
    return 2 * reached > cell.members.size();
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
  spell.battles = {.all = false};
  for (const auto& [id, battle] : record.battles) {
    if (id.shard.cell == cell && id.shard.log == log) spell.battles.nonces.push_back(id.nonce);
  }
  std::ranges::sort(spell.battles.nonces);
}

}  // namespace duelcast::test
