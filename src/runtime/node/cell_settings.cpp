#include "runtime/node/cell_settings.h"

namespace duelcast {

CellSettings::CellSettings(Node& node) : Part(node) {
  node.on<Limits>([this](NodeId from, const Limits& limits) {
    if (std::ranges::count(members(), from) > 0) heard_[from] = limits;
  });
  tell_.set_soon();
}

std::optional<CellSettings::Limits> CellSettings::agreed() const {
  if (heard_.size() < members().size() / 2) return std::nullopt;
  Limits most = own();
  for (const auto& [member, limits] : heard_) {
    most = {std::max(most.tally_vote_ids, limits.tally_vote_ids),
            std::max(most.keep_vote_ids_ms, limits.keep_vote_ids_ms),
            std::max(most.keep_results_ms, limits.keep_results_ms)};
  }
  return most;
}

void CellSettings::on_peer_reset(NodeId peer) {
  heard_.erase(peer);
  if (told_.erase(peer) > 0) tell_.set_soon();
}

void CellSettings::on_fleet_change() {
  told_.clear();
  tell_.set_soon();
}

CellSettings::Limits CellSettings::own() const {
  const Settings& settings = node_.settings();
  return {.tally_vote_ids = settings.tally_vote_ids,
          .keep_vote_ids_ms = static_cast<uint64_t>(settings.keep_vote_ids / 1ms),
          .keep_results_ms = static_cast<uint64_t>(settings.keep_results / 1ms)};
}

void CellSettings::tell() {
  for (const NodeId member : members()) {
    if (member != node_.id() && node_.healthy(member) && told_.insert(member).second)
      node_.send(member, own());
  }
}

}  // namespace duelcast
