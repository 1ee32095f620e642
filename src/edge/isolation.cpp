#include "edge/isolation.h"

#include "delivery/messages.h"

namespace duelcast {
namespace {

constexpr size_t kWitnessesOfRole = 3;
// Sending everybody away costs them more than a short blip does.
constexpr Duration kGrace = 300ms;

}  // namespace

Isolation::Isolation(Node& node, std::function<void()> began)
    : Part(node), review_(node, [this] { review(); }), grace_(node, [this, began = std::move(began)] {
        cut_off_ = true;
        began();
      }) {
  choose_witnesses();
}

void Isolation::on_fleet_change() {
  choose_witnesses();
  if (cut_off_ || grace_.pending()) review_.set_soon();
}

void Isolation::choose_witnesses() {
  witnesses_.clear();
  for (const Role role : {Role::relay, Role::mixer, Role::stage, Role::tally}) {
    for (const NodeId id : node_.fleet().ring(role).rank(static_cast<uint32_t>(node_.id()), kWitnessesOfRole))
      witnesses_.push_back(id);
  }
}

// An idle link counts as healthy, so each one that does is put to use.
void Isolation::review() {
  bool alone = !witnesses_.empty();
  for (const NodeId id : witnesses_) {
    if (!node_.healthy(id)) continue;
    alone = false;
    node_.send(id, delivery::Ping{});
  }
  if (!alone) {
    cut_off_ = false;
    grace_.cancel();
  } else if (!cut_off_ && !grace_.pending()) {
    grace_.set_in(kGrace);
  }
}

}  // namespace duelcast
