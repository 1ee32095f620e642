#include "stage/commands/watchers.h"

#include <ranges>

#include "contracts/placement/homes.h"

namespace duelcast::stage {
namespace {

constexpr Duration kRetry = 200ms;

// An ingest node watches for the hosts' call, so the close need not hear from it.
bool may_have_voters(const Node& node, NodeId watcher) {
  const Member* member = node.fleet().find(watcher);
  return member == nullptr || member->role != Role::ingest;
}

void tell_feed(auto& feeds, const Staged& staged, const Host& host) {
  const Feed& feed = staged.timeline.seats[*host.seat].feed;
  if (staged.battle.spec.media.codec == CodecKind::h264 && feed.ticket != 0)
    feeds.send(feed.edge,
               FeedModeration{feed.id, host.blanked, host.muted, {}, host.liftings, staged.battle.next});
}

}  // namespace

Watchers::Watchers(Term& term, const Uses& uses, Desk& desk, CutServer& cuts)
    : term_(term), uses_(uses), desk_(desk), cuts_(cuts), retry_(term.node, [this] {
        for (const BattleId& id : std::exchange(unresolved_, {})) resolve(id);
      }) {
  for (const BattleId& id : cuts.lacking()) inquire(id);
}

void Watchers::take(NodeId from, const Watch& watch) {
  Subscribers& subscribers = subscribers_[watch.battle];
  subscribers.watchers[from] = watch;
  recount(watch.battle, subscribers);
  if (subscribers.told > 0) uses_.clients.send(from, Counted{watch.battle, subscribers.told});
  const Staged* staged = term_.state.find(watch.battle);
  if (staged == nullptr) return resolve(watch.battle);
  uses_.clients.send(from, Watched{watch.battle, staged->battle});
}

void Watchers::take(NodeId from, const Count& count) {
  update(count.battle, [&](Subscribers& subscribers) {
    if (subscribers.watchers.contains(from)) subscribers.watchers[from].viewers = count.viewers;
    recount(count.battle, subscribers);
  });
}

void Watchers::take(NodeId from, const Unwatch& unwatch) {
  update(unwatch.battle, [&](Subscribers& subscribers) {
    subscribers.watchers.erase(from);
    recount(unwatch.battle, subscribers);
  });
}

void Watchers::take(NodeId /*from*/, const Spent& spent) {
  const std::optional<Overdrawn> overdrawn = budgets_.charge(spent);
  if (!overdrawn) return;
  for (const NodeId watcher : of(spent.battle)) uses_.clients.send(watcher, *overdrawn);
}

// Only a battle's width depends on it, so most battles' is never told.
void Watchers::recount(const BattleId& id, Subscribers& subscribers) {
  uint64_t sum = 0;
  for (const Watch& watch : std::views::values(subscribers.watchers)) sum += watch.viewers;
  const auto viewers = static_cast<uint32_t>(std::min<uint64_t>(sum, UINT32_MAX));
  const auto [less, more] = std::minmax(viewers, subscribers.told);
  const Staged* staged = term_.state.find(id);
  const uint32_t bits = staged != nullptr ? staged->battle.spec.media.rung_bits_per_s.back() : 0;
  const auto width = [&](uint32_t audience) {
    return edges_for_audience(audience, bits, term_.node.settings());
  };
  if (more - less <= less / 16 || width(less) == width(more)) return;
  subscribers.told = viewers;
  for (const NodeId watcher : std::views::keys(subscribers.watchers))
    uses_.clients.send(watcher, Counted{id, viewers});
}

void Watchers::inquire(const BattleId& id) {
  if (!cuts_.lacks(id) || term_.state.find(id) != nullptr) return;
  subscribers_[id].followed = true;
  resolve(id);
}

void Watchers::forget(NodeId peer) {
  for (auto& [id, subscribers] : subscribers_) {
    const Staged* staged = subscribers.watchers.erase(peer) > 0 ? term_.state.find(id) : nullptr;
    if (staged != nullptr && staged->battle.phase == Phase::voting && may_have_voters(term_.node, peer))
      lost_[id] = term_.node.now();
  }
  std::erase_if(subscribers_, [](const auto& entry) { return entry.second.empty(); });
}

uint32_t Watchers::viewers(const BattleId& id) const {
  const auto found = subscribers_.find(id);
  return found == subscribers_.end() ? 0 : found->second.told;
}

std::vector<NodeId> Watchers::of(const BattleId& id) const {
  const auto found = subscribers_.find(id);
  if (found == subscribers_.end()) return {};
  std::vector<NodeId> nodes;
  std::ranges::copy_if(std::views::keys(found->second.watchers), std::back_inserter(nodes),
                       [this](NodeId watcher) { return may_have_voters(term_.node, watcher); });
  return nodes;
}

Time Watchers::lost(const BattleId& id) const {
  const auto found = lost_.find(id);
  return found == lost_.end() ? kLongAgo : found->second;
}

void Watchers::on_change(const Staged& staged) {
  const Battle& battle = staged.battle;
  if (battle.phase != Phase::voting) lost_.erase(battle.id);
  if (staged.sequence != 0) return dismiss(battle.id, &battle);
  for (const Host& host : battle.hosts) {
    if (host.seat && (host.blanked || host.muted || host.liftings != Liftings()))
      tell_feed(uses_.feeds, staged, host);
  }
  update(battle.id, [&](Subscribers& subscribers) {
    const ClientReplies::Item news = Watched{battle.id, battle};
    for (const NodeId edge : std::views::keys(subscribers.watchers)) uses_.clients.send(edge, news);
    subscribers.followed = false;
  });
}

void Watchers::on_chunk(const Staged& staged, Seat seat) {
  const Feed& feed = staged.timeline.seats[seat].feed;
  const Host& host = *std::ranges::find(staged.battle.hosts, std::optional(seat), &Host::seat);
  tell_feed(uses_.feeds, staged, host);
  if (staged.battle.next && staged.battle.on_air.countdown == 0 && !host.blanked && !host.muted)
    uses_.feeds.send(feed.edge, FeedSequel{feed.id, *staged.battle.next});
  uses_.feeds.send(feed.edge, FeedRung{feed.id, cuts_.useful_rung(staged.battle.id, seat)});
}

void Watchers::resolve(const BattleId& id) {
  if (!subscribers_.contains(id)) return;
  const uint64_t read = subscribers_[id].read = ++last_read_;
  desk_.run(id, command::Read{}, [this, id, read](const Result<const Battle*>& result, uint64_t /*ticket*/) {
    if (!subscribers_.contains(id) || subscribers_[id].read != read) return;
    // It was created meanwhile, and its subscribers have heard of that.
    if (term_.state.find(id) != nullptr) return;
    if (result || !is_transient(result.error().code)) return dismiss(id, result ? *result : nullptr);
    unresolved_.insert(id);
    retry_.set_by(term_.node.now() + kRetry);
  });
}

void Watchers::dismiss(const BattleId& id, const Battle* battle) {
  if (!subscribers_.contains(id)) return;
  update(id, [&](Subscribers& subscribers) {
    for (const auto& [edge, watch] : subscribers.watchers) {
      uses_.clients.send(
          edge, Watched{id, battle != nullptr ? std::optional(*battle) : std::nullopt, watch.request});
    }
    subscribers.followed = false;
    if (battle == nullptr) subscribers.watchers.clear();
  });
  cuts_.refuse(id, battle);
}

// Changes a battle's subscribers, if it has any, and drops the entry if none is left.
void Watchers::update(const BattleId& id, const std::function<void(Subscribers&)>& change) {
  const auto found = subscribers_.find(id);
  if (found == subscribers_.end()) return;
  change(found->second);
  if (found->second.empty()) subscribers_.erase(found);
}

}  // namespace duelcast::stage
