#include "load/tap_log.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "contracts/model/deadlines.h"
#include "load/battle_ids.h"
#include "load/excuses.h"
#include "load/part_record.h"

namespace duelcast::load {
namespace {

constexpr Duration kLongestStrike = 500ms;

class Receptions {
 public:
  explicit Receptions(std::vector<Reception> all) : all_(std::move(all)) {
    std::ranges::sort(all_);
    // Each reaches as far as any earlier one of its outlet, so one look is enough.
    for (size_t i = 1; i < all_.size(); ++i) {
      if (all_[i].outlet == all_[i - 1].outlet)
        all_[i].until_us = std::max(all_[i].until_us, all_[i - 1].until_us);
    }
  }

  bool cover(const Outlet& outlet, uint64_t at_us) const {
    const auto later = std::ranges::lower_bound(all_, Reception{outlet, at_us + 1, 0});
    return later != all_.begin() && std::prev(later)->outlet == outlet && at_us < std::prev(later)->until_us;
  }

 private:
  std::vector<Reception> all_;
};

// Whom the faults of one moment touched.
struct Damage {
  std::set<uint16_t> edges;
  std::set<Rank> ranks;
  bool all_ranks = false;
  // The parts hear of an outage only once its fault is in place.
  std::vector<check::Scope> outages;

  bool served(const LoggedTap& tap, Rank rank, Duration at) const {
    const bool lost_since = tap.lost && Duration(tap.lost->second) >= at && edges.contains(tap.lost->first);
    return all_ranks || ranks.contains(rank) || edges.contains(tap.outlet.edge) || lost_since;
  }
};

// By the span in which the faults strike, which is a moment for all but slow nodes.
using Damages = std::map<std::pair<Duration, Duration>, Damage>;

Damages damage_of(const std::vector<Notice>& notices, const std::vector<std::string>& edges,
                  const std::vector<PlannedBattle>& plan, const std::vector<uint64_t>& nonces) {
  Damages by_time;
  for (const Notice& notice : notices) {
    if (!std::holds_alternative<Fault>(notice)) continue;
    const auto& fault = std::get<Fault>(notice);
    Damage& damage = by_time[{fault.at, fault.slow ? fault.until.value_or(fault.at) : fault.at}];
    for (const Notice& other : notices) {
      const auto* change = std::get_if<OutageChange>(&other);
      if (change != nullptr && change->begins && change->kind != check::Fault::Kind::parted &&
          change->at >= fault.at && change->at < fault.at + kLongestStrike)
        damage.outages.push_back(scope_of(change->ranks, change->stage_cells, plan, nonces));
    }
    for (const std::string& node : fault.nodes) {
      if (const auto edge = std::ranges::find(edges, node); edge != edges.end()) {
        damage.edges.insert(edge - edges.begin());
      } else if (fault.ranks) {
        damage.ranks.insert(fault.ranks->begin(), fault.ranks->end());
      } else {
        damage.all_ranks = true;
      }
    }
  }
  return by_time;
}

std::string cause_of_refusal(const LoggedTap& tap, std::span<const WallMs> hits) {
  const bool lost = tap.lost && Duration(tap.lost->second) + check::kAfterFault > Duration(tap.tapped_us);
  return fmt::format(
      "{} {}{}, {}", name_of(tap.code),
      Duration(tap.arrival_us) >= deadline::kTapAtClient ? "at its client's deadline" : "from an edge",
      lost ? ", around the loss of a connection" : "",
      hits.empty() ? "without a fault" : fmt::format("at the fault of {} s", hits.back() / 1000.0));
}

}  // namespace

void ReceptionCounter::begin(const Outlet& outlet, uint64_t at_us) {
  ++open_.try_emplace(outlet, Open{at_us}).first->second.viewers;
}

void ReceptionCounter::end(const Outlet& outlet, uint64_t at_us) {
  const auto open = open_.find(outlet);
  if (--open->second.viewers > 0) return;
  log_.push_back({outlet, open->second.from_us, at_us});
  open_.erase(open);
}

RegionalTaps group_taps(TapLog log, const std::vector<Notice>& notices, const RunIdentity& run,
                        const std::vector<PlannedBattle>& plan, const std::vector<BattleId>& ids,
                        check::Timings& timings) {
  // A region counts as one large edge.
  const auto by_region = [&](const std::vector<Reception>& by_edge) {
    std::vector<Reception> all = run.edge_regions.empty() ? std::vector<Reception>() : by_edge;
    for (Reception& reception : all) reception.outlet.edge = run.edge_regions.at(reception.outlet.edge);
    return Receptions(std::move(all));
  };
  const Receptions in_regions = by_region(log.receptions);
  const Receptions plain_in_regions = by_region(log.plain_receptions);
  RegionalTaps regional;
  const Receptions receptions(std::move(log.receptions));
  const Damages damages = damage_of(notices, run.edge_names, plan, nonces_of(ids));
  for (const LoggedTap& logged : log.taps) {
    const Time tapped{Duration(logged.tapped_us)};
    check::TimedTap tap{{.intent = {tapped, logged.marks}},
                        logged.code,
                        tapped + Duration(logged.arrival_us),
                        tapped + Duration(logged.display_us)};
    if (!receptions.cover(logged.outlet, logged.tapped_us)) tap.tap.intent.marks |= check::kCold;
    std::vector<WallMs> hits;
    bool in_outage = false;
    for (const auto& [span, damage] : damages) {
      const auto [at, until] = span;
      if (!tap.overlaps(Time(at), Time(until)) ||
          !damage.served(logged, plan.at(logged.outlet.battle).rank, at))
        continue;
      in_outage = in_outage || std::ranges::any_of(damage.outages, [&](const check::Scope& battles) {
                    return battles.holds(ids.at(logged.outlet.battle));
                  });
      hits.push_back(at / 1ms);
    }
    in_outage ? timings.in_outage.add(tap) : timings.add_tap(tap, hits);
    if (tap.refused() && !in_outage) {
      timings.refused_taps[cause_of_refusal(logged, hits)].add(
          {ids.at(logged.outlet.battle), run.start_ms + logged.tapped_us / 1000, logged.outlet.edge});
    }
    if (in_outage || run.edge_regions.empty()) continue;
    const Outlet wanted{run.edge_regions.at(logged.outlet.edge), logged.outlet.battle, logged.outlet.layout};
    TapsByWarmth& side = logged.abroad ? regional.abroad : regional.at_home;
    (plain_in_regions.cover(wanted, logged.tapped_us) ? side.warm
     : in_regions.cover(wanted, logged.tapped_us)     ? side.chained
                                                      : side.cold)
        .add_tap(tap, hits);
  }
  return regional;
}

}  // namespace duelcast::load
