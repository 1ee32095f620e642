#pragma once

#include <absl/container/btree_map.h>

#include "stage/state/timeline.h"

namespace duelcast::stage {

struct BareCut {
  CutHeader header;
  std::array<TileState, kSeats> states{};
  // A bridge names the winner, so it needs Cut::removed.
  uint64_t removed = 0;
};

// One battle's cuts of the last `deadline::kCutsKept`, without their chunks. They are kept encoded, in 28 to
// 50 bytes each, and outlive the rest of the battle's state.
struct Reel {
  Media media;
  // By host number.
  std::vector<std::string> names;
  Index newest = 0;
  // The newest cut is the battle's last.
  bool over = false;
  // Runs of consecutive cuts, by the lowest index that each can hold.
  absl::btree_map<Index, std::string> pages;
  std::vector<FormerName> former_names;
  wire::Since<9> since9{};
  HostSet winners = 0;
  std::vector<Team> teams{};
  // Without its logo, which no bridge shows.
  Style style{};
  // Cut::bars, by the index from which they hold.
  absl::btree_map<Index, std::vector<uint8_t>> bars{};
  wire::Since<10> since10{};
  // The newest cut's time by the cell's latest clock, or 0. The cut's own time is by one, which may be
  // behind.
  WallMs latest_ms = 0;

  void add(const Battle& battle, const KeptCut& kept);
  // Its pages were read in that format.
  void bring_up_from(Format format);
  // Its chunks are `gone`.
  std::optional<Cut> find(Index index) const;
  std::vector<uint8_t> bars_at(Index index) const;
};

}  // namespace duelcast::stage
