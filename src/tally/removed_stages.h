#pragma once

#include "runtime/node/cell_board.h"

namespace duelcast {

// Finds the stage cells that have left the fleet, and so will never let their battles' IDs go. A cell that a
// file merely lacks may be new.
class RemovedStages : public Part {
 public:
  explicit RemovedStages(Node& node) : Part(node) { RemovedStages::on_fleet_change(); }

  // Whether this member's file has it as removed, and no other's has listed it for as long as IDs are kept.
  // That time runs from the first question.
  bool gone(CellNumber cell) {
    bool removed = node_.fleet().removed(cell) && board_.has_majority();
    Duration keep = node_.settings().keep_vote_ids;
    for (const auto& [member, file] : board_.others()) {
      removed &= std::ranges::count(file.cells, cell) == 0;
      keep = std::max<Duration>(keep, 1ms * static_cast<int64_t>(file.keep_vote_ids_ms));
    }
    if (!removed) since_.erase(cell);
    return removed && node_.now() >= since_.try_emplace(cell, node_.now()).first->second + keep;
  }

  void on_fleet_change() override {
    File own{.keep_vote_ids_ms = static_cast<uint64_t>(node_.settings().keep_vote_ids / 1ms)};
    for (const auto& [number, cell] : node_.fleet().cells()) {
      own.cells.push_back(number);
      since_.erase(number);
    }
    board_.put_up(std::move(own));
  }

 private:
  struct File {
    static constexpr uint16_t kType = 320;
    std::vector<CellNumber> cells{};
    uint64_t keep_vote_ids_ms = 0;

    bool operator==(const File&) const = default;
  };

  CellBoard<File> board_{node_};
  std::map<CellNumber, Time> since_;
};

}  // namespace duelcast
