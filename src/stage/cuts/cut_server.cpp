#include "stage/cuts/cut_server.h"

#include <absl/container/inlined_vector.h>

#include <ranges>

#include "contracts/model/deadlines.h"
#include "contracts/placement/efforts.h"
#include "runtime/node/peer_clocks.h"
#include "stage/state/thaw.h"

namespace duelcast::stage {
namespace {

// Opens the reels' piece. A snapshot without one begins with its format, which is below this.
constexpr uint8_t kReels = 128;
constexpr Duration kLookAtClocks = 500ms;
// For so long a new battle's audience may still be on its way from the last.
constexpr Duration kGathering = 5s;

using Path = absl::InlinedVector<ChunkNumber, 1>;

// The chunks that it takes to show that one, which comes last.
Path path_to(const Timeline& timeline, ChunkNumber shown) {
  if (shown == 0) return {};
  const std::vector<ChunkNumber> earlier = timeline.earlier(shown);
  Path path(earlier.begin(), earlier.end());
  path.push_back(shown);
  return path;
}

}  // namespace

CutServer::CutServer(const Uses& uses, Node& node, LogNumber log, const ShardState& state)
    : uses_(uses), node_(node), log_(log), state_(state) {}

void CutServer::on_change(const Staged& staged) {
  // Only step::SkipResults ends a battle otherwise without a last cut.
  const auto reel = reels_.find(staged.battle.id);
  const bool cut_short = staged.sequence != 0 && reel != reels_.end() && !reel->second.reel.over;
  if (!staged.battle.taken_down && !cut_short) return;
  reels_.erase(staged.battle.id);
  refuse(staged.battle.id, &staged.battle);
}

void CutServer::on_take_down(const BattleId& id) {
  const Battle taken_down{.taken_down = true};
  if (reels_.erase(id) != 0) refuse(id, &taken_down);
}

void CutServer::on_cut(const Staged& staged) {
  reels_[staged.battle.id].reel.latest_ms = staged.cut_latest_ms;
  add(staged.battle, staged.timeline.cuts.rbegin()->second, proposed_);
  catch_up(staged.battle.id);
}

void CutServer::add(const Battle& battle, const KeptCut& kept, Time time) {
  auto& [reel, cut_at] = reels_[battle.id];
  reel.add(battle, kept);
  cut_at[reel.newest % cut_at.size()] = time;
  if (reel.over) keep_a_while(battle.id);
  if (time < node_.now() - deadline::kCutsKept) note_undated(battle.id, kept.header.cut_ms);
}

// A cut of unknown age is called old, and so is bridged. After a quick restart it must first become so. A
// wrong wall clock can lengthen the wait only to that age.
void CutServer::note_undated(const BattleId& id, WallMs cut_ms) {
  const WallMs now_ms = node_.world().wall_ms();
  const Duration wait =
      deadline::kYoungestBridge - std::chrono::milliseconds(now_ms - std::min(now_ms, cut_ms));
  if (wait > 0s) hold_.set(held_until_ = std::max(held_until_, node_.now() + wait));
  const Reel& reel = reels_.at(id).reel;
  if (!reel.over) return;
  undated_[id] = std::max(cut_ms, reel.latest_ms);
  drop_.set_by(node_.now());
}

void CutServer::catch_up_all() {
  for (const auto& [id, timed] : reels_) catch_up(id);
}

void CutServer::resume() {
  for (const BattleId& id : std::exchange(stalled_, {})) {
    if (reels_.contains(id)) catch_up(id);
  }
}

void CutServer::catch_up(const BattleId& id) {
  const auto found = followers_.find(id);
  if (found == followers_.end()) return;
  for (auto& [mixer, follower] : found->second) serve(id, mixer, follower);
}

CutServer::Follower* CutServer::follower_of(const BattleId& id, NodeId mixer) {
  const auto found = followers_.find(id);
  return found != followers_.end() && found->second.contains(mixer) ? &found->second.at(mixer) : nullptr;
}

bool CutServer::admits(const BattleId& id, NodeId mixer, CutOutbox::Urgency urgency) {
  return uses_.mixers.admits(mixer, id, urgency, [this, id, mixer] {
    if (Follower* follower = follower_of(id, mixer); follower != nullptr && reels_.contains(id))
      serve(id, mixer, *follower);
  });
}

void CutServer::serve(const BattleId& id, NodeId mixer, Follower& follower) {
  send_cuts(id, mixer, follower);
  for (const auto& [fetch, came] : std::exchange(follower.early, {})) answer(mixer, fetch, came);
}

void CutServer::take(NodeId from, const Follow& follow) {
  Follower& follower = followers_[follow.battle][from] = {follow.subscription, follow.next, follow.chunks};
  if (reels_.contains(follow.battle)) return send_cuts(follow.battle, from, follower);
  const Staged* staged = state_.find(follow.battle);
  if (staged != nullptr && staged->battle.phase == Phase::ended) refuse(follow.battle, &staged->battle);
}

void CutServer::take(NodeId from, const Unfollow& unfollow) {
  const auto found = followers_.find(unfollow.battle);
  if (found == followers_.end()) return;
  found->second.erase(from);
  if (found->second.empty()) followers_.erase(found);
}

void CutServer::answer(NodeId from, const Fetch& fetch, Time came) {
  Follower* follower = follower_of(fetch.battle, from);
  // The end of the following has answered the fetch too.
  if (follower == nullptr) return;
  const auto timed = reels_.find(fetch.battle);
  const Reel* reel = timed != reels_.end() && !hold_.pending() ? &timed->second.reel : nullptr;
  if (reel == nullptr || fetch.index > reel->newest) {
    if (reel != nullptr && reel->over) {
      return uses_.mixers.send(from, CutRefused{fetch.battle, fetch.index, Code::ended});
    }
    if (fetch.index < follower->next || reel == nullptr) follower->early.emplace_back(fetch, came);
    return;
  }
  std::optional<Cut> cut = find(fetch.battle, *reel, fetch.index);
  if (!cut) return uses_.mixers.send(from, CutRefused{fetch.battle, fetch.index, Code::out_of_window});
  using enum CutOutbox::Urgency;
  if (fetch.chunks && !admits(fetch.battle, from, fetch.index == reel->newest ? live : backlog)) {
    if (node_.now() >= came + deadline::kFetchLapse)
      return uses_.mixers.send(from, CutRefused{fetch.battle, fetch.index, Code::timeout});
  } else if (!fetch.chunks || add_chunks(fetch.battle, *cut)) {
    follower->sent.leave_out_known(*cut);
    return send(from, fetch.battle, 0, std::move(*cut));
  }
  follower->early.emplace_back(fetch, came);
}

void CutServer::take(NodeId from, const Wishes& wishes) {
  if (Follower* follower = follower_of(wishes.battle, from)) follower->wishes = wishes;
}

void CutServer::take(NodeId from, const UseChunks& use) {
  if (Follower* follower = follower_of(use.battle, from)) follower->chunks = use.chunks;
}

uint8_t CutServer::useful_rung(const BattleId& id, Seat seat) const {
  std::optional<uint8_t> highest;
  if (const auto found = followers_.find(id); found != followers_.end()) {
    for (const auto& [mixer, follower] : found->second) {
      if (follower.wishes) highest = std::max(highest.value_or(0), follower.wishes->rungs[seat]);
    }
  }
  return highest.value_or(kRungs - 1);
}

bool CutServer::damaged(const BattleId& id, Seat seat) const {
  const auto found = followers_.find(id);
  return found != followers_.end() && std::ranges::any_of(found->second, [seat](const auto& entry) {
           const Follower& follower = entry.second;
           return follower.chunks && follower.wishes && (follower.wishes->damaged >> seat & 1) != 0;
         });
}

std::array<Index, kSeats> CutServer::slow_at(const BattleId& id) const {
  std::array<Index, kSeats> newest{};
  const auto found = followers_.find(id);
  if (found == followers_.end()) return newest;
  for (const auto& [mixer, follower] : found->second) {
    for (Seat seat = 0; follower.wishes && seat < kSeats; ++seat)
      newest[seat] = std::max(newest[seat], follower.wishes->slow_at[seat]);
  }
  return newest;
}

size_t CutServer::mixers_of(const BattleId& id) const {
  const auto found = followers_.find(id);
  if (found == followers_.end()) return 0;
  return std::ranges::count_if(
      found->second, [this](const auto& entry) { return entry.second.chunks && node_.healthy(entry.first); });
}

Efforts CutServer::efforts_for(const Staged& staged) const {
  Efforts efforts{usual_effort(staged.battle.spec.media, node_.settings())};
  const auto found = followers_.find(staged.battle.id);
  if (found == followers_.end()) return efforts;
  std::set<Layout> crowded;
  uint64_t viewers = 0;
  for (const auto& [mixer, follower] : found->second) {
    // Those who take over from a silent mixer may have less room.
    if (!follower.wishes || !node_.healthy(mixer)) continue;
    crowded.insert(follower.wishes->crowded.begin(), follower.wishes->crowded.end());
    viewers += follower.wishes->viewers;
  }
  efforts.crowded.assign(crowded.begin(), crowded.end());
  if (viewers > 0 && staged.period() * staged.battle.newest.value_or(0) >= kGathering)
    efforts.top_rung = top_rung_for(viewers, node_.settings());
  return efforts;
}

void CutServer::forget(NodeId peer) {
  for (auto& [id, followers] : followers_) followers.erase(peer);
  std::erase_if(followers_, [](const auto& entry) { return entry.second.empty(); });
}

std::vector<BattleId> CutServer::lacking() const {
  std::vector<BattleId> ids;
  for (const auto& [id, followers] : followers_) {
    if (lacks(id)) ids.push_back(id);
  }
  return ids;
}

void CutServer::refuse(const BattleId& id, const Battle* battle) {
  if (!lacks(id)) return;
  const Code code = battle == nullptr    ? Code::unknown_battle
                    : battle->taken_down ? Code::taken_down
                                         : Code::ended;
  const auto entry = followers_.extract(id);
  for (const auto& [mixer, follower] : entry.mapped()) uses_.mixers.send(mixer, CutRefused{id, {}, code});
}

void CutServer::add_to(std::vector<Bytes>& pieces) const {
  const Format format = node_.format();
  std::string piece = wire::encode(static_cast<uint8_t>(kReels + format));
  for (const auto& [id, timed] : reels_) wire::Writer(piece, format).put(std::tie(id, timed.reel));
  pieces.emplace(pieces.begin(), std::move(piece));
}

void CutServer::take_from(std::vector<Bytes>& pieces) {
  reels_.clear();
  ended_.clear();
  undated_.clear();
  wire::Reader reader(pieces.at(0).view());
  const auto format = reader.get<uint8_t>();
  const bool old = format == frozen::format2::kReels || format == frozen::format3::kReels;
  const bool live = format >= kReels + 5 && format <= kReels + kFormat;
  if (!old && format != frozen::format4::kReels && !live) return;
  if (live) reader.in_format(format - kReels);
  while (!reader.rest().empty()) {
    const auto id = live ? reader.get<BattleId>() : frozen::thaw(reader.get<frozen::format1::BattleId>());
    Reel& reel = reels_[id].reel;
    reel = old    ? frozen::thaw(reader.get<frozen::format2::Reel>())
           : live ? reader.get<Reel>()
                  : frozen::thaw(reader.get<frozen::format4::Reel>());
    reel.bring_up_from(reader.format());
    if (reel.over) keep_a_while(id);
    note_undated(id, reel.find(reel.newest).value().header.cut_ms);
  }
  pieces.erase(pieces.begin());
}

void CutServer::on_restored() {
  for (const auto& [serial, staged] : state_.battles()) {
    // A snapshot of 0.1.0 has no reels.
    if (!reels_.contains(staged.battle.id)) {
      for (const auto& [index, kept] : staged.timeline.cuts) add(staged.battle, kept, kLongAgo);
    }
    on_change(staged);
  }
  catch_up_all();
}

std::optional<Cut> CutServer::find(const BattleId& id, const Reel& reel, Index index) const {
  if (const Staged* staged = state_.find(id)) {
    const Timeline& timeline = staged->timeline;
    if (const auto kept = timeline.cuts.find(index); kept != timeline.cuts.end())
      return Timeline::expand(staged->battle, kept->second);
  }
  return reel.find(index);
}

bool CutServer::add_chunks(const BattleId& id, Cut& cut) {
  using enum ChunkStore::Whereabouts;
  if (cut.chunks == Chunks::gone) return true;
  const Staged& staged = *state_.find(id);
  const KeptCut& kept = staged.timeline.cuts.at(cut.header.index);
  auto worst = here;
  for (const ChunkNumber shown : kept.chunks) {
    for (const ChunkNumber chunk : path_to(staged.timeline, shown))
      worst = std::max(worst, uses_.chunks.seek(log_, staged, chunk));
  }
  if (worst == here) {
    cut.chunks = Chunks::included;
    for (Seat seat = 0; seat < kSeats; ++seat) fill(cut.tiles[seat], staged, kept.chunks[seat]);
    return true;
  }
  if (worst == lost) {
    cut.chunks = Chunks::gone;
    // It will be bridged, so it must first be old enough for that.
    const Time old = time_of(id, cut.header.index) + deadline::kYoungestBridge;
    if (node_.now() >= old) return true;
    resume_.set_by(old);
  }
  stalled_.insert(id);
  return false;
}

void CutServer::fill(Tile& tile, const Staged& staged, ChunkNumber shown) const {
  const Path path = path_to(staged.timeline, shown);
  for (const ChunkNumber chunk : path) {
    if (const Digest* digest = staged.timeline.digest(chunk))
      (chunk == shown ? tile.chunk : tile.earlier.emplace_back()) = *uses_.chunks.find(*digest);
  }
  if (staged.timeline.streamed.contains(shown)) tile.numbers.assign(path.begin(), path.end());
}

Time CutServer::time_of(const BattleId& id, Index index) const {
  const auto& [reel, cut_at] = reels_.at(id);
  return index + cut_at.size() > reel.newest ? cut_at[index % cut_at.size()] : kLongAgo;
}

Index CutServer::kept_from(const BattleId& id) const {
  const Staged* staged = state_.find(id);
  if (staged == nullptr || staged->timeline.cuts.empty()) return reels_.at(id).reel.newest + 1;
  const Timeline& timeline = staged->timeline;
  const auto& [oldest, first] = *timeline.cuts.begin();
  // Only playlists need to know, so the many synthetic battles are spared the search.
  const bool has_playlists = staged->battle.spec.media.codec == CodecKind::h264;
  if (!has_playlists && first.drawable && !uses_.chunks.lost_any()) return oldest;
  const auto lacks = [&](ChunkNumber chunk) {
    const Digest* digest = timeline.digest(chunk);
    return digest == nullptr || !uses_.chunks.can_have(*digest);
  };
  // The cuts are looked at from the newest back, and an older one's path mostly lies within that.
  std::array<Path, kSeats> whole;
  const auto misses_any = [&](const KeptCut& kept) {
    for (Seat seat = 0; seat < kSeats; ++seat) {
      const bool anchor = !whole[seat].empty() && whole[seat][0] == kept.chunks[seat];
      if (!anchor && std::ranges::binary_search(whole[seat], kept.chunks[seat])) continue;
      whole[seat] = path_to(timeline, kept.chunks[seat]);
      if (std::ranges::any_of(whole[seat], lacks)) return true;
    }
    return false;
  };
  // Cuts are kept by their count and chunks by their age, and a stall parts the two.
  Time cut_at = node_.now() + staged->period();
  for (const auto& [index, kept] : std::views::reverse(timeline.cuts)) {
    // An undated cut counts as a period older than the next.
    const Time dated = time_of(id, index);
    cut_at = dated != kLongAgo ? dated : cut_at - staged->period();
    const bool outdated = cut_at + staged->period() + staged->battle.window() < node_.now();
    if (!kept.drawable || outdated || misses_any(kept)) return index + 1;
  }
  return oldest;
}

void CutServer::send(NodeId to, const BattleId& id, uint64_t subscription, Cut cut) {
  const Aged cut_at = aged_moment(time_of(id, cut.header.index), node_);
  uses_.mixers.send(to, CutSent{id, subscription, std::move(cut), cut_at, kept_from(id)});
}

// Cuts that a bridge may stand in for are passed over, and all but the newest where the window is short.
// Whoever needs one fetches it.
void CutServer::send_cuts(const BattleId& id, NodeId to, Follower& follower) {
  const Reel& reel = reels_.at(id).reel;
  Index index = follower.next.value_or(reel.newest);
  if (hold_.pending() || index > reel.newest) return;
  if (std::exchange(follower.held_up, false)) index = reel.newest;
  if (!admits(id, to, CutOutbox::Urgency::live)) return void(follower.held_up = true);
  while (index < reel.newest && time_of(id, index) < node_.now() - deadline::kYoungestBridge) ++index;
  for (; index <= reel.newest; ++index) {
    Cut cut = find(id, reel, index).value();
    if (follower.chunks && !add_chunks(id, cut)) return;
    follower.sent.leave_out_known(cut);
    for (Tile& tile : cut.tiles) {
      const bool repeats = tile.state == TileState::held && tile.numbers.empty();
      if (follower.primed && follower.next == index && repeats) tile.chunk = {};
    }
    follower.primed = cut.chunks == Chunks::included;
    send(to, id, follower.subscription, std::move(cut));
    follower.next = index + 1;
  }
}

void CutServer::keep_a_while(const BattleId& id) {
  ended_.emplace(node_.now() + deadline::kCutsKept, id);
  drop_.set_by(ended_.begin()->first);
}

// A restart must not renew a reel, and one wrong clock must not take it from viewers who lack its last cuts.
void CutServer::drop_ended() {
  for (; !ended_.empty() && ended_.begin()->first <= node_.now(); ended_.erase(ended_.begin()))
    drop(ended_.begin()->second);
  const WallMs reached = uses_.archive.reached_time();
  for (const auto& [id, cut_ms] : std::map(undated_)) {
    if (cut_ms + deadline::kCutsKept / 1ms <= reached) drop(id);
  }
  if (!ended_.empty()) drop_.set(ended_.begin()->first);
  if (!undated_.empty()) drop_.set_by(node_.now() + kLookAtClocks);
}

void CutServer::drop(BattleId id) {
  const Battle ended;
  reels_.erase(id);
  undated_.erase(id);
  refuse(id, &ended);
}

}  // namespace duelcast::stage
