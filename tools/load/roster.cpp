#include "load/roster.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "contracts/placement/homes.h"

namespace duelcast::load {

// A machine that has failed passes its battles on, so each further fault on a rank may find its next home.
std::set<std::string> doomed_machines(const Scenario& scenario, const FleetFile& file, const BattleIds& ids) {
  const FleetPtr fleet = file.fleet();
  const std::vector<PlannedBattle> plan = plan_battles(scenario);
  std::set<std::string> doomed;
  for (const Event& event : scenario.events) {
    if (!event.takes_machines()) continue;
    const BattleId battle = ids.of(battle_at(plan, scenario.ranks_of(event).first, event.at));
    for (const NodeId mixer : fleet->homes().ranked(battle, Role::mixer, SIZE_MAX)) {
      const Member& home = *fleet->find(mixer);
      if (!doomed.insert(home.machine).second) continue;
      for (const NodeEntry& node : file.nodes) {
        if (event.role == Event::Role::zone && node.member.zone == home.zone) doomed.insert(node.machine);
      }
      break;
    }
  }
  return doomed;
}

std::vector<std::string> plan_roster(const Scenario& scenario, const FleetFile& fleet, const BattleIds& ids,
                                     const RosterOptions& options) {
  std::vector<std::string> owners;
  for (const NodeEntry& node : fleet.nodes) {
    if (node.member.role == Role::edge) owners.push_back(node.machine);
  }
  const std::set<std::string> doomed = doomed_machines(scenario, fleet, ids);
  if (!doomed.empty() && !options.across)
    spdlog::info("expected to fail: {}. Other machines play their viewers", fmt::join(doomed, ", "));
  std::vector<std::string> players = options.players;
  for (const std::string& owner : std::set(owners.begin(), owners.end())) {
    if (options.players.empty() && !doomed.contains(owner)) players.push_back(owner);
  }
  std::vector<std::string> roster(owners.size());
  std::map<std::string, size_t> parts;
  for (size_t part = 0; part < owners.size(); ++part) {
    const bool stays = !options.across && !doomed.contains(owners[part]);
    if (stays) ++parts[roster[part] = owners[part]];
  }
  // The others go to the machine that plays the fewest.
  for (size_t part = 0; part < owners.size(); ++part) {
    if (!roster[part].empty()) continue;
    const auto player = std::ranges::min_element(players, {}, [&](const std::string& machine) {
      return std::tuple(machine == owners[part], parts[machine],
                        mix64(part, std::hash<std::string>()(machine)));
    });
    ++parts[roster[part] = player == players.end() ? owners[part] : *player];
  }
  return roster;
}

}  // namespace duelcast::load
