#include "runtime/node/link_set.h"

#include <set>

#include "contracts/placement/homes.h"

namespace duelcast {

LinkSet::LinkSet(Node& node)
    : node_(node),
      sent_bytes_(node.metrics().counter("link_sent_bytes_total", "Bytes sent to other nodes")),
      received_bytes_(node.metrics().counter("link_received_bytes_total", "Bytes received from other nodes")),
      resets_(node.metrics().counter("link_resets_total", "Sessions with other nodes that ended")),
      pings_(node.metrics().counter("link_pings_total", "Pings and their answers sent to other nodes")),
      check_timer_(node, [this] { check(); }),
      own_timer_(node, [this] { take_own_messages(); }) {
  const auto gauge = [this](const std::string& name, const std::string& help, size_t (*of)(const Link&)) {
    node_.metrics().gauge(name, help, [this, of] { return static_cast<double>(sum(of)); });
  };
  node.metrics().gauge("links_open", "Connected peers", [this] { return static_cast<double>(open_links()); });
  gauge("links_unhealthy", "Peers that are silent or unreachable",
        [](const Link& link) -> size_t { return link.listed() && !link.healthy() ? 1 : 0; });
  gauge("link_queued_bytes", "Bytes that wait to go to other nodes",
        [](const Link& link) { return link.queued(); });
}

size_t LinkSet::sum(size_t (*of)(const Link&)) const {
  size_t total = 0;
  for (const Link& link : links_) total += of(link);
  return total;
}

std::vector<NodeId> LinkSet::take_lossy_peers() {
  std::vector<NodeId> peers;
  for (Link& link : links_) {
    if (!link.abroad() && link.take_loss()) peers.push_back(link.peer());
  }
  if (!peers.empty()) last_loss_ = node_.now();
  return peers;
}

// The longest steady delay that the ways to three machines share. It holds for new links too.
Duration LinkSet::lag() const {
  // A queue that is full to its end is steady too, but drops packets.
  if (node_.now() < last_loss_ + SteadyDelay::kSpan) return 0us;
  std::vector<std::pair<Duration, NodeId>> delays;
  for (const Link& link : links_) {
    if (link.steady_delay() > 0us && link.connected() && !link.abroad() &&
        node_.fleet().find(link.peer()) != nullptr)
      delays.emplace_back(link.steady_delay(), link.peer());
  }
  std::ranges::sort(delays, std::greater());
  std::set<MachineNumber> machines;
  for (const auto& [delay, peer] : delays) {
    machines.insert(node_.fleet().homes().machine_of(peer));
    if (machines.size() == 3) return delay;
  }
  return 0us;
}

std::vector<NodeId> LinkSet::peers_behind(Duration queue) const {
  queue += lag();
  std::vector<NodeId> peers;
  for (const Link& link : links_) {
    if (!link.abroad() && link.queue_delay() > queue) peers.push_back(link.peer());
  }
  return peers;
}

size_t LinkSet::lost_packets() const {
  return sum([](const Link& link) { return link.abroad() ? 0 : link.lost_packets(); });
}

std::vector<LinkPackets> LinkSet::link_packets() const {
  std::vector<LinkPackets> all;
  for (const Link& link : links_) {
    if (link.connected() && !link.abroad())
      all.push_back({link.peer(), link.sent_packets(), link.lost_packets()});
  }
  return all;
}

size_t LinkSet::doubtful_resends() const {
  return sum([](const Link& link) { return link.abroad() ? 0 : link.doubtful_resends(); });
}

size_t LinkSet::open_links() const {
  return sum([](const Link& link) -> size_t { return link.connected() ? 1 : 0; });
}

void LinkSet::review(const std::function<bool(NodeId)>& moved) {
  watch();
  // NOLINTNEXTLINE(modernize-loop-convert): the deque can grow meanwhile.
  for (size_t i = 0; i < links_.size(); ++i) {
    Link& each = links_[i];
    if (each.connected() && moved(each.peer()))
      each.end_session(each.listed() ? "it has moved to another address" : "it has left the fleet");
  }
}

Link& LinkSet::link(NodeId peer) {
  Link*& found = by_peer_[peer];
  if (found == nullptr) found = &links_.emplace_back(*this, peer);
  return *found;
}

void LinkSet::send(NodeId to, Bytes message) {
  if (to == node_.id()) {
    own_messages_.push_back(std::move(message));
    own_timer_.set_soon();
  } else if (Link& chosen = link(to); chosen.send(std::move(message))) {
    unflushed_.push_back(&chosen);
  }
}

void LinkSet::take_own_messages() {
  for (const Bytes& message : std::exchange(own_messages_, {})) {
    node_.receive(node_.id(), message);
  }
}

size_t LinkSet::queued(NodeId to) const {
  const auto found = by_peer_.find(to);
  return found == by_peer_.end() ? 0 : found->second->queued();
}

bool LinkSet::healthy(NodeId peer) const {
  const auto found = by_peer_.find(peer);
  return found == by_peer_.end() || found->second->healthy();
}

void LinkSet::flush() {
  // NOLINTNEXTLINE(modernize-loop-convert): a full queue resets its link, and the node may then send more.
  for (size_t i = 0; i < unflushed_.size(); ++i) unflushed_[i]->flush();
  unflushed_.clear();
}

// One timer serves all links, so their pings share a wake-up. It rests while none is open or unhealthy.
void LinkSet::check() {
  const Time now = node_.now();
  const Duration late = now - check_due_;
  const Duration stalled = late > Link::kCheckPeriod ? late : 0us;
  node_.hearing().note_stall(now, stalled);
  Time next = kNever;
  // NOLINTNEXTLINE(modernize-loop-convert): the deque can grow meanwhile.
  for (size_t i = 0; i < links_.size(); ++i) next = std::min(next, links_[i].check(now, stalled));
  redial(now);
  if (!check_timer_.pending() || next < check_due_) check_timer_.set(check_due_ = next);
}

// Links with messages go first. The scouts go round all, since the peers of those may be dead.
void LinkSet::redial(Time now) {
  if (redials_.size() > ration_.left()) {
    std::ranges::stable_sort(redials_, {}, &Link::last_dial);
    if (ration_.take_scout(now)) {
      redials_.front()->dial(now);
      redials_.erase(redials_.begin());
    }
    std::ranges::stable_partition(redials_, [](const Link* link) { return link->queued() > 0; });
  }
  for (Link* link : std::exchange(redials_, {})) {
    if (ration_.take()) link->dial(now);
  }
}

void LinkSet::watch() {
  const Time now = node_.now();
  if (!check_timer_.pending() || check_due_ > now + Link::kCheckPeriod) check_timer_.set(check_due_ = now);
}

}  // namespace duelcast
