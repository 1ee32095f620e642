#include "delivery/remote_stream.h"

#include <algorithm>
#include <ranges>

#include "delivery/placement.h"
#include "model/deadlines.h"

namespace duelcast::delivery {
namespace {

// A late stream looks this often. Its first look only pings.
constexpr Duration kLook = deadline::kLateUpstream / 2;
// While none of the nodes that it pings answers, it pings twice as many.
constexpr size_t kFirstReach = 2;
constexpr size_t kWidestReach = 64;

bool has(const std::vector<NodeId>& nodes, NodeId id) { return std::ranges::find(nodes, id) != nodes.end(); }

}  // namespace

RemoteStream::RemoteStream(Streams& streams, Upstreams& upstreams, const Rendition& rendition,
                           std::vector<NodeId> choices)
    : Stream(streams, rendition),
      upstreams_(upstreams),
      choices_(std::move(choices)),
      deadline_(node_, [this] { on_deadline(); }) {}

void RemoteStream::start(Demand demand) {
  demand_ = demand;
  walk_ = {};
  home_ = best_choice();
  settled_at_ = node_.now() + Upstreams::kSettle;
  replace_upstream();
}

void RemoteStream::stop() {
  reach_ = 0;
  deadline_.cancel();
  unsubscribe(upstream_);
  unsubscribe(second_);
}

void RemoteStream::fetch(Index index) {
  node_.send(upstream_, Fetch{rendition(), index});
  // After the last cut, only a fetch can be late.
  if (!deadline_.pending()) expect(head()->period());
}

void RemoteStream::handle(NodeId from, const Subscribed& message) {
  const Head offered{message.newest, message.last, message.segment_ms,
                     upstreams_.clocks.place(from, message.cut)};
  if (from == second_) {
    // In a race for a picture, only the picture counts.
    const bool racing = late() && !offered.last;
    const bool ahead = sourced() && rendition().layout.is_bridge() && offered.newest > head()->newest;
    if (sourced() && !ahead && (racing || offered.newest < head()->newest)) return;
    take_second();
  }
  if (from != upstream_) return;
  demand_ = {Need::running, false, message.from};
  accepted(offered, message.from);
  on_progress();
}

void RemoteStream::handle(NodeId from, const Deliver& message) {
  const bool fresh = sourced() && message.index > head()->newest;
  const bool wins = from == second_ && sourced() && (fresh || (!late() && message.index == head()->newest));
  demand_.from = std::max(demand_.from, message.index + 1);
  store(message.index, {{message.frame},
                        message.mixer,
                        message.last,
                        node_.now(),
                        upstreams_.clocks.place(from, message.cut)});
  if (wins) {
    take_second();
    accepted(*head(), message.index + 1);
  }
  if (fresh || (sourced() && head()->last)) on_progress();
}

void RemoteStream::handle(NodeId from, const Refuse& message) {
  if (from != upstream_ && from != second_) return;
  if (message.index) return out_of_window(*message.index);
  const bool by_second = from == second_;
  (by_second ? second_ : upstream_) = NodeId::none;
  if (!is_transient(message.code) && message.code != Code::unsupported) return give_up(message.code);
  // A relay has asked every mixer already.
  if (message.code == Code::overloaded && is_relay(from)) return by_second ? void() : give_up(message.code);
  walk_.met_full |= message.code == Code::overloaded || message.code == kBusy;
  if (message.code == kBusy) walk_.busy.push_back(from);
  if (!has(walk_.asked, from)) walk_.asked.push_back(from);
  by_second ? replace_second() : replace_upstream();
}

void RemoteStream::on_reset(NodeId peer) {
  if (peer == second_) {
    second_ = NodeId::none;
    asked_at_ = kNever;
  } else if (peer == upstream_) {
    ++upstreams_.moves;
    upstream_ = NodeId::none;
    start(demand_);
  }
}

bool RemoteStream::is_relay(NodeId id) const {
  const Member* member = node_.fleet().find(id);
  return member != nullptr && member->role == Role::relay;
}

NodeId RemoteStream::best_choice() const {
  const auto best = std::ranges::find_if(choices_, [&](NodeId id) { return node_.healthy(id); });
  return best == choices_.end() ? NodeId::none : *best;
}

// The healthy nodes that this walk has not asked, the best first.
std::vector<NodeId> RemoteStream::unasked(bool beyond_choices) const {
  std::vector<NodeId> nodes = choices_;
  const auto add = [&](Role role, size_t most) {
    std::ranges::copy_if(rank_for(node_.fleet(), role, rendition().battle, most), std::back_inserter(nodes),
                         [&](NodeId id) { return !has(choices_, id); });
  };
  if (beyond_choices && node_.self().role == Role::edge) add(Role::relay, kFirstReach);
  if (beyond_choices) add(Role::mixer, SIZE_MAX);
  std::erase_if(nodes, [&](NodeId id) { return !node_.healthy(id) || has(walk_.asked, id); });
  return nodes;
}

// A walk asks up to `longest` nodes, and then the busy ones again. Full mixers do not send it beyond its
// choices.
NodeId RemoteStream::next_in_walk(size_t longest) {
  if (!walk_.insists && walk_.asked.size() < longest) {
    std::vector<NodeId> nodes = unasked(false);
    if (nodes.empty() && !walk_.met_full) nodes = unasked(true);
    if (!nodes.empty()) return nodes.front();
  }
  if (walk_.busy.empty()) return NodeId::none;
  walk_.insists = true;
  const NodeId next = walk_.busy.front();
  walk_.busy.erase(walk_.busy.begin());
  return next;
}

void RemoteStream::subscribe(NodeId& slot, NodeId peer) {
  slot = peer;
  if (peer == NodeId::none) return;
  if (!has(walk_.asked, peer)) walk_.asked.push_back(peer);
  node_.send(peer, Subscribe{rendition(), {demand_.need, walk_.insists, demand_.from}});
}

void RemoteStream::unsubscribe(NodeId& slot) {
  if (slot != NodeId::none) node_.send(std::exchange(slot, NodeId::none), Unsubscribe{rendition()});
}

// A second that is asked again says again where it stands.
void RemoteStream::replace_upstream() {
  interrupted();
  if (!late()) unsubscribe(second_);
  if (second_ != NodeId::none) home_ = NodeId::none;
  subscribe(upstream_,
            second_ != NodeId::none ? std::exchange(second_, NodeId::none) : next_in_walk(kMostChoices));
  expect(0us);
  if (upstream_ == NodeId::none) deadline_.set_soon();
}

void RemoteStream::replace_second() {
  if (late()) {
    // In an overload everything is late, and long walks would have every mixer fetch every battle's chunks.
    const size_t longest = upstreams_.answers(upstream_) ? 1 + kFirstReach : kMostChoices;
    return subscribe(second_, next_in_walk(longest));
  }
  const std::vector<NodeId> nodes = unasked(false);
  if (!nodes.empty() && nodes.front() != upstream_) subscribe(second_, nodes.front());
}

void RemoteStream::take_second() {
  if (late()) {
    ++upstreams_.moves;
    home_ = NodeId::none;
    settled_at_ = node_.now() + Upstreams::kSettle;
  }
  unsubscribe(upstream_);
  std::swap(upstream_, second_);
  interrupted();
}

// A relay gets one more look, in which it can replace its own upstream.
void RemoteStream::expect(Duration due_in) {
  reach_ = 0;
  deadline_.set_in(due_in + kLook * (is_relay(upstream_) ? 2 : 1));
}

void RemoteStream::on_progress() {
  if (late()) unsubscribe(second_);
  if (second_ == NodeId::none) walk_ = {};
  expect(head()->period());
  // Just after a segment, a move wastes no work.
  if (node_.now() < settled_at_ || best_choice() == home_) return;
  home_ = best_choice();
  settled_at_ = node_.now() + Upstreams::kSettle;
  unsubscribe(second_);
  walk_ = {};
  replace_second();
}

void RemoteStream::on_deadline() {
  if (upstream_ == NodeId::none)
    return walk_.met_full ? give_up(Code::overloaded, upstreams_.note_all_full())
                          : give_up(Code::unavailable);
  if (sourced() && head()->last && !fetching()) {
    reach_ = 0;
    return unsubscribe(second_);
  }
  deadline_.set_in(kLook);
  if (late()) return ask_second();
  // A better choice that has not confirmed by now is of no use in the race. It stays among those asked.
  if (second_ != NodeId::none) home_ = NodeId::none;
  unsubscribe(second_);
  if (!has(walk_.asked, upstream_)) walk_.asked.push_back(upstream_);
  reach_ = kFirstReach;
  asked_at_ = kNever;
  upstreams_.answers(upstream_);
  const std::vector<NodeId> nodes = unasked(false);
  for (const NodeId id : nodes | std::views::take(reach_)) upstreams_.answers(id);
}

void RemoteStream::ask_second() {
  if (second_ != NodeId::none && !node_.healthy(second_)) asked_at_ = kNever;
  if (asked_at_ != kNever && node_.now() < asked_at_ + Upstreams::kSettle / 2) return;
  using Reason = Upstreams::Reason;
  const bool heard = node_.healthy(upstream_) && upstreams_.answers(upstream_);
  const auto reason = asked_at_ != kNever ? Reason::still_late : heard ? Reason::late : Reason::silent;

  const std::vector<NodeId> nodes = unasked(reach_ > choices_.size());
  if (nodes.empty() && reach_ > choices_.size()) walk_ = {.asked = {upstream_, second_}};
  for (const NodeId id : nodes | std::views::take(reach_)) {
    if (!upstreams_.answers(id)) continue;
    // A failed upstream makes no second copy, so leaving it is free.
    if (node_.healthy(upstream_) && !upstreams_.may_ask(reason, siblings())) return;
    ++upstreams_.second_asks;
    asked_at_ = node_.now();
    unsubscribe(second_);
    return subscribe(second_, id);
  }
  reach_ = std::min(2 * reach_, kWidestReach);
}

void RemoteStream::give_up(Code code, Duration remember) {
  stop();
  refused(code, remember);
}

}  // namespace duelcast::delivery
