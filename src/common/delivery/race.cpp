#include "common/delivery/race.h"

#include <algorithm>
#include <ranges>

#include "contracts/placement/homes.h"

namespace duelcast::delivery {

Race::Race(Node& node, Upstreams& upstreams, const Rendition& rendition, NodeId upstream)
    : node_(node), upstreams_(upstreams), rendition_(rendition), upstream_(upstream), since_(node.now()) {}

Race::~Race() {
  if (shared().scout == rendition_) shared().scout.reset();
}

bool Race::promised() const {
  // Another relay could only ask the same mixers.
  const Member* member = node_.fleet().find(upstream_);
  const bool deputy = member != nullptr && member->role == Role::relay && !upstreams_.slow(upstream_);
  return (deputy || !long_lasting()) &&
         node_.now() < shared().promised + deadline::kLateUpstream + distance();
}

void Race::order(std::vector<NodeId>& candidates) const {
  // What slows a node down mostly slows its whole machine.
  if (upstreams_.slow(upstream_) && node_.fleet().find(upstream_) != nullptr) {
    const Homes& homes = node_.fleet().homes();
    std::ranges::stable_partition(
        candidates, [&](NodeId id) { return homes.machine_of(id) != homes.machine_of(upstream_); });
  }
  const Upstreams::Lateness& group = shared();
  if (node_.now() >= group.beaten + deadline::kSettle) return;
  std::ranges::stable_partition(candidates,
                                [&](NodeId id) { return std::ranges::count(group.no_better, id) == 0; });
}

NodeId Race::look(Index awaited, NodeId second, const std::vector<NodeId>& candidates, bool fresh) {
  const Time now = node_.now();
  if (node_.healthy(upstream_) && node_.in_doubt()) {
    if (upstreams_.answers(upstream_) || !upstreams_.owes_pong(upstream_) || node_.hearing().deaf() ||
        candidates.empty())
      return second;
    // Should the next choice have failed too, that is then known as soon.
    upstreams_.answers(candidates.front());
    // A join or a tap cannot wait until the doubt is over.
    if (!fresh || second != NodeId::none || now < since_ + Hearing::kSilence || !pay(Cause::slowness, 1))
      return second;
    ++upstreams_.second_asks;
    return candidates.front();
  }
  const Cause why = cause(awaited);
  if (why == Cause::none || (second != NodeId::none && !node_.healthy(second))) note_second_gone();
  if (why == Cause::none) return NodeId::none;
  if (asked_ > now - deadline::kUpstreamPatience && asked_ != kNever) return second;

  if (promised() || !pay(why, 0)) return second;
  const NodeId next = first_that_answers(candidates);
  if (next == NodeId::none || !pay(why, 1)) return second;
  ++upstreams_.second_asks;
  asked_ = now;
  for_slowness_ = why == Cause::slowness;
  rescuing_ = false;
  return next;
}

NodeId Race::rescuer(Time cut_at, NodeId second, std::vector<NodeId> candidates) {
  if (rescuing_ || !node_.healthy(upstream_) || node_.in_doubt() || !at_risk(cut_at)) return NodeId::none;
  if (second != NodeId::none && node_.healthy(second)) candidates.insert(candidates.begin(), second);
  std::erase_if(candidates, [&](NodeId id) { return upstreams_.crowded(id) || upstreams_.shunned(id); });
  order(candidates);
  const NodeId next = first_that_answers(candidates);
  if (next == NodeId::none) return next;
  ++upstreams_.second_asks;
  asked_ = node_.now();
  for_slowness_ = rescuing_ = true;
  return next;
}

// A crowded node offers its late streams itself, with their pictures, until it has to drop those.
bool Race::at_risk(Time cut_at) const {
  const Duration age = node_.now() - cut_at - distance();
  if (upstreams_.slow(upstream_) || upstreams_.shunned(upstream_)) return age >= deadline::kPlayerBuffer;
  return upstreams_.crowded(upstream_) && age >= deadline::kLatePicture;
}

Race::Cause Race::cause(Index awaited) {
  if (!node_.healthy(upstream_)) return Cause::plain;
  const Time now = node_.now();
  const bool slow = upstreams_.slow(upstream_);
  // Being asked is work for it too.
  if (slow && now < upstreams_.last_ping(upstream_) + deadline::kAskAgain) return Cause::slowness;
  const bool answers = upstreams_.answers(upstream_);
  const bool scout = scouts();
  if (scout) upstreams_.ask_after(upstream_, rendition_, awaited);
  if (slow || now < shared().promised + deadline::kAskAgain + distance()) return Cause::slowness;
  if (!answers || now < shared().beaten + deadline::kSettle) return Cause::plain;
  return scout ? Cause::scouting : Cause::none;
}

// One of an upstream's late streams from each shard finds out for all of them. It keeps that place for as
// long as it needs to try the choices in its reach.
bool Race::scouts() {
  Upstreams::Lateness& group = shared();
  if (!group.scout || node_.now() >= group.scouted + (1 + kReach) * deadline::kUpstreamPatience) {
    group.scout = rendition_;
    group.scouted = node_.now();
  }
  return group.scout == rendition_;
}

bool Race::pay(Cause cause, size_t standbys) {
  const auto reserve = cause == Cause::slowness ? Budget::Reserve::half : Budget::Reserve::none;
  return cause == Cause::plain || upstreams_.standbys.take(node_.now(), standbys, reserve);
}

// The first call only pings, which gives the upstream one look to answer. No slow node stands in for another.
NodeId Race::first_that_answers(const std::vector<NodeId>& candidates) {
  const bool first = !std::exchange(pinged_, true);
  const bool widely = !first && !node_.healthy(upstream_) && !node_.in_doubt();
  const bool only_prompt = node_.healthy(upstream_) && upstreams_.slow(upstream_);
  for (const NodeId id : candidates | std::views::take(widely ? candidates.size() : kReach)) {
    if (only_prompt && upstreams_.slow(id)) continue;
    if (upstreams_.answers(id) && !first) return id;
    if (node_.hearing().is_abroad(id) && !upstreams_.owes_pong(id) && is_forfeit_to(id)) return id;
    // Beside an upstream that lives, each choice gets a look to answer before a link to the next is opened.
    if (node_.healthy(upstream_) && node_.healthy(id) && !upstreams_.slow(id) && !upstreams_.owes_pong(id))
      break;
  }
  return NodeId::none;
}

void Race::note_offer(Index awaited, const Head& offered) {
  if (offered.newest < awaited) return;
  const Time now = node_.now();
  if (asked_ != kNever && now < asked_ + deadline::kLook) {
    second_has_ = std::min(second_has_, offered.newest > awaited ? kLongAgo : offered.cut_at);
    return;
  }
  // It had to wait for the cut too, however old that is. Nodes come back from a common outage one by one, and
  // the first must not draw the others' work, so the upstream gets about as long again.
  const Duration common = node_.healthy(upstream_) ? now - since_ - 2 * deadline::kLateUpstream : 0us;
  second_has_ = std::min(second_has_, now + std::clamp<Duration>(common, 0us, deadline::kUpstreamPatience));
}

bool Race::second_is_ahead() const {
  return (rescuing_ || !promised()) && second_has_ <= node_.now() - deadline::kLateUpstream;
}

bool Race::is_forfeit_to(NodeId other) const {
  const Hearing& hearing = node_.hearing();
  if (!node_.healthy(upstream_))
    return node_.fleet().homes().is_abroad(node_.id(), rendition_.battle.shard.cell);
  return hearing.is_abroad(other) && !hearing.is_abroad(upstream_) && upstreams_.owes_pong(upstream_);
}

void Race::note_win(NodeId winner, const std::vector<NodeId>& tried) {
  ++upstreams_.moves;
  if (!for_slowness_) upstreams_.standbys.refill();
  Upstreams::Lateness& group = shared();
  if (node_.now() >= std::exchange(group.beaten, node_.now()) + deadline::kSettle) group.no_better = tried;
  std::erase(group.no_better, winner);
}

}  // namespace duelcast::delivery
