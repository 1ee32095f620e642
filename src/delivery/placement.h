// Who does what for a battle. Every node works it out alone, from the fleet's rings.
#pragma once

#include "model/layout.h"
#include "node/fleet.h"

namespace duelcast::delivery {

inline constexpr size_t kMostChoices = 16;

// A role's first `count` choices for a battle.
std::vector<NodeId> rank_for(const Fleet& fleet, Role role, const BattleId& battle, size_t count);

// Where an edge or relay gets a rendition, the best first.
//
// The battle's first two mixers come first, so that its chunks are fetched and decoded once. Then the order
// differs by layout, so that a large battle spills evenly, first to its neighbours. The battle's first two
// edges go straight to the mixers, unless its `width` in edges is so large that relays have most of its
// renditions anyway. The others try relays near them first, so a mixer's fan-out does not grow with the
// audience.
std::vector<NodeId> upstream_choices(const Fleet& fleet, const Member& self, const Rendition& rendition,
                                     size_t width);

}  // namespace duelcast::delivery
