#include "edge/load_board.h"

#include <algorithm>

namespace duelcast {
namespace {

constexpr Duration kPeriod = 1s;
constexpr Duration kQuietAfter = 2500ms;

struct PostLoad {
  static constexpr uint16_t kType = 500;
  uint16_t permille = 0;
};
struct Loads {
  static constexpr uint16_t kType = 501;
  absl::btree_map<NodeId, uint16_t> permille;
};

}  // namespace

LoadBoard::LoadBoard(Node& node) : node_(node) {
  node.on<PostLoad>([this](NodeId from, PostLoad post) {
    if (!open_since_ || node_.now() - table_made_ > kQuietAfter) open_since_ = node_.now();
    posts_[from] = {post.permille, node_.now()};
    const Bytes& loads = table();
    // Until every edge has had its turn, a missing one would be taken for dead.
    if (node_.now() - *open_since_ > kPeriod) node_.world().send(from, loads);
  });
}

const Bytes& LoadBoard::table() {
  if (node_.now() - table_made_ < kPeriod / 10) return table_;
  absl::erase_if(posts_,
                 [this](const auto& entry) { return node_.now() - entry.second.posted > kQuietAfter; });
  Loads loads;
  for (const auto& [edge, post] : posts_) loads.permille.emplace(edge, post.permille);
  table_made_ = node_.now();
  return table_ = pack(loads);
}

EdgeLoads::EdgeLoads(Node& node, std::function<double()> own)
    : node_(node), own_(std::move(own)), post_(node, [this] { post(); }) {
  node.on<Loads>([this](NodeId /*from*/, const Loads& loads) {
    loads_ = {loads.permille.begin(), loads.permille.end()};
    mean_ = 0;
    for (const auto& [edge, permille] : loads.permille) mean_ += permille / (1000.0 * std::ssize(loads_));
    heard_ = node_.now();
  });
  post_.set_in(Duration(node.world().random() % kPeriod.count()));
}

bool EdgeLoads::known() const { return !loads_.empty() && node_.now() - heard_ < kQuietAfter; }

double EdgeLoads::of(NodeId edge) const {
  if (!known()) return 0;
  const auto found = loads_.find(edge);
  return found == loads_.end() ? std::numeric_limits<double>::infinity() : found->second / 1000.0;
}

void EdgeLoads::post() {
  post_.set_in(kPeriod);
  const std::vector<NodeId> relays = node_.fleet().rank(Role::relay, 0, 2);
  const auto board = std::ranges::find_if(relays, [this](NodeId relay) { return node_.healthy(relay); });
  if (board != relays.end())
    node_.send(*board, PostLoad{static_cast<uint16_t>(std::min(own_(), 60.0) * 1000)});
}

}  // namespace duelcast
