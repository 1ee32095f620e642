#include "common/delivery/upstreams.h"

#include <algorithm>

#include "contracts/placement/homes.h"

namespace duelcast::delivery {

using deadline::kLook;
using deadline::kSettle;
using deadline::kUpstreamPatience;

constexpr Duration kLongestShun = 1min;

Upstreams::Upstreams(Node& node)
    : Part(node),
      moves(node.metrics().counter("upstream_moves_total", "Subscriptions moved off a late or failed node")),
      second_asks(node.metrics().counter("upstream_second_asks_total",
                                         "Times that a late rendition was also asked of a second node")),
      refused_(node.metrics().counter("renditions_refused_total", "Renditions for which no mixer had room")) {
  node.metrics().gauge("mixer_short", "1 if a rendition has of late found no mixer with room",
                       [this] { return refused_ > 0 && node_.now() < last_full_ + 5 * kSettle ? 1 : 0; });
  node.on<Pong>([this](NodeId from, const Pong& pong) {
    Contact& contact = contacts_[from];
    for (const LogId& shard : pong.coming) contact.lateness[shard].promised = node_.now();
    if (!contact.questions.empty()) want_ping(from);
    const Time pinged = std::exchange(contact.pinged, kNever);
    const Time recent = node_.now() - deadline::kLateUpstream - node_.hearing().distance(from);
    // A pong that waited out a stall is likely to be followed by the late segments.
    if (pinged <= recent) contact.slow_until = node_.now() + kSettle;
    if (pinged == kNever || pinged <= recent) return;
    if (std::exchange(contact.answered, node_.now()) <= recent) contact.answering_since = pinged;
  });
}

bool Upstreams::answers(NodeId peer) {
  const Contact& contact = contacts_[peer];
  if (node_.now() - contact.answered >= kLook / 2 && contact.pinged == kNever) want_ping(peer);
  return answered(peer);
}

bool Upstreams::slow(NodeId peer) const {
  const auto contact = contacts_.find(peer);
  return contact != contacts_.end() && node_.now() < contact->second.slow_until;
}

bool Upstreams::crowded(NodeId peer) const {
  const auto contact = contacts_.find(peer);
  return contact != contacts_.end() && node_.now() < contact->second.crowded_until;
}

bool Upstreams::shunned(NodeId peer) const {
  const auto shun = shuns_.find(peer);
  const Time now = node_.now();
  return (shun != shuns_.end() && now < shun->second.until) || node_.hearing().flaps(now, peer);
}

// Nodes share their machine's cores and its link.
void Upstreams::note_rescue(NodeId from, NodeId by) {
  const Homes& homes = node_.fleet().homes();
  if (const Member* slow = node_.fleet().find(from)) {
    for (const NodeId id : homes.machines()[homes.machine_of(from)].with_role(slow->role)) shun(id);
  }
  shuns_.erase(by);
}

// While some subscribers stay away and others do not, renditions are mixed twice. So one hiccup is soon
// forgotten.
void Upstreams::shun(NodeId peer) {
  auto& [until, span] = shuns_[peer];
  if (node_.now() >= until)
    span = node_.now() < until + kLongestShun ? std::min(4 * span, kLongestShun) : 2 * kSettle;
  until = node_.now() + span;
}

bool Upstreams::owes_pong(NodeId peer) const {
  const auto contact = contacts_.find(peer);
  return contact != contacts_.end() &&
         contact->second.pinged <= node_.now() - kLook - node_.hearing().distance(peer);
}

void Upstreams::ask_after(NodeId peer, const Rendition& rendition, Index index) {
  Contact& contact = contacts_[peer];
  contact.questions[rendition.battle.shard] = {rendition, index};
  if (contact.pinged == kNever) want_ping(peer);
}

void Upstreams::want_ping(NodeId peer) {
  to_ping_.insert(peer);
  ping_.set_soon();
}

void Upstreams::send_pings() {
  std::erase_if(to_ping_, [this](NodeId peer) {
    Contact& contact = contacts_[peer];
    if (const Time due = contact.last_ping + kLook / 2; due > node_.now()) {
      ping_.set_by(due);
      return false;
    }
    Ping ping;
    for (const auto& [shard, question] : std::exchange(contact.questions, {})) ping.late.push_back(question);
    contact.pinged = contact.last_ping = node_.now();
    node_.send(peer, ping);
    return true;
  });
}

bool Upstreams::answered(NodeId peer) const {
  const auto contact = contacts_.find(peer);
  return contact != contacts_.end() &&
         node_.now() - contact->second.answered < deadline::kLateUpstream + node_.hearing().distance(peer) &&
         contact->second.answering_since <= node_.now() - kLook;
}

// Upstreams that are heard are most likely waiting for an election, which is soon over.
bool Upstreams::dry() const {
  // A first segment takes three round trips, to a relay, a mixer and the stage.
  const Duration patience = kUpstreamPatience + std::min(3 * node_.hearing().most_lag(node_.now()), kSettle);
  return none_healthy_ || segments_.dry(node_.now(), hears_none() ? 0us : patience);
}

bool Upstreams::hears_none() const {
  const Time heard =
      std::max(node_.hearing().last_heard(Role::relay), node_.hearing().last_heard(Role::mixer));
  return node_.now() > heard + deadline::kLateUpstream + 2 * node_.hearing().most_slowness(node_.now());
}

void Upstreams::note_late() {
  segments_.awaited(node_.now());
  put_off_steady_if_late();
}

void Upstreams::put_off_steady_if_late() {
  if (!on_time()) steady_from_ = node_.now() + kUpstreamPatience / 2;
}

void Upstreams::note_segment() {
  standbys.earn(1);
  // A refused stream notes nothing until it asks again, so the outage may have lasted until now.
  put_off_steady_if_late();
  segments_.came();
  note_one_healthy();
}

// Other nodes may have just been refused, and try again only after deadline::kAskAgain.
void Upstreams::note_one_healthy() {
  if (std::exchange(none_healthy_, false)) steady_from_ = node_.now() + kUpstreamPatience / 2;
}

void Upstreams::on_peer_health(NodeId peer) {
  const Member* member = node_.fleet().find(peer);
  if (member == nullptr || (member->role != Role::relay && member->role != Role::mixer)) return;
  if (node_.healthy(peer)) {
    last_return_ = node_.now();
    return note_one_healthy();
  }
  // Its next segments will be late, though none is yet.
  if (hears_none()) steady_from_ = node_.now() + kUpstreamPatience / 2;
}

// A rendition is mixed twice from the first node's move to the last. So when too many streams want to go at
// once, each rendition has its turns, which are the same on all nodes.
bool Upstreams::may_go_back(const Rendition& rendition, Index index) {
  constexpr Index kTurnEvery = 8;
  const Time now = node_.now();
  if (now >= held_back_ + kSettle && standbys.take(now, 1, Budget::Reserve::half)) return true;
  if ((index + rendition.battle.nonce + rendition.layout.number()) % kTurnEvery == 0) return true;
  held_back_ = now;
  return false;
}

// The longer the mixers have been full, the less likely a retry is to find room.
Duration Upstreams::note_all_full() {
  ++refused_;
  const Time now = node_.now();
  if (now - std::exchange(last_full_, now) > 2 * kSettle) full_since_ = now;
  return std::clamp((now - full_since_) / 2, deadline::kAskAgain, kSettle);
}

}  // namespace duelcast::delivery
