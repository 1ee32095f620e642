#pragma once

#include <absl/container/flat_hash_map.h>

#include "contracts/messages/tally.h"
#include "runtime/node/cell_settings.h"
#include "tally/lane_formats.h"

namespace duelcast {

class Lane;

// Shares a cell's room for vote IDs among its battles, and finds those that outgrow it, so that their stages
// can spill them. A battle is judged by what it holds in all the lanes, of which every member has a replica.
class Headroom {
 public:
  Headroom(Node& node, const std::vector<std::unique_ptr<Lane>>& lanes) : node_(node), lanes_(lanes) {}

  // The IDs that one battle may now hold.
  size_t battle_room() const;
  // New battles should then go to another region, unless another cell of this one has room.
  bool nearly_full() const { return free() < room() / 10; }
  tally::Pause pause_for(const Lane& lane);
  // For a battle whose count has changed. `share` is battle_room().
  std::optional<tally::Outgrown> judge(const Lane& lane, const Poll& poll, size_t share);
  std::vector<tally::Outgrown> refusals(Lane& lane) const;
  std::vector<tally::Vacancy> vacancies(const Lane& lane) const;

 private:
  // Of a battle that is open.
  struct Size {
    size_t ids = 0;
    size_t lanes = 0;
  };

  size_t room() const;
  size_t free() const;
  Size size_of(const Poll& poll) const;
  // Whether a lane's IDs have lately grown that fast.
  bool grows(const Lane& lane, const Poll& poll, size_t ids, size_t votes_per_s);

  Node& node_;
  const std::vector<std::unique_ptr<Lane>>& lanes_;
  CellSettings settings_{node_};
  // The battles that hold over half of their share.
  std::set<Poll> large_;
  // Only of large battles that take votes.
  absl::flat_hash_map<std::pair<LogNumber, Poll>, std::pair<Time, size_t>> samples_;
};

}  // namespace duelcast
