#include "edge/isolation.h"

#include "delivery/messages.h"

namespace duelcast {
namespace {

constexpr size_t kWitnessesOfRole = 3;

}  // namespace

Isolation::Isolation(Node& node, std::function<void()> began)
    : Part(node), began_(std::move(began)), review_(node, [this] { review(); }) {
  choose_witnesses();
}

void Isolation::on_fleet_change() {
  choose_witnesses();
  if (cut_off_) review_.set_soon();
}

void Isolation::choose_witnesses() {
  witnesses_.clear();
  for (const Role role : {Role::relay, Role::mixer, Role::stage, Role::tally}) {
    for (const NodeId id : node_.fleet().rank(role, static_cast<uint32_t>(node_.id()), kWitnessesOfRole))
      witnesses_.push_back(id);
  }
}

// An idle link counts as healthy, so each one that does is put to use.
void Isolation::review() {
  const bool was_cut_off = std::exchange(cut_off_, !witnesses_.empty());
  for (const NodeId id : witnesses_) {
    if (!node_.healthy(id)) continue;
    cut_off_ = false;
    node_.send(id, delivery::Ping{});
  }
  if (cut_off_ && !was_cut_off) began_();
}

}  // namespace duelcast
