#include "ingest/call/circle.h"

#include "ingest/call/desk.h"

namespace duelcast::call {
namespace {

// A link with so much waiting in this process is stuck or full, and a packet behind it would come too late.
constexpr size_t kMostQueuedBytes = 64 << 10;

}  // namespace

Circle::Circle(Surroundings& surroundings, const BattleId& id) : surroundings_(surroundings), id_(id) {
  repeat_.set_soon();
}

void Circle::leave() {
  if (is_watched_) surroundings_.stage.unwatch(id_);
  for (const auto& [node, peer] : peers_) surroundings_.notices.send(node, Gone{id_});
}

void Circle::read() {
  const auto take = [weak = weak_from_this(), asked = node_.now()](const Result<BattlePtr>& battle) {
    const std::shared_ptr<Circle> self = weak.lock();
    if (!self || asked < self->read_at_ || (!battle && is_transient(battle.error().code))) return;
    self->read_at_ = asked;
    self->lapse_.set(asked + kTrusted);
    self->lack_ = battle ? std::nullopt : std::optional(battle.error());
    battle ? self->learn(*battle) : self->changed();
  };
  surroundings_.stage.run(id_, command::Read{}, take);
  if (!std::exchange(is_watched_, true)) surroundings_.stage.watch(id_);
}

void Circle::on_watched(const Result<BattlePtr>& battle) {
  is_watched_ = battle.has_value();
  if (battle) learn(*battle);
}

void Circle::learn(const BattlePtr& battle) {
  if (!battle_ || battle->recency() >= battle_->recency()) battle_ = battle;
  changed();
}

const Battle* Circle::battle() const {
  return !lack_ && node_.now() < read_at_ + kTrusted ? battle_.get() : nullptr;
}

void Circle::take(NodeId /*from*/, const Met& met) {
  for (const NodeId node : met.nodes) {
    if (node == node_.id() || node_.fleet().find(node) == nullptr) continue;
    if (std::exchange(peers_[node].named, node_.now()) == kLongAgo) tell(node);
  }
}

void Circle::take(NodeId from, const Present& present) {
  Peer& peer = peers_[from];
  peer.named = node_.now();
  if (!std::exchange(peer.present, node_.now())) tell(from);
  if (std::exchange(peer.voices, present.voices) != present.voices) changed();
}

void Circle::take(NodeId from, const Gone& /*gone*/) {
  if (peers_.erase(from) > 0) changed();
}

void Circle::set_own_voices(std::vector<Voice> voices) {
  if (std::exchange(own_voices_, std::move(voices)) == own_voices_) return;
  for (const auto& [node, peer] : peers_) tell(node);
}

Circle::Speaker Circle::speaker_of(std::string_view host) const {
  Speaker best;
  const auto weigh = [&](NodeId node, const std::vector<Voice>& voices) {
    for (const Voice& voice : voices) {
      if (voice.host == host && std::tie(voice.rank, voice.id) > std::tie(best.rank, best.voice))
        best = {voice.id, voice.rank, node};
    }
  };
  weigh(node_.id(), own_voices_);
  for (const auto& [node, peer] : peers_) weigh(node, peer.voices);
  return best;
}

bool Circle::is_parted_since(Time then) const {
  return std::ranges::any_of(
      lost_hosts_, [&](const auto& each) { return each.second > then && speaker_of(each.first).voice == 0; });
}

void Circle::spread(const Said& said) {
  for (const auto& [node, peer] : peers_) {
    if (peer.present && node_.healthy(node) && node_.world().queued(node) < kMostQueuedBytes)
      surroundings_.talk.send(node, said);
  }
}

void Circle::repeat() {
  repeat_.set_in(kRepeat);
  read();
  for (const NodeId desk : desks_of(node_, id_)) surroundings_.notices.send(desk, Meet{id_});
  const Time too_old = node_.now() - kForgotten;
  absl::erase_if(lost_hosts_, [&](const auto& each) { return speaker_of(each.first).voice != 0; });
  absl::erase_if(peers_, [&](const auto& each) {
    const auto& [node, peer] = each;
    if (peer.present.value_or(peer.named) >= too_old) return false;
    // A feed's voice cannot move.
    const auto has_a_feed = [](const auto& voices) {
      return std::ranges::count(voices, kFeedsRank, &Voice::rank) > 0;
    };
    if (std::pair(has_a_feed(peer.voices), node) < std::pair(has_a_feed(own_voices_), node_.id()))
      return true;
    for (const Voice& voice : peer.voices) lost_hosts_[voice.host] = node_.now();
    return true;
  });
  for (const auto& [node, peer] : peers_) tell(node);
  changed();
}

}  // namespace duelcast::call
