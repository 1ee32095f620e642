#include "runtime/node/cell_settings.h"

namespace duelcast {

CellSettings::CellSettings(Node& node) : Part(node) { board_.put_up(own()); }

std::optional<CellSettings::Limits> CellSettings::agreed() const {
  if (!board_.has_majority()) return std::nullopt;
  Limits most = own();
  for (const auto& [member, limits] : board_.others()) {
    most = {std::max(most.tally_vote_ids, limits.tally_vote_ids),
            std::max(most.keep_vote_ids_ms, limits.keep_vote_ids_ms),
            std::max(most.keep_results_ms, limits.keep_results_ms)};
  }
  return most;
}

CellSettings::Limits CellSettings::own() const {
  const Settings& settings = node_.settings();
  return {.tally_vote_ids = settings.tally_vote_ids,
          .keep_vote_ids_ms = static_cast<uint64_t>(settings.keep_vote_ids / 1ms),
          .keep_results_ms = static_cast<uint64_t>(settings.keep_results / 1ms)};
}

}  // namespace duelcast
