#include "contracts/placement/homes.h"
#include "support/sim.h"

namespace duelcast::test {

FleetPtr make_fleet(const Shape& shape) {
  std::vector<Member> members;
  std::vector<Cell> cells;
  std::vector<std::pair<std::string, std::string>> names(shape.machines);
  for (size_t i = 0; i < names.size(); ++i) names[i].second = "machine" + std::to_string(i);
  const std::vector<size_t> circle = shape.stages_side_by_side ? circle_of(names) : std::vector<size_t>();
  const auto add = [&](Role role, size_t count, size_t first_cell = 0) {
    for (size_t i = 0; i < count * std::max<size_t>(shape.regions, 1); ++i) {
      const std::string name = std::string(name_of(role)) + std::to_string(i);
      const auto cell = static_cast<CellNumber>(first_cell == 0 ? 0 : first_cell + i / shape.cell_size);
      members.push_back({name, role, cell, false, role == Role::edge ? name : ""});
      if (shape.regions > 0) members.back().region = "region" + std::to_string(i / count);
      if (shape.machines > 0) members.back().machine = "machine" + std::to_string(i * shape.machines / count);
      if (role == Role::stage && !circle.empty()) members.back().machine = names[circle.at(i)].second;
      if (shape.zones > 0) {
        const size_t machines = shape.machines > 0 ? shape.machines : count;
        members.back().zone = "zone" + std::to_string(i * machines / count * shape.zones / machines);
      }
      if (cell != 0 && i % shape.cell_size == 0) cells.push_back({cell, role, shape.logs});
    }
  };
  add(Role::edge, shape.edges);
  add(Role::relay, shape.relays);
  add(Role::mixer, shape.mixers);
  add(Role::stage, shape.stage_cells * shape.cell_size, 1);
  add(Role::tally, shape.tally_cells * shape.cell_size, std::max<size_t>(101, cells.size() + 1));
  return std::make_shared<Fleet>(members, cells, shape.settings);
}

}  // namespace duelcast::test
