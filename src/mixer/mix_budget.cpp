#include "mixer/mix_budget.h"

#include <bitset>
#include <cmath>

#include "common/media/codec.h"
#include "contracts/model/deadlines.h"

namespace duelcast::delivery {
namespace {

// Queueing and sending a segment, whatever its codec.
constexpr Duration kOverhead = 20us;

double insisted_share(Need need) {
  constexpr std::array kByNeed = {0.7, 0.8, 0.85, 0.95};
  return kByNeed[std::min(static_cast<size_t>(need), kByNeed.size() - 1)];
}

MixBudget::Use together(const MixBudget::Use& a, const MixBudget::Use& b) {
  if (a.interest.resting != b.interest.resting) return a.interest.resting ? b : a;
  return {a.copies + b.copies,
          {a.interest.viewers + b.interest.viewers, a.interest.fixed || b.interest.fixed, a.interest.resting,
           a.interest.standby && b.interest.standby}};
}

}  // namespace

double MixCost::share_of(MixLimits limits) const {
  return std::max(static_cast<double>(cpu_us) / 1e6 / limits.threads,
                  static_cast<double>(bits) / limits.bits_per_s);
}

MixCost MixBudget::Account::cost_at(size_t rung) const {
  MixCost sum{uses.empty() ? 0 : per_second(media, decoding)};
  std::bitset<kFocuses * kSizes> mixed;
  for (const auto& [held, use] : uses) {
    if (use.interest.resting) continue;
    Layout layout = held;
    if (!use.interest.fixed) layout.size -= layout.rung() - std::min(layout.rung(), rung);
    sum.bits += use.copies * media.rung_bits_per_s[layout.rung()];
    if (!mixed[layout.number()]) sum.cpu_us += per_second(media, cost_of(media, layout, effort));
    mixed[layout.number()] = true;
  }
  return sum;
}

Duration MixBudget::cost_of(const Media& media, Layout layout, Effort effort) {
  const Codec& codec = *find_codec(media);
  return codec.mix_cost(media, layout) * (layout.is_bridge() ? 100 : codec.percent_at(effort)) / 100 +
         kOverhead;
}

// The layouts that an audience asks for grow about as its square root.
bool MixBudget::is_fair(Need need, double viewers, double own, double used) {
  return own <= std::sqrt(1 + viewers) * (insisted_share(need) - used);
}

bool MixBudget::admits(const Rendition& rendition, const Media& media, Effort effort, Duration decoding,
                       Demand demand, MixLimits limits) const {
  static const Account none;
  const auto found = accounts_.find(rendition.battle);
  const bool first = found == accounts_.end();
  const Account& account = first ? none : found->second;
  const Layout plain = rendition.layout.plain();
  if (account.uses.contains(plain)) return true;
  const size_t rung = plain.rung();
  const bool enlarging = demand.need == Need::enlarging;
  if (enlarging && rung > account.top_rung) return false;

  // Viewers who move down free more than they take, however full the mixer is.
  for (Layout larger = plain; demand.need == Need::running && larger.rung() < kRungs - 1;) {
    ++larger.size;
    const auto use = account.uses.find(larger);
    if (use != account.uses.end() && !use->second.interest.fixed && rung <= account.top_rung &&
        larger.rung() > account.top_rung)
      return true;
  }

  // It will go to as many nodes as the battle's other renditions do.
  int64_t copies = first ? 1 : 0;
  for (const auto& [layout, use] : account.uses) copies += use.copies;
  MixCost added{per_second(media, cost_of(media, plain, effort) + (first ? decoding : 0us)),
                copies * media.rung_bits_per_s[rung] / std::max<int64_t>(std::ssize(account.uses), 1)};
  // Viewers who move up free the size that they leave, which a raise of their limit has counted on.
  if (enlarging && rung > 0) {
    const Layout smaller{plain.focus, static_cast<Size>(plain.size - 1)};
    const auto use = account.uses.find(smaller);
    if (use != account.uses.end() && !use->second.interest.fixed && !use->second.interest.resting) {
      added = added - MixCost{per_second(media, cost_of(media, smaller, effort)),
                              int64_t{use->second.copies} * media.rung_bits_per_s[rung - 1]};
    }
  }
  const MixCost own = account.cost + added;
  const double used = (total_ + added).share_of(limits);
  if (!demand.insist) {
    // Decoding delays all the layouts alike, so it is no part of the burst. To a viewer who switches from the
    // burst's first segment to its last, that one must not be late.
    const Duration burst = Duration(own.cpu_us * media.segment_ms / 1000) - account.decoding;
    return (total_with_extras() + added).share_of(limits) <= kSpareShare &&
           (first || burst <= deadline::kLateUpstream * limits.threads);
  }
  // An idle mixer takes anything, or a costly rendition could never be watched. What can shrink can be taken
  // back.
  if (accounts_.empty() || (!demand.interest.fixed && used <= kSpareShare)) return true;
  if (demand.need == Need::running || (first && !enlarging)) return used <= insisted_share(demand.need);
  return is_fair(demand.need, account.viewers + demand.interest.viewers, own.share_of(limits), used);
}

void MixBudget::set(const Rendition& rendition, const Media& media, Effort effort, Duration decoding,
                    Use use) {
  Account& account = accounts_[rendition.battle];
  const auto [place, added] = account.forms.try_emplace(rendition.layout, use);
  if (!added && place->second == use && account.decoding == decoding && account.effort == effort) return;
  place->second = use;
  account.media = media;
  account.effort = effort;
  account.decoding = decoding;
  settle(account, rendition.layout);
}

void MixBudget::remove(const Rendition& rendition) {
  Account& account = accounts_.at(rendition.battle);
  account.forms.erase(rendition.layout);
  if (const auto chain = account.chains_us.extract(rendition.layout)) chains_us_ -= chain.mapped();
  settle(account, rendition.layout);
  if (!account.uses.empty()) return;
  spend_on_crowds(account, 0);
  accounts_.erase(rendition.battle);
}

bool MixBudget::spend_on_chain(const Rendition& rendition, MixLimits limits) {
  Account& account = accounts_.at(rendition.battle);
  const auto plain = account.forms.find(rendition.layout.plain());
  const bool alone = plain == account.forms.end() || plain->second.interest.mixes_nothing();
  const Duration paid = alone ? cost_of(account.media, rendition.layout.plain(), account.effort) : 0us;
  const int64_t more = per_second(
      account.media, std::max(cost_of(account.media, rendition.layout, account.effort) - paid, 0us));
  int64_t& spent = account.chains_us[rendition.layout];
  chains_us_ -= spent;
  const bool fits = more == 0 || MixCost{total_.cpu_us + chains_us_ + more}.share_of(limits) <=
                                     insisted_share(Need::switching);
  spent = fits ? more : 0;
  chains_us_ += spent;
  return fits;
}

void MixBudget::settle(Account& account, Layout changed) {
  account.uses.erase(changed.plain());
  for (const Layout layout : {changed.plain(), changed.chain()}) {
    const auto form = account.forms.find(layout);
    if (form == account.forms.end()) continue;
    const auto [use, first] = account.uses.try_emplace(changed.plain(), form->second);
    if (!first) use->second = together(use->second, form->second);
  }
  const MixCost before = std::exchange(account.cost, account.cost_at(kRungs - 1));
  total_ = total_ + account.cost - before;
  account.viewers = 0;
  for (const auto& [layout, use] : account.uses) account.viewers += use.interest.viewers;
}

}  // namespace duelcast::delivery
