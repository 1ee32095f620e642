#pragma once

#include <set>

#include "runtime/log/leaders.h"

namespace duelcast {

// Picks the lanes of a stage node's new battles. All lanes of a battle are in one tally cell.
//
// The shards share a circle in their order, and so do the tally cells. A shard's battles go in turn to the
// cells at its stretch and to the next ones round. So the cells get equal shares, a cell gets at most half of
// a shard's battles, and a stage node deals with few cells however many there are.
class LaneChoice : public Part {
 public:
  LaneChoice(Node& node, Leaders& leaders);

  // For the shard's battle of that number. Empty if no tally cell that takes new work is known to be founded,
  // or its epoch is in doubt.
  std::vector<LogId> pick(LogNumber shard, uint64_t turn);

  // So many of its lanes, or all. Its epoch must be known.
  std::vector<LogId> lanes_in(const Cell& cell, size_t count);
  // Whether some lane has a leader. One election does not make a cell sick.
  bool works(const Cell& cell);
  // The same, though this node may hear only that leader's followers. Votes count then too.
  bool is_led(const Cell& cell);
  // Whether one of its own cells has a leader in every lane, is not draining and has room for a new battle's
  // votes.
  bool any_has_room();
  // Calls back, perhaps at once, when what `works` says of these cells is fresh.
  void confirm(std::vector<CellNumber> cells, std::function<void()> then) {
    await({std::move(cells), node_.now(), std::move(then)});
  }
  const std::set<CellNumber>& own_cells() const { return own_; }

  void on_fleet_change() override { watch_.set_soon(); }

 private:
  struct Waiting {
    std::vector<CellNumber> cells;
    Time since;
    std::function<void()> then;
  };

  // A shard's place among those that share the cells.
  struct Stretch {
    std::vector<const Cell*> cells;
    uint64_t shards = 0;
    uint64_t position = 0;

    // The cell that comes first for that battle. There must be one.
    size_t first(uint64_t turn) const;
  };

  Stretch stretch_of(LogNumber shard) const;
  bool is_whole(const Cell& cell);
  void await(Waiting waiting);
  // In the order of preference for that battle. Draining cells are left out, unless all are draining.
  std::vector<const Cell*> cells_for(LogNumber shard, uint64_t turn) const;
  // Has Leaders watch the cells that come first, before a battle needs them.
  void watch();
  void review();

  Leaders& leaders_;
  // The cells that come first for some battle. They also stand in for each other.
  std::set<CellNumber> own_;
  // Each with the cells that it still waits for.
  std::vector<Waiting> waiting_;
  Timer review_{node_, [this] { review(); }};
  Timer watch_{node_, [this] { watch(); }};
};

}  // namespace duelcast
