#include "edge/load_board.h"

#include <algorithm>

namespace duelcast {
namespace {

constexpr Duration kPeriod = 1s;
constexpr Duration kPassOnAfter = 200ms;
constexpr Duration kQuietAfter = 2500ms;

struct PostLoad {
  static constexpr uint16_t kType = 500;
  uint16_t permille = 0;
};
struct Loads {
  static constexpr uint16_t kType = 501;
  absl::btree_map<NodeId, uint16_t> permille;
};
struct Posts {
  static constexpr uint16_t kType = 502;
  absl::btree_map<NodeId, uint16_t> permille;
};

NodeId first_healthy(const Node& node, const std::vector<NodeId>& choices) {
  const auto found = std::ranges::find_if(choices, [&](NodeId id) { return node.healthy(id); });
  return found == choices.end() ? NodeId::none : *found;
}

}  // namespace

LoadBoard::LoadBoard(Node& node)
    : node_(node), pass_on_(node, [this] { node_.send(head(), Posts{std::exchange(unsent_, {})}); }) {
  node.on<PostLoad>([this](NodeId from, PostLoad post) {
    const bool as_head = head() == node_.id();
    if (as_head) {
      pool(from, post.permille);
    } else {
      unsent_[from] = post.permille;
      pass_on_.set_by(node_.now() + kPassOnAfter);
    }
    answer(from, as_head);
  });
  node.on<Posts>([this](NodeId from, const Posts& posts) {
    for (const auto& [edge, permille] : posts.permille) pool(edge, permille);
    if (from != node_.id()) answer(from, true);
  });
  node.on<Loads>([this](NodeId /*from*/, const Loads& loads) {
    table_ = pack(loads);
    table_made_ = node_.now();
  });
}

NodeId LoadBoard::head() const {
  const NodeId head = first_healthy(node_, node_.fleet().ring(Role::relay).rank(0, 2));
  return head == NodeId::none ? node_.id() : head;
}

void LoadBoard::pool(NodeId edge, uint16_t permille) {
  const Time now = node_.now();
  if (!open_since_ || now - last_post_ > kQuietAfter) open_since_ = now;
  posts_[edge] = {permille, last_post_ = now};
}

void LoadBoard::answer(NodeId to, bool as_head) {
  const Time now = node_.now();
  // Until every edge has had its turn, a missing one would be taken for dead.
  if (as_head && open_since_ && now - *open_since_ > kPeriod + kPassOnAfter &&
      now - table_made_ >= kPeriod / 10)
    make_table();
  if (!table_.empty() && now - table_made_ <= kPeriod) node_.world().send(to, table_);
}

void LoadBoard::make_table() {
  table_made_ = node_.now();
  absl::erase_if(posts_,
                 [this](const auto& entry) { return table_made_ - entry.second.posted > kQuietAfter; });
  Loads loads;
  for (const auto& [edge, post] : posts_) loads.permille.emplace(edge, post.permille);
  table_ = pack(loads);
}

EdgeLoads::EdgeLoads(Node& node, std::function<double()> own)
    : node_(node), own_(std::move(own)), post_(node, [this] { post(); }) {
  node.on<Loads>([this](NodeId /*from*/, const Loads& loads) {
    loads_ = {loads.permille.begin(), loads.permille.end()};
    double sum = 0;
    int serving = 0;
    for (const auto& [edge, permille] : loads.permille) {
      const Member* member = node_.fleet().find(edge);
      if (member == nullptr || member->draining) continue;
      sum += permille / 1000.0;
      ++serving;
    }
    mean_ = sum / std::max(serving, 1);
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
  const NodeId relay = first_healthy(node_, node_.fleet().own_relays(node_.id()));
  if (relay != NodeId::none)
    node_.send(relay, PostLoad{static_cast<uint16_t>(std::min(own_(), 60.0) * 1000)});
}

}  // namespace duelcast
