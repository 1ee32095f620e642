// Fleets whose nodes share machines.
#pragma once

#include <fmt/format.h>

#include "contracts/placement/homes.h"

namespace duelcast::test {

struct MachineShape {
  size_t edges = 4;
  size_t relays = 1;
  size_t mixers = 2;
};

// Machine "m7" has "m7-edge0" and so on. An edge's URL is its name.
inline std::vector<Member> machines_like(size_t count, MachineShape shape = {}, size_t first = 0) {
  std::vector<Member> members;
  for (size_t machine = first; machine < first + count; ++machine) {
    for (const auto& [role, nodes] :
         {std::pair(Role::edge, shape.edges), {Role::relay, shape.relays}, {Role::mixer, shape.mixers}}) {
      for (size_t node = 0; node < nodes; ++node) {
        const std::string name = fmt::format("m{}-{}{}", machine, name_of(role), node);
        members.push_back({.name = name, .role = role, .url = name, .machine = fmt::format("m{}", machine)});
      }
    }
  }
  return members;
}

inline FleetPtr fleet_of(std::vector<Member> members, const std::vector<Member>& more = {}) {
  members.insert(members.end(), more.begin(), more.end());
  return std::make_shared<Fleet>(members, std::vector<Cell>());
}

// Zone "0" has the first machines, and so on.
inline FleetPtr in_zones(const std::vector<size_t>& sizes) {
  std::vector<Member> members;
  for (size_t zone = 0, first = 0; zone < sizes.size(); first += sizes[zone++]) {
    for (const Member& member : machines_like(sizes[zone], {}, first))
      members.emplace_back(member).zone = std::to_string(zone);
  }
  return fleet_of(members);
}

}  // namespace duelcast::test
