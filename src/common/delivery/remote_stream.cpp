#include "common/delivery/remote_stream.h"

#include <algorithm>
#include <ranges>

#include "contracts/model/deadlines.h"
#include "contracts/placement/placement.h"

namespace duelcast::delivery {
namespace {

constexpr Duration kPatience = Upstreams::kPatience;
// So many other choices are pinged for a late upstream. For a failed one, all are if those are silent too.
constexpr size_t kReach = 2;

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
  replace_upstream();
}

void RemoteStream::stop() {
  end_lateness();
  deadline_.cancel();
  unsubscribe(upstream_);
  unsubscribe(second_);
}

void RemoteStream::fetch(Index index) {
  node_.send(upstream_, Fetch{rendition(), index});
  // After the last cut, only a fetch can be late.
  if (!deadline_.pending()) expect(node_.now() + head()->period());
}

void RemoteStream::tell_interest() {
  const Interest now = interest();
  Interest& told = demand_.interest;
  const bool alike =
      now.viewers == told.viewers || (now.viewers < 2 * told.viewers && told.viewers < 2 * now.viewers);
  if (upstream_ == NodeId::none || readers() == 0 ||
      (alike && now.fixed == told.fixed && now.resting == told.resting && now.standby == told.standby))
    return;
  node_.send(upstream_, Interested{rendition(), told = now});
}

bool RemoteStream::coming(Index index) const { return find(index) != nullptr || promised(); }

void RemoteStream::handle(NodeId from, const Subscribed& message) {
  const Head head{message.newest, message.last, message.segment_ms,
                  upstreams_.clocks.place(from, message.cut)};
  if (from == second_) {
    hear_second(head);
  } else if (from == upstream_ && (!message.heads_only || rendition().layout.is_bridge())) {
    demand_ = {Need::running, false, message.from, demand_.interest};
    accepted(head, message.from);
    on_progress(head.cut_at + (message.from > head.newest ? head.period() : 0us));
  }
}

void RemoteStream::handle(NodeId from, const Deliver& message) {
  const bool awaited = message.index >= demand_.from;
  if (awaited) demand_.from = message.index + 1;
  const Time cut_at = upstreams_.clocks.place(from, message.cut);
  // A first segment may be most of a period old, so it does not show when the next is due.
  const bool in_step = sourced() && (message.index > head()->newest || head()->last);
  if (in_step || (sourced() && cut_at > node_.now() - head()->period())) upstreams_.note_segment();
  store(message.index, {{message.frame}, message.mixer, message.last, node_.now(), cut_at, message.sizes});
  tell_interest();
  if (sourced() && (awaited || head()->last))
    on_progress((in_step ? node_.now() : cut_at) + head()->period());
}

void RemoteStream::handle(NodeId from, const Coming& /*message*/) {
  if (from == upstream_ && late_) upstreams_.lateness(from, rendition()).promised = node_.now();
}

void RemoteStream::handle(NodeId from, const Refuse& message) {
  if (from != upstream_ && from != second_) return;
  if (message.index) {
    demand_.from = std::max(demand_.from, *message.index + 1);
    return out_of_window(*message.index);
  }
  const bool by_second = from == second_;
  (by_second ? second_ : upstream_) = NodeId::none;
  if (!is_transient(message.code) && message.code != Code::unsupported) return give_up(message.code);
  // A relay has asked every mixer already.
  if (message.code == Code::overloaded && is_relay(from)) return by_second ? void() : give_up(message.code);
  if (message.code == Code::unavailable && is_relay(from)) upstreams_.note_stranded_relay();
  walk_.met_full |= message.code == Code::overloaded || message.code == kBusy;
  if (message.code == kBusy) walk_.busy.push_back(from);
  if (!has(walk_.asked, from)) walk_.asked.push_back(from);
  by_second ? replace_second() : replace_upstream();
}

void RemoteStream::on_reset(NodeId peer) {
  if (peer == second_) {
    second_ = NodeId::none;
    if (late_) late_->asked_second = kNever;
  } else if (peer == upstream_) {
    if (!late() || second_ == NodeId::none) ++upstreams_.moves;
    upstream_ = NodeId::none;
    start(demand_);
  }
}

bool RemoteStream::promised() const {
  return late_ && node_.now() < late_->since + kPatience &&
         node_.now() < upstreams_.lateness(late_->of, rendition()).promised + deadline::kLateUpstream;
}

void RemoteStream::hear_second(const Head& offered) {
  if (!sourced() || (late_ ? offered.last : offered.newest >= head()->newest)) return take_second();
  if (!late_ || offered.newest < demand_.from) return;
  // After an outage further up, both get the cut at about the same time, however old it is.
  const bool had_it = late_->asked_second != kNever && node_.now() < late_->asked_second + Upstreams::kLook;
  const Time cut_at = offered.newest > demand_.from ? kLongAgo : offered.cut_at;
  late_->second_has = std::min(late_->second_has, had_it ? cut_at : node_.now());
  if (second_is_ahead()) take_second();
}

bool RemoteStream::second_is_ahead() const {
  return second_ != NodeId::none && !promised() && late_->second_has <= node_.now() - deadline::kLateUpstream;
}

bool RemoteStream::is_relay(NodeId id) const {
  const Member* member = node_.fleet().find(id);
  return member != nullptr && member->role == Role::relay;
}

NodeId RemoteStream::best_choice() const {
  const auto best = std::ranges::find_if(choices_, [&](NodeId id) { return node_.healthy(id); });
  return best == choices_.end() ? NodeId::none : *best;
}

// The healthy choices that this walk has not asked, the best first.
std::vector<NodeId> RemoteStream::unasked() const {
  std::vector<NodeId> nodes = choices_;
  std::erase_if(nodes, [&](NodeId id) { return !node_.healthy(id) || has(walk_.asked, id); });
  return nodes;
}

// Those that may stand by. A stream leaves its tier only once that has failed, or a wide battle's would send
// every machine to its home.
std::vector<NodeId> RemoteStream::candidates() const {
  std::vector<NodeId> nodes = unasked();
  const auto in_tier = [&](NodeId id) { return is_relay(id) == is_relay(upstream_); };
  const bool tier_works = node_.healthy(upstream_) || std::ranges::any_of(nodes, in_tier);
  if (tier_works && !upstreams_.doubts_relays()) std::erase_if(nodes, std::not_fn(in_tier));
  const Upstreams::Lateness& shared = upstreams_.lateness(late_->of, rendition());
  if (node_.now() < shared.beaten + Upstreams::kSettle)
    std::ranges::stable_partition(nodes, [&](NodeId id) { return !has(shared.no_better, id); });
  return nodes;
}

// A walk asks up to `longest` nodes, and then the busy ones again. A relay has no more room than the mixers.
NodeId RemoteStream::next_in_walk(size_t longest) {
  if (!walk_.insists && walk_.asked.size() < longest) {
    for (const NodeId id : late() ? candidates() : unasked()) {
      if (!walk_.met_full || !is_relay(id)) return id;
    }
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
  if (late_) late_->second_has = kNever;
  if (peer == upstream_) demand_.interest = interest();
  node_.send(
      peer, Subscribe{rendition(), {demand_.need, walk_.insists, demand_.from, interest()}, peer == second_});
}

void RemoteStream::unsubscribe(NodeId& slot) {
  if (slot != NodeId::none) node_.send(std::exchange(slot, NodeId::none), Unsubscribe{rendition()});
}

void RemoteStream::replace_upstream() {
  if (late() && second_ != NodeId::none) return take_second();
  unsubscribe(second_);
  move_to(next_in_walk(choices_.size()));
}

void RemoteStream::move_to(NodeId peer) {
  interrupted();
  subscribe(upstream_, peer);
  expect(node_.now());
  if (peer == NodeId::none) deadline_.set_soon();
}

void RemoteStream::replace_second() {
  if (late()) {
    // In an overload everything is late, and long walks would have every mixer fetch every battle's chunks.
    const size_t longest = upstreams_.answers(upstream_) ? 1 + kReach : choices_.size();
    return subscribe(second_, next_in_walk(longest));
  }
  const std::vector<NodeId> nodes = unasked();
  if (!nodes.empty() && nodes.front() != upstream_) subscribe(second_, nodes.front());
}

void RemoteStream::take_second() {
  if (late()) {
    ++upstreams_.moves;
    Upstreams::Lateness& shared = upstreams_.lateness(late_->of, rendition());
    if (node_.now() >= std::exchange(shared.beaten, node_.now()) + Upstreams::kSettle)
      shared.no_better = walk_.asked;
    std::erase(shared.no_better, second_);
    home_ = NodeId::none;
    settled_at_ = node_.now() + Upstreams::kSettle;
  }
  unsubscribe(upstream_);
  move_to(std::exchange(second_, NodeId::none));
}

// A relay gets one more look, in which it can replace its own upstream.
void RemoteStream::expect(Time due) {
  end_lateness();
  deadline_.set(std::max(due, node_.now()) + Upstreams::kLook * (is_relay(upstream_) ? 2 : 1));
}

void RemoteStream::on_progress(Time next_due) {
  if (late()) unsubscribe(second_);
  if (second_ == NodeId::none) walk_ = {};
  expect(next_due);
  // Just after a segment, a move wastes no work.
  if (node_.now() < settled_at_ || node_.in_doubt() || best_choice() == home_) return;
  home_ = best_choice();
  settled_at_ = node_.now() + Upstreams::kSettle;
  unsubscribe(second_);
  walk_ = {};
  replace_second();
}

void RemoteStream::on_deadline() {
  // Those below a relay may have ways that it lacks, so they are told before its sessions end.
  const bool stranded = node_.self().role == Role::relay && late() &&
                        node_.now() >= late_->since + kPatience && best_choice() == NodeId::none;
  if (upstream_ == NodeId::none || stranded) {
    if (walk_.met_full) return give_up(Code::overloaded, upstreams_.note_all_full());
    upstreams_.note_late();
    if (best_choice() == NodeId::none) upstreams_.note_none_healthy();
    return give_up(Code::unavailable);
  }
  if (sourced() && head()->last && demand_.from > head()->newest && !fetching()) {
    end_lateness();
    return unsubscribe(second_);
  }
  if (late() && second_is_ahead()) return take_second();
  if (!late()) begin_lateness();
  upstreams_.note_late();
  if (acts_on_lateness()) ask_second();
  deadline_.set_in(Upstreams::kLook * (node_.in_doubt() ? 4 : 1));
}

void RemoteStream::begin_lateness() {
  late_ = Lateness{.since = node_.now(), .of = upstream_};
  // A better choice that has not confirmed by now is of no use, and stays among those asked.
  if (second_ != NodeId::none) home_ = NodeId::none;
  unsubscribe(second_);
  if (!has(walk_.asked, upstream_)) walk_.asked.push_back(upstream_);
}

void RemoteStream::end_lateness() {
  if (!late()) return;
  Upstreams::Lateness& shared = upstreams_.lateness(late_->of, rendition());
  if (shared.scout == rendition()) shared.scout.reset();
  late_.reset();
}

// All of an upstream's late streams act if it is silent or has just been beaten. Otherwise one does.
bool RemoteStream::acts_on_lateness() {
  const Time now = node_.now();
  if (!node_.healthy(upstream_)) return true;
  const bool answers = upstreams_.answers(upstream_);
  if (node_.in_doubt()) {
    // Should the next choice have failed too, that is then known as soon.
    if (const auto nodes = candidates(); !answers && !node_.hearing().deaf() && !nodes.empty())
      upstreams_.answers(nodes.front());
    return false;
  }
  Upstreams::Lateness& shared = upstreams_.lateness(upstream_, rendition());
  if (!shared.scout || now >= shared.scouted + (1 + kReach) * kPatience) {
    shared.scout = rendition();
    shared.scouted = now;
  }
  const bool scouts = shared.scout == rendition();
  if (scouts && now < late_->since + kPatience) node_.send(upstream_, Poll{rendition(), demand_.from});
  if (scouts || !answers || now < shared.beaten + Upstreams::kSettle) return true;
  unsubscribe(second_);
  late_->asked_second = kNever;
  return false;
}

void RemoteStream::ask_second() {
  const Time now = node_.now();
  Time& asked = late_->asked_second;
  if (second_ != NodeId::none && !node_.healthy(second_)) asked = kNever;
  if (asked != kNever && now < asked + kPatience) return;

  const std::vector<NodeId> nodes = candidates();
  if (nodes.empty()) walk_ = {.asked = {upstream_, second_}};
  late_->looked = std::min(late_->looked, now);
  const bool first_look = late_->looked == now;
  const bool widely = !node_.healthy(upstream_) && !node_.in_doubt() && !first_look;
  for (const NodeId id : nodes | std::views::take(widely ? nodes.size() : kReach)) {
    if (!upstreams_.answers(id) || first_look) continue;
    if (promised()) return;
    ++upstreams_.second_asks;
    asked = now;
    unsubscribe(second_);
    return subscribe(second_, id);
  }
}

void RemoteStream::give_up(Code code, Duration remember) {
  stop();
  refused(code, remember);
}

}  // namespace duelcast::delivery
