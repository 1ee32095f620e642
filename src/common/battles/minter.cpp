#include "common/battles/minter.h"

#include "contracts/placement/homes.h"

namespace duelcast::stage {
namespace {

Error no_shard() { return {Code::unavailable, "no stage cell is known to be working"}; }

}  // namespace

Minter::Minter(Node& node, Leaders& leaders, Duration patience)
    : node_(node), leaders_(leaders), patience_(patience) {
  leaders.listen([this](CellNumber /*cell*/) {
    if (!orders_.empty()) serve_.set_soon();
  });
}

void Minter::mint(uint64_t nonce, size_t region, LogRoom least, Reply<BattleId> reply) {
  orders_.push_back({nonce, region, least, node_.now() + patience_, std::move(reply)});
  serve_.set_soon();
}

std::optional<Result<BattleId>> Minter::try_mint(uint64_t nonce, size_t region, LogRoom least) {
  const Homes& homes = node_.fleet().homes();
  // The fleet has changed since the order.
  if (region >= homes.regions().size()) return no_shard();
  bool met_full = false;
  const LogId first = homes.shard_for(nonce, region);
  std::vector<CellNumber> cells = homes.cells_near(homes.home_of(nonce, region), Role::stage);
  std::ranges::stable_partition(cells, [&](CellNumber cell) { return cell == first.cell; });
  for (const CellNumber number : cells) {
    const Cell& cell = *node_.fleet().find_cell(number);
    // If the first choice fails, its battles spread over all the others.
    for (size_t step = number == first.cell ? 0 : 1; step <= cell.logs && !cell.draining; ++step) {
      const auto log =
          step == 0 ? first.log : static_cast<LogNumber>((nonce % cell.logs + step - 1) % cell.logs);
      const LogId shard{leaders_.epoch(number), number, log};
      const LogRoom room = leaders_.room(shard);
      if (room == LogRoom::plenty || room == least) return BattleId{shard, nonce};
      if (leaders_.awaits_news(number)) return std::nullopt;
      met_full |= leaders_.leader(shard) != NodeId::none;
    }
  }
  if (met_full) return Error{Code::overloaded, "the stage cells are full: try again later, or add a cell"};
  return no_shard();
}

void Minter::serve() {
  for (Order& order : std::exchange(orders_, {})) {
    if (const auto result = try_mint(order.nonce, order.region, order.least);
        result || node_.now() >= order.deadline) {
      order.reply(result.value_or(no_shard()));
    } else {
      orders_.push_back(std::move(order));
      serve_.set_by(node_.now() + World::kLinkSilence);
    }
  }
}

}  // namespace duelcast::stage
