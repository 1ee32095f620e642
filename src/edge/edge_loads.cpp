#include "edge/edge_loads.h"

#include <algorithm>
#include <cmath>

#include "node/homes.h"
#include "node/link_use.h"

namespace duelcast {
namespace {

constexpr Duration kPostEvery = 1s;
// Of its viewers. In a rush, an edge can be this far ahead of its neighbours' last posts.
constexpr double kAskersAhead = 1.0 / 8;

struct PostLoad {
  static constexpr uint16_t kType = 500 | kNotice;
  // Empty if the edge takes no clients.
  std::optional<uint16_t> permille;
  uint32_t askers = 0;
};

}  // namespace

EdgeLoads::EdgeLoads(Node& node, std::function<double()> own, std::function<double()> askers)
    : Part(node), own_(std::move(own)), askers_(std::move(askers)), post_(node, [this] { post(); }) {
  node.on<PostLoad>([this](NodeId from, PostLoad post) {
    if (std::ranges::count(peers_, from) > 0)
      posts_[from] = {post.permille ? *post.permille / 1000.0 : kClosed, static_cast<double>(post.askers)};
  });
  EdgeLoads::on_fleet_change();
  post_.set_in(Duration(node.world().random() % kPostEvery.count()));
}

void EdgeLoads::on_fleet_change() {
  const Homes& homes = node_.fleet().homes();
  const MachineNumber own = homes.machine_of(node_.id());
  std::vector<MachineNumber> machines = homes.neighbours(own, Role::edge);
  machines.push_back(own);
  peers_.clear();
  for (const MachineNumber machine : machines)
    std::ranges::remove_copy(homes.machines()[machine].with_role(Role::edge), std::back_inserter(peers_),
                             node_.id());
  absl::erase_if(posts_, [this](const auto& entry) { return std::ranges::count(peers_, entry.first) == 0; });
}

double EdgeLoads::of(NodeId edge) const {
  if (edge != node_.id() && !node_.healthy(edge)) return kClosed;
  const auto found = posts_.find(edge);
  return found == posts_.end() ? 0 : found->second.load;
}

double EdgeLoads::mean() const {
  double sum = 0;
  int open = 0;
  for (const auto& [edge, post] : posts_) {
    if (!std::isfinite(of(edge))) continue;
    sum += post.load;
    ++open;
  }
  return sum / std::max(open, 1);
}

std::optional<double> EdgeLoads::outsize_share() const {
  const auto found = posts_.find(node_.id());
  if (found == posts_.end() || posts_.size() == 1) return std::nullopt;
  const double own = found->second.askers;
  double sum = 0;
  for (const auto& [edge, post] : posts_) sum += post.askers;
  const double usual = (sum - own) / static_cast<double>(posts_.size() - 1);
  if (own <= 2 * usual + kAskersAhead * node_.settings().edge_viewers) return std::nullopt;
  return own / (own + usual * static_cast<double>(node_.fleet().with_role(Role::edge).size() - 1));
}

void EdgeLoads::post() {
  post_.set_in(kPostEvery);
  const auto [load, askers] = posts_[node_.id()] = {own_(), askers_()};
  PostLoad post{.askers = static_cast<uint32_t>(askers)};
  if (std::isfinite(load)) post.permille = static_cast<uint16_t>(std::min(load, 60.0) * 1000);
  for (const NodeId peer : peers_) {
    if (node_.healthy(peer)) node_.send(peer, post);
  }
}

}  // namespace duelcast
