#include "stage/audience.h"

namespace duelcast::stage {
namespace {

constexpr Duration kRetry = 200ms;

Code why_no_cuts(const Battle* battle) {
  if (battle == nullptr) return Code::unknown_battle;
  return battle->taken_down ? Code::taken_down : Code::ended;
}

}  // namespace

Audience::Audience(Term& term, Desk& desk)
    : term_(term), desk_(desk), retry_(term.node, [this] {
        for (const BattleId& id : std::exchange(unresolved_, {})) resolve(id);
      }) {}

void Audience::take(NodeId from, const Watch& watch) {
  const Staged* staged = term_.state.find(watch.battle);
  if (staged == nullptr || staged->sequence == 0) subscribers_[watch.battle].watchers.insert(from);
  if (staged == nullptr) return resolve(watch.battle);
  term_.services.clients.send(from, Watched{watch.battle, staged->battle});
}

void Audience::take(NodeId from, const Unwatch& unwatch) {
  update(unwatch.battle, [&](Subscribers& subscribers) { subscribers.watchers.erase(from); });
}

void Audience::take(NodeId from, const Follow& follow) {
  const Staged* staged = term_.state.find(follow.battle);
  if (staged != nullptr && staged->timeline.cuts.empty()) {
    return term_.services.mixers.send(from, CutRefused{follow.battle, {}, why_no_cuts(&staged->battle)});
  }
  Follower& follower = subscribers_[follow.battle].followers[from] = {follow.subscription, follow.next};
  if (staged == nullptr) return resolve(follow.battle);
  send_cuts(*staged, from, follower);
}

void Audience::take(NodeId from, const Unfollow& unfollow) {
  update(unfollow.battle, [&](Subscribers& subscribers) { subscribers.followers.erase(from); });
}

void Audience::take(NodeId from, const Fetch& fetch) {
  const Staged* staged = term_.state.find(fetch.battle);
  // Without cuts, the end of the following answers the fetch too.
  if (staged == nullptr || staged->timeline.cuts.empty()) return;
  Outbox<CutReplies>& mixers = term_.services.mixers;
  const Timeline& timeline = staged->timeline;
  if (const auto kept = timeline.cuts.find(fetch.index); kept != timeline.cuts.end()) {
    mixers.send(from, CutSent{fetch.battle, 0, timeline.expand(staged->battle, kept->second)});
  } else if (fetch.index < staged->battle.newest) {
    mixers.send(from, CutRefused{fetch.battle, fetch.index, Code::out_of_window});
  } else if (staged->battle.phase == Phase::ended) {
    mixers.send(from, CutRefused{fetch.battle, fetch.index, Code::ended});
  }
}

void Audience::forget(NodeId peer) {
  for (auto& [id, subscribers] : subscribers_) {
    subscribers.watchers.erase(peer);
    subscribers.followers.erase(peer);
  }
  std::erase_if(subscribers_, [](const auto& entry) { return entry.second.empty(); });
}

void Audience::on_change(const Staged& staged) {
  const Battle& battle = staged.battle;
  if (staged.sequence != 0) return dismiss(battle.id, &battle);
  update(battle.id, [&](Subscribers& subscribers) {
    const ClientReplies::Item news = Watched{battle.id, battle};
    for (const NodeId edge : subscribers.watchers) term_.services.clients.send(edge, news);
    if (!battle.taken_down) return;
    for (const auto& [mixer, follower] : std::exchange(subscribers.followers, {})) {
      term_.services.mixers.send(mixer, CutRefused{battle.id, {}, Code::taken_down});
    }
  });
}

void Audience::on_cut(const Staged& staged) {
  const auto found = subscribers_.find(staged.battle.id);
  if (found == subscribers_.end()) return;
  for (auto& [mixer, follower] : found->second.followers) send_cuts(staged, mixer, follower);
}

void Audience::send_cuts(const Staged& staged, NodeId to, Follower& follower) {
  const Timeline& timeline = staged.timeline;
  for (auto kept = timeline.cuts.lower_bound(follower.next.value_or(*staged.battle.newest));
       kept != timeline.cuts.end(); ++kept) {
    CutSent sent{staged.battle.id, follower.subscription, timeline.expand(staged.battle, kept->second)};
    for (Tile& tile : sent.cut.tiles) {
      if (follower.primed && tile.state == TileState::held) tile.chunk = {};
    }
    term_.services.mixers.send(to, std::move(sent));
    follower.next = kept->first + 1;
    follower.primed = true;
  }
}

void Audience::resolve(const BattleId& id) {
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

void Audience::dismiss(const BattleId& id, const Battle* battle) {
  const auto entry = subscribers_.extract(id);
  if (!entry) return;
  const ClientReplies::Item news = Watched{id, battle != nullptr ? std::optional(*battle) : std::nullopt};
  for (const NodeId edge : entry.mapped().watchers) term_.services.clients.send(edge, news);
  for (const auto& [mixer, follower] : entry.mapped().followers) {
    term_.services.mixers.send(mixer, CutRefused{id, {}, why_no_cuts(battle)});
  }
}

// Changes a battle's subscribers, if it has any, and drops the entry if none is left.
void Audience::update(const BattleId& id, const std::function<void(Subscribers&)>& change) {
  const auto found = subscribers_.find(id);
  if (found == subscribers_.end()) return;
  change(found->second);
  if (found->second.empty()) subscribers_.erase(found);
}

}  // namespace duelcast::stage
