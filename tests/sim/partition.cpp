#include "sim/partition.h"

#include <fmt/format.h>

namespace duelcast::test {

void Partition::add(const std::vector<NodeId>& nodes, Role from) {
  const size_t before = broken_.size();
  std::vector<std::string> names;
  for (const NodeId id : nodes) {
    names.push_back(cluster_.member(id).name);
    for (const NodeId other : cluster_.with_role(from)) {
      if (other != id) broken_.insert({{id, other}, {other, id}});
    }
  }
  if (broken_.size() == before) return;
  const Role role = cluster_.member(nodes.front()).role;
  if (nodes.size() == cluster_.with_role(role).size()) names = {fmt::format("every {}", name_of(role))};
  words_.push_back(fmt::format("{} from every {}", fmt::join(names, " and "), name_of(from)));
}

void Partition::set(bool apart) const {
  cluster_.note(apart ? fmt::format("apart: {}", fmt::join(words_, ", ")) : "apart no more");
  for (const auto& [from, to] : broken_) cluster_.sim().block(from, to, apart);
  for (const check::Fault::Kind kind : outages()) cluster_.set_outage(kind, apart);
}

bool Partition::parts(Role a, Role b) const {
  for (const NodeId one : cluster_.with_role(a)) {
    for (const NodeId other : cluster_.with_role(b)) {
      if (!broken_.contains({one, other})) return false;
    }
  }
  return true;
}

// Segments and votes may take a relay or not.
bool Partition::parts_edges_from(Role role) const {
  return parts(Role::edge, role) && (parts(Role::edge, Role::relay) || parts(Role::relay, role));
}

std::vector<check::Fault::Kind> Partition::outages() const {
  using enum check::Fault::Kind;
  std::vector<check::Fault::Kind> kinds;
  if (parts(Role::stage, Role::tally)) kinds.push_back(tally);
  if (parts(Role::edge, Role::stage)) kinds.push_back(role);
  if (parts_edges_from(Role::tally)) kinds.push_back(lanes);
  if (parts_edges_from(Role::mixer) || parts(Role::mixer, Role::stage)) kinds.push_back(picture);
  return kinds;
}

}  // namespace duelcast::test
