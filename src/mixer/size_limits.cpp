#include "mixer/size_limits.h"

#include <algorithm>

namespace duelcast::delivery {
namespace {

using Account = MixBudget::Account;

// Viewers move within about this long.
constexpr Duration kMove = 1s;
// How long a shortage is remembered, and the least that a battle stays lowered.
constexpr Duration kHold = 10s;
// From here on a mixer sheds work with no other sign, as when it has slowed down.
constexpr double kFullShare = 0.8;
// One rung costs about this many times the one below it.
constexpr int kRungRatio = 2;
// A battle that costs this many times as much for each viewer is two rungs ahead, and gives one up for the
// other.
constexpr int kTwoRungsAhead = 3;

double cost_for_each_viewer(const Account& account, MixLimits limits) {
  return account.cost_at(account.top_rung).share_of(limits) / std::max(account.viewers, 1.0);
}

uint8_t highest_rung(const Account& account, bool with_fixed) {
  size_t highest = 0;
  for (const auto& [layout, use] : account.uses) {
    if (with_fixed || !use.interest.fixed) highest = std::max(highest, layout.rung());
  }
  return highest;
}

uint8_t highest_movable(const Account& account) {
  return std::min(account.top_rung, highest_rung(account, false));
}

}  // namespace

SizeLimits::SizeLimits(Node& node, MixBudget& budget, std::function<MixLimits()> limits)
    : node_(node),
      budget_(budget),
      limits_(std::move(limits)),
      lowerings_(node.metrics().counter("size_limits_lowered_total",
                                        "Times that a battle's automatic sizes were moved down a rung")) {
  node.metrics().gauge(
      "mixer_short", "1 if this mixer has no room to spare, and of late no other had any", [this] {
        return node_.now() < short_until_ && budget_.total().share_of(limits_()) > kSpareShare ? 1 : 0;
      });
  node.metrics().gauge(
      "mixer_limited_battles", "Battles whose automatic sizes this mixer holds down", [this] {
        return std::ranges::count_if(budget_.accounts(),
                                     [](const auto& entry) { return entry.second.top_rung < kRungs - 1; });
      });
  tick_.set_in(kMove);
}

void SizeLimits::note_shortage() {
  short_until_ = node_.now() + kHold;
  tick_.set_by(node_.now() + kMove / 10);
}

void SizeLimits::note_backlog() { behind_until_ = node_.now() + kMove; }

bool SizeLimits::alone_in_shortage() const {
  return node_.now() >= short_until_ &&
         (node_.now() < behind_until_ || budget_.total().share_of(limits_()) > kFullShare);
}

void SizeLimits::note_too_large(const Rendition& rendition) {
  const auto found = budget_.accounts().find(rendition.battle);
  const size_t rung = rendition.layout.rung();
  if (found == budget_.accounts().end()) return;
  Account& account = found->second;
  if (highest_movable(account) < rung) {
    account.top_rung = std::min<size_t>(account.top_rung, rung - 1);
  } else {
    account.refused = rendition.layout;
    account.refused_until = node_.now() + kHold;
  }
}

SizeLimit SizeLimits::of(const Rendition& rendition, uint8_t top_rung) const {
  const Account& account = budget_.accounts().at(rendition.battle);
  SizeLimit limit{std::min(account.top_rung, top_rung)};
  const Focus focus = rendition.layout.focus;
  for (auto use = account.uses.lower_bound({focus, 0});
       use != account.uses.end() && use->first.focus == focus; ++use)
    limit.shared |= (use->second.interest.fixed ? 1U : 0U) << use->first.size;
  return limit;
}

uint8_t SizeLimits::useful_rung(const BattleId& battle) const {
  const Account& account = budget_.accounts().at(battle);
  size_t rung = account.top_rung;
  for (const auto& [layout, use] : account.uses)
    rung = std::max(rung, use.interest.fixed ? layout.rung() : 0);
  return rung;
}

void SizeLimits::on_tick() {
  tick_.set_in(kMove);
  const bool pressed = node_.now() < short_until_ || budget_.total().share_of(limits_()) > kFullShare;
  const MixCost planned = lower(pressed);
  if (node_.now() >= next_raise_) raise_one(planned, pressed);
}

MixCost SizeLimits::lower(bool pressed) {
  const MixLimits limits = limits_();
  MixCost planned = budget_.total();
  for (const auto& [id, account] : budget_.accounts()) {
    if (account.top_rung < kRungs - 1) planned = planned - account.cost + account.cost_at(account.top_rung);
  }
  const auto crowded = [&] { return pressed && planned.share_of(limits) > kSpareShare; };
  if (!crowded()) return planned;

  // The dearest for each viewer is last. Ties go by the battles' order, so that a simulation replays.
  absl::btree_map<std::pair<double, BattleId>, Account*> queue;
  for (auto& [id, account] : budget_.accounts()) {
    // No size grows here without a raise, and hosts need send no more than is used.
    if (node_.now() >= account.held_until)
      account.top_rung = std::min(account.top_rung, highest_rung(account, true));
    queue[{cost_for_each_viewer(account, limits), id}] = &account;
  }
  while (!queue.empty() && crowded()) {
    const auto dearest = queue.extract(std::prev(queue.end()));
    Account& account = *dearest.mapped();
    const MixCost own = account.cost_at(account.top_rung);
    if (highest_movable(account) == 0 ||
        MixBudget::is_fair(Need::enlarging, account.viewers, own.share_of(limits) / kRungRatio,
                           planned.share_of(limits)))
      continue;
    lower_one(account);
    planned = planned - own + account.cost_at(account.top_rung);
    queue[{cost_for_each_viewer(account, limits), dearest.key().second}] = &account;
  }
  return planned;
}

// With no sign of a shortage, other mixers may have the room that this one lacks.
void SizeLimits::raise_one(MixCost planned, bool pressed) {
  const MixLimits limits = limits_();
  std::vector<std::pair<double, Account*>> waiting;
  std::pair<double, Account*> dearest{0, nullptr};
  for (auto& [id, account] : budget_.accounts()) {
    if (!pressed && account.top_rung == kRungs - 1) continue;
    const double each = cost_for_each_viewer(account, limits);
    if (each > dearest.first && highest_movable(account) > 0) dearest = {each, &account};
    if (pressed && lacks_one(account)) waiting.emplace_back(each, &account);
    if (lacks_one(account) || account.top_rung == kRungs - 1 || node_.now() < account.held_until) continue;
    // A limit that holds nobody back costs nothing to lift.
    if (!pressed && highest_movable(account) < account.top_rung) {
      account.top_rung = kRungs - 1;
    } else {
      waiting.emplace_back(each, &account);
    }
  }
  std::ranges::stable_sort(waiting, {}, &std::pair<double, Account*>::first);
  for (const auto& [each, account] : waiting) {
    const double own = account->cost.share_of(limits);
    const bool one = lacks_one(*account);
    const double more = own * (kRungRatio - 1) / static_cast<double>(one ? account->uses.size() : 1);
    const double used = planned.share_of(limits) + more;
    if (!pressed || used <= kSpareShare ||
        MixBudget::is_fair(Need::enlarging, account->viewers, own + more, used)) {
      // The room is kept until its viewers ask again.
      if (one) return;
      ++account->top_rung;
      account->held_until = node_.now() + 3 * kMove;
    } else if (dearest.first > each * kTwoRungsAhead) {
      lower_one(*dearest.second);
    } else {
      continue;
    }
    next_raise_ = node_.now() + kMove;
    return;
  }
}

bool SizeLimits::lacks_one(const Account& account) const {
  return node_.now() < account.refused_until && account.refused.rung() <= account.top_rung &&
         !account.uses.contains(account.refused);
}

void SizeLimits::lower_one(Account& account) {
  account.top_rung = highest_movable(account) - 1;
  account.held_until = node_.now() + kHold;
  ++lowerings_;
}

}  // namespace duelcast::delivery
