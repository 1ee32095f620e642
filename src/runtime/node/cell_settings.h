// The settings by which a cell drops or refuses for good. One member's fleet file may be old, so each of them
// is the most generous in the files of the members that this one hears.
#pragma once

#include "runtime/node/cell_board.h"

namespace duelcast {

class CellSettings : public Part {
 public:
  struct Limits {
    static constexpr uint16_t kType = 30;
    uint32_t tally_vote_ids = 0;
    uint64_t keep_vote_ids_ms = 0;
    uint64_t keep_results_ms = 0;

    bool operator==(const Limits&) const = default;
  };

  explicit CellSettings(Node& node);

  // Empty unless a majority of the members is heard.
  std::optional<Limits> agreed() const;

  void on_fleet_change() override { board_.put_up(own()); }

 private:
  Limits own() const;

  CellBoard<Limits> board_{node_};
};

}  // namespace duelcast
