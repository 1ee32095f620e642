// The tree down which a rendition travels.
#pragma once

#include "contracts/model/layout.h"
#include "contracts/placement/homes.h"

namespace duelcast::delivery {

// Up to this share of a mixer, any battle may have the room.
inline constexpr double kSpareShare = 0.6;

// Of the mixers.
inline constexpr size_t kMostChoices = 16;

// Where an edge or relay gets a rendition, the best first. It asks no other node while one of these mixers
// answers.
//
// An edge away from the battle's home asks its own machine's relay, so that a machine fetches a rendition
// once. The relays next to the home ask its mixers, and those further out ask a relay that is nearer. So no
// machine sends a rendition to more than `Homes::kNeighbours` others, however wide the battle is.
//
// In another region the tree's root is the battle's *gate*, which asks the home's relay. So a rendition
// crosses once. If the gate fails, its first fallback asks its own twin.
//
// Of the mixers, the home's come first, so that the chunks are fetched and decoded once, and then the first
// fallback home's. After that the order differs by layout, so that a large battle spills evenly.
std::vector<NodeId> upstream_choices(const Fleet& fleet, const Member& self, const Rendition& rendition);

// All the other mixers, the nearest first.
std::vector<NodeId> further_mixers(const Fleet& fleet, const Rendition& rendition,
                                   const std::vector<NodeId>& choices);

// A relay's parent in a battle's tree, and one for when that fails. None if it is next to the home.
// Abroad, its ways into the battle's region come last.
std::vector<NodeId> parent_relays(const Fleet& fleet, NodeId relay, const BattleId& battle, uint64_t key);

}  // namespace duelcast::delivery
