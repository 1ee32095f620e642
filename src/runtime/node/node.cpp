#include "runtime/node/node.h"

#include <spdlog/spdlog.h>

#include "base/hash.h"
#include "runtime/node/complaints.h"

namespace duelcast {

void Timer::set(Time when) {
  unlink();
  when_ = when;
  if (when == kNever) return;
  Node::Recent& recent = node_.recent(when);
  if (recent.when != when) {
    auto& timers = node_.timers_[when];
    if (!timers) timers = std::make_unique<Node::Timers>();
    recent = {when, timers.get()};
  }
  recent.timers->push_back(*this);
}

void Timer::set_in(Duration delay) { set(node_.now() + delay); }

void Timer::set_by(Time when) {
  if (!pending() || when < when_) set(when);
}

void Timer::set_soon() { set_by(node_.now()); }

Part::Part(Node& node) : node_(node) { node_.parts_.push_back(this); }

Part::~Part() { std::erase(node_.parts_, this); }

Node::Node(World& world, FleetPtr fleet, NodeId id) : world_(world), fleet_(std::move(fleet)), id_(id) {
  hearing_.set_fleet(*fleet_, id_);
  metrics_.gauge("in_doubt", "1 while so many peers are or were silent that this node moves no work",
                 [this] { return in_doubt() ? 1 : 0; });
  metrics_.gauge("format", "The fleet's format, as far as this node knows", [this] { return format(); });
}

void Node::raise_format(Format format) {
  if (format > kFormat) return on_outdated(format);
  if (format <= kFirstSharedFormat || format < format_.number) return;
  if (format > format_.number) spdlog::info("the fleet has format {}", format);
  format_ = {format, true};
}

void Node::receive(NodeId from, const Bytes& message) {
  wire::Reader reader(message);
  const auto type = reader.get<uint16_t>();
  const FleetFormat theirs = FleetFormat::of(type);
  if (theirs.finalized) raise_format(theirs.number);
  const auto handler = handlers_.find(type & ~FleetFormat::kTypeBits);
  if (handler == handlers_.end()) return;
  // A message without fields is the same in every format, so a node can always ask for the fleet's.
  if (theirs.number > kFormat && !reader.rest().empty()) {
    throw Refusal(Code::unsupported, fmt::format("it writes format {}, and this release reads {} to {}",
                                                 theirs.number, kFirstSharedFormat, kFormat));
  }
  handler->second(from, reader.in_format(theirs.number));
}

Node::Recent& Node::recent(Time when) {
  return recent_[mix64(when.time_since_epoch().count(), 0) % recent_.size()];
}

Time Node::next_timer() {
  for (; !timers_.empty() && timers_.begin()->second->empty(); timers_.erase(timers_.begin()))
    recent(timers_.begin()->first) = {};
  return timers_.empty() ? kNever : timers_.begin()->first;
}

// Each of the next three owners gets one step further, so none of these loads waits for another.
void Node::prefetch_due(Time now) const {
  constexpr size_t kBeforeTimer = 48;
  constexpr size_t kAfterTimer = 1152;
  int place = 0;
  for (auto next = timers_.begin(); next != timers_.end() && next->first <= now; ++next) {
    for (const Timer& timer : *next->second) {
      if (++place == 3) return prefetch_around(&timer, kBeforeTimer, kAfterTimer);
      if (timer.owner_ != nullptr)
        timer.owner_->prefetch_parts(place == 1 ? Prefetching::Reach::far : Prefetching::Reach::near);
    }
  }
}

Time Node::run_timers() {
  const Time start = now();
  world_.missed.look(start, world_.wall_ms());
  cpu_.look(start, busy_);
  while (next_timer() <= start) {
    Timer& timer = timers_.begin()->second->front();
    timer.unlink();
    if (timer.owner_ != nullptr) prefetch_due(start);
    timer.fire_();
  }
  return next_timer();
}

void Node::peer_health_changed(NodeId peer) {
  if (healthy(peer)) hearing_.note_return(now(), peer);
  complain_about_cell_of(*this, peer);
  for (Part* part : parts_) part->on_peer_health(peer);
}

void Node::peer_reset(NodeId peer) {
  for (Part* part : parts_) part->on_peer_reset(peer);
}

void Node::change_fleet(FleetPtr fleet) {
  invariant(fleet->find(id_) != nullptr, "a node stays in its fleet");
  fleet_ = std::move(fleet);
  hearing_.set_fleet(*fleet_, id_);
  for (Part* part : parts_) part->on_fleet_change();
}

}  // namespace duelcast
