#include "delivery/cut_cache.h"

namespace duelcast::delivery {
namespace {

constexpr Duration kKeep = 1500ms;

}  // namespace

CutCache::CutCache(Node& node, Leaders& leaders, Moved moved)
    : node_(node),
      source_(node, leaders, *this),
      moved_(std::move(moved)),
      sweep_(node, [this] { sweep(); }) {
  node.metrics().gauge("mixer_battles", "Battles whose cuts this mixer follows",
                       [this] { return battles_.size(); });
}

CutCache::Followed& CutCache::follow(const BattleId& battle) {
  if (battles_.empty()) swept_ = node_.now();
  const auto [place, added] = battles_.try_emplace(battle);
  if (added) source_.follow(battle);
  place->second.last_used = node_.now();
  sweep_.set_by(node_.now() + kKeep / 2);
  return place->second;
}

void CutCache::hold(const BattleId& battle) {
  Followed& followed = follow(battle);
  if (followed.holders++ > 0 || !followed.newest.cut || node_.now() < followed.moved + kKeep) return;
  // This node may have been cut off, and a new viewer must not start from the cut that it had then.
  followed.newest = {};
  source_.unfollow(battle);
  source_.follow(battle);
  for (const auto& [index, waiting] : followed.waiting) source_.fetch(battle, index);
}

void CutCache::release(const BattleId& battle) {
  const auto found = battles_.find(battle);
  if (found == battles_.end()) return;
  --found->second.holders;
  found->second.last_used = node_.now();
}

const MixInput* CutCache::newest(const BattleId& battle) const {
  const auto found = battles_.find(battle);
  return found == battles_.end() || !found->second.newest.cut ? nullptr : &found->second.newest;
}

void CutCache::get(const BattleId& battle, Index index, Got got) {
  Followed& followed = follow(battle);
  if (const auto kept = followed.kept.find(index); kept != followed.kept.end()) {
    return got(Code::ok, input_of(kept->second));
  }
  auto& waiting = followed.waiting[index];
  if (waiting.empty()) source_.fetch(battle, index);
  waiting.push_back(std::move(got));
}

MixInput CutCache::input_of(Kept& kept) {
  auto scene = kept.scene.lock();
  if (!scene) kept.scene = scene = find_codec(kept.cut->media)->open(kept.cut);
  return {kept.cut, scene, kept.cut_at};
}

void CutCache::answer(Followed& followed, Index index, Code code, const MixInput& input) {
  if (const auto waiting = followed.waiting.extract(index)) {
    for (const Got& got : waiting.mapped()) got(code, input);
  }
}

void CutCache::on_cut(const BattleId& battle, CutPtr cut, Time cut_at, bool live) {
  if (cut->chunks != Chunks::included) {
    return live ? on_cut_refused(battle, {}, Code::ended)
                : on_cut_refused(battle, cut->header.index, Code::out_of_window);
  }
  const auto found = battles_.find(battle);
  if (found == battles_.end()) return;
  if (find_codec(cut->media) == nullptr) return drop(battle, Code::unsupported);
  Followed& followed = found->second;
  const Index index = cut->header.index;
  const MixInput input =
      input_of(followed.kept.try_emplace(index, Kept{cut, {}, node_.now(), cut_at}).first->second);
  const bool newer = live && (!followed.newest.cut || index > followed.newest.cut->header.index);
  if (newer) std::tie(followed.newest, followed.moved) = std::pair(input, node_.now());
  answer(followed, index, Code::ok, input);
  if (newer) moved_(battle, Code::ok);
}

void CutCache::on_cut_refused(const BattleId& battle, std::optional<Index> index, Code code) {
  const auto found = battles_.find(battle);
  if (found == battles_.end()) return;
  if (index && (code == Code::out_of_window || code == Code::ended))
    return answer(found->second, *index, code, {});
  drop(battle, code);
}

void CutCache::drop(BattleId battle, Code code) {
  source_.unfollow(battle);
  Followed followed = std::move(battles_.extract(battle).mapped());
  moved_(battle, code);
  while (!followed.waiting.empty()) answer(followed, followed.waiting.begin()->first, code, {});
}

void CutCache::sweep() {
  const Time old = node_.now() - kKeep;
  // After a freeze, old cuts arrive as if they were new. Every subscriber has left by then.
  const bool was_frozen = swept_ < old;
  swept_ = node_.now();
  std::vector<BattleId> idle;
  for (auto& [battle, followed] : battles_) {
    if (was_frozen || (followed.holders == 0 && followed.last_used < old)) idle.push_back(battle);
    absl::erase_if(followed.kept, [&, newest = followed.newest.cut.get()](const auto& entry) {
      return entry.second.arrived < old && entry.second.cut.get() != newest;
    });
  }
  for (const BattleId& battle : idle) drop(battle, Code::timeout);
  if (!battles_.empty()) sweep_.set_in(kKeep / 2);
}

}  // namespace duelcast::delivery
