// The settings by which a cell drops or refuses for good. One member's fleet file may be old, so each of them
// is the most generous in the files of the members that this one hears.
#pragma once

#include <map>
#include <set>

#include "runtime/node/node.h"

namespace duelcast {

class CellSettings : public Part {
 public:
  struct Limits {
    static constexpr uint16_t kType = 30;
    uint32_t tally_vote_ids = 0;
    uint64_t keep_vote_ids_ms = 0;
    uint64_t keep_results_ms = 0;
  };

  explicit CellSettings(Node& node);

  // Empty unless a majority of the members is heard.
  std::optional<Limits> agreed() const;

  void on_peer_health(NodeId /*peer*/) override { tell_.set_soon(); }
  void on_peer_reset(NodeId peer) override;
  void on_fleet_change() override;

 private:
  Limits own() const;
  void tell();
  const std::vector<NodeId>& members() const { return node_.fleet().find_cell(node_.self().cell)->members; }

  // In the present sessions.
  std::map<NodeId, Limits> heard_;
  std::set<NodeId> told_;
  Timer tell_{node_, [this] { tell(); }};
};

}  // namespace duelcast
