#include "common/delivery/upstreams.h"

#include <algorithm>

namespace duelcast::delivery {

using deadline::kLook;
using deadline::kSettle;
using deadline::kUpstreamPatience;

Upstreams::Upstreams(Node& node)
    : Part(node),
      moves(node.metrics().counter("upstream_moves_total", "Subscriptions moved off a late or failed node")),
      second_asks(node.metrics().counter("upstream_second_asks_total",
                                         "Times that a late rendition was also asked of a second node")),
      refused_(node.metrics().counter("renditions_refused_total", "Renditions for which no mixer had room")) {
  node.metrics().gauge("mixer_short", "1 if a rendition has of late found no mixer with room",
                       [this] { return refused_ > 0 && node_.now() < last_full_ + 5 * kSettle ? 1 : 0; });
  node.on<Pong>([this](NodeId from, Pong /*pong*/) {
    Contact& contact = contacts_[from];
    const Time pinged = std::exchange(contact.pinged, kNever);
    const Time recent = node_.now() - deadline::kLateUpstream;
    // A pong that waited out a stall is likely to be followed by the late segments.
    if (pinged == kNever || pinged <= recent) return;
    if (std::exchange(contact.answered, node_.now()) <= recent) contact.answering_since = pinged;
  });
}

bool Upstreams::answers(NodeId peer) {
  Contact& contact = contacts_[peer];
  if (node_.now() - contact.answered >= kLook / 2 && contact.pinged == kNever) {
    contact.pinged = node_.now();
    node_.send(peer, Ping{});
  }
  return answered(peer);
}

bool Upstreams::answered(NodeId peer) const {
  const auto contact = contacts_.find(peer);
  return contact != contacts_.end() && node_.now() - contact->second.answered < deadline::kLateUpstream &&
         contact->second.answering_since <= node_.now() - kLook;
}

// Upstreams that are heard are most likely waiting for an election, which is soon over.
bool Upstreams::dry() const {
  const Time now = node_.now();
  const Time heard =
      std::max(node_.hearing().last_heard(Role::relay), node_.hearing().last_heard(Role::mixer));
  return none_healthy_ || segments_.dry(now, now > heard + deadline::kLateUpstream ? 0us : kUpstreamPatience);
}

void Upstreams::note_late() {
  segments_.awaited(node_.now());
  if (dry() || segments_.dry(node_.now(), deadline::kLateUpstream))
    steady_from_ = node_.now() + kUpstreamPatience / 2;
}

void Upstreams::note_segment() {
  scouting.earn(1);
  segments_.came();
  note_one_healthy();
}

// Other nodes may have just been refused, and try again only after deadline::kAskAgain.
void Upstreams::note_one_healthy() {
  if (std::exchange(none_healthy_, false)) steady_from_ = node_.now() + kUpstreamPatience / 2;
}

void Upstreams::on_peer_health(NodeId peer) {
  const Member* member = node_.fleet().find(peer);
  if (member != nullptr && (member->role == Role::relay || member->role == Role::mixer) &&
      node_.healthy(peer))
    note_one_healthy();
}

// The longer the mixers have been full, the less likely a retry is to find room.
Duration Upstreams::note_all_full() {
  ++refused_;
  const Time now = node_.now();
  if (now - std::exchange(last_full_, now) > 2 * kSettle) full_since_ = now;
  return std::clamp((now - full_since_) / 2, deadline::kAskAgain, kSettle);
}

}  // namespace duelcast::delivery
