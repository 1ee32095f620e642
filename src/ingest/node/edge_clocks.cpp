#include "ingest/node/edge_clocks.h"

#include "contracts/messages/clocks.h"
#include "ingest/node/witnesses.h"

namespace duelcast::ingest {
namespace {

constexpr Duration kReadingKept = 5s;
// An answer that was slow on its way lengthens no token.
constexpr Duration kClearlyOff = 5s;

}  // namespace

EdgeClocks::EdgeClocks(Node& node) : node_(node) {
  node.on<ClockRead>([this](NodeId from, ClockRead read) { readings_[from] = {read.wall_ms, node_.now()}; });
}

void EdgeClocks::ask() {
  const auto is_old = [this](const auto& each) { return each.second.came < node_.now() - kReadingKept; };
  // While no edge answers, their last word is still better than this machine's clock.
  if (!std::ranges::all_of(readings_, is_old)) std::erase_if(readings_, is_old);
  for (const NodeId edge : witnesses(node_, Role::edge)) node_.send(edge, AskClock{});
}

std::optional<WallMs> EdgeClocks::correction() const {
  if (readings_.empty()) return std::nullopt;
  std::vector<WallMs> times;
  times.reserve(readings_.size());
  for (const auto& [edge, reading] : readings_)
    times.push_back(reading.wall_ms + (node_.now() - reading.came) / 1ms);
  std::ranges::sort(times);
  const WallMs middle = times[times.size() / 2];
  const WallMs own = node_.world().wall_ms();
  const Duration off = 1ms * (std::max(own, middle) - std::min(own, middle));
  return off > kClearlyOff ? std::optional(middle) : std::nullopt;
}

}  // namespace duelcast::ingest
