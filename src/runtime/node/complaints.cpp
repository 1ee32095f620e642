#include "runtime/node/complaints.h"

#include "contracts/placement/homes.h"

namespace duelcast {
namespace {

// So many more nodes of the role are tried, as a complaint may be about one broken link.
constexpr size_t kWitnesses = 3;

// The sender reaches the receiver, but not this member of its cell.
struct Missed {
  static constexpr uint16_t kType = 10 | kNotice;
  NodeId member = NodeId::none;
};
// It needs no handler. The link's pings then find out whether the receiver is there.
struct Nudge {
  static constexpr uint16_t kType = 12 | kNotice;
};

}  // namespace

void complain_about_cell_of(Node& node, NodeId peer) {
  const Member* member = node.fleet().find(peer);
  const Cell* cell = member != nullptr ? node.fleet().find_cell(member->cell) : nullptr;
  if (cell == nullptr || cell->number == node.self().cell || node.in_doubt()) return;
  for (const NodeId other : cell->members) {
    if (node.healthy(other) && !node.healthy(peer)) node.send(other, Missed{peer});
    if (node.healthy(peer) && !node.healthy(other)) node.send(peer, Missed{other});
  }
}

void try_cell_of(Node& node, NodeId peer) {
  const Member* member = node.fleet().find(peer);
  const Cell* cell = member != nullptr ? node.fleet().find_cell(member->cell) : nullptr;
  if (cell == nullptr || node.in_doubt()) return;
  for (const NodeId other : cell->members) {
    if (other != peer && node.healthy(other)) node.send(other, Nudge{});
  }
}

Complaints::Complaints(Node& node) : node_(node) {
  node.on<Missed>([this](NodeId from, Missed missed) {
    const Member* member = node_.fleet().find(missed.member);
    const Member* complainer = node_.fleet().find(from);
    if (member != nullptr && complainer != nullptr && member->cell == node_.self().cell &&
        node_.healthy(missed.member))
      to_pass_on_[{missed.member, complainer->role}] = from;
  });
  node.metrics().gauge("starved", "1 while this node gets nothing from a role that it needs",
                       [this] { return starved() ? 1 : 0; });
}

std::vector<NodeId> Complaints::pass_on(NodeId member) {
  std::vector<NodeId> complainers;
  std::erase_if(to_pass_on_, [&](const auto& complaint) {
    if (complaint.first.first == member) complainers.push_back(complaint.second);
    return complaint.first.first == member;
  });
  return complainers;
}

void Complaints::take(NodeId complainer) {
  const Member* member = node_.fleet().find(complainer);
  if (member == nullptr) return;
  Time& since = since_[static_cast<size_t>(member->role)];
  const Time heard = node_.hearing().last_heard(member->role);
  // A complaint follows a silence. If the role was heard meanwhile, nudges would only add to a full link.
  if (since > heard || node_.now() < heard + World::kLinkSilence / 2) return;
  since = node_.now();
  const Homes& homes = node_.fleet().homes();
  node_.send(complainer, Nudge{});
  for (const NodeId id : homes.apart(homes.machine_of(node_.id()), member->role, 0, kWitnesses)) {
    if (node_.healthy(id)) node_.send(id, Nudge{});
  }
}

bool Complaints::starved() const {
  return !node_.in_doubt() && std::ranges::any_of(kRoles, [this](Role role) {
    const Time since = since_[static_cast<size_t>(role)];
    return since > node_.hearing().last_heard(role) && node_.now() >= since + World::kLinkSilence;
  });
}

}  // namespace duelcast
