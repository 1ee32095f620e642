#include "load/juror.h"

#include <fmt/format.h>

#include <future>

#include "base/wire.h"
#include "load/excuses.h"
#include "load/keepsakes.h"
#include "load/sizing.h"

namespace duelcast::load {
namespace {

// Each half gets half of the threads.
PartRecord merge_parcels(std::span<const std::string> parcels, size_t threads) {
  if (threads < 2 || parcels.size() < 2) {
    PartRecord all;
    for (const std::string& parcel : parcels) all.merge(PartRecord::unpack(parcel));
    return all;
  }
  const size_t half = parcels.size() / 2;
  auto later = std::async(std::launch::async, merge_parcels, parcels.subspan(half), threads / 2);
  PartRecord all = merge_parcels(parcels.first(half), threads - threads / 2);
  all.merge(later.get());
  return all;
}

}  // namespace

void Judgement::merge(const Judgement& other) {
  std::ranges::copy(other.parts, std::back_inserter(parts));
  findings.merge(other.findings);
  regional.merge(other.regional);
  notes.merge(other.notes);
  for (const auto& [battle, lines] : other.late_closes)
    std::ranges::copy(lines, std::back_inserter(late_closes[battle]));
}

std::string Judgement::pack() const { return squeeze(wire::encode(*this)); }

Judgement Judgement::unpack(std::string_view bytes) {
  return wire::decode<Judgement>(std::string_view(expand(bytes)));
}

void Juror::add(PartRecord part) {
  if (part.run != docket_.run)
    throw Refusal(Code::malformed, fmt::format("the record of part {} is of another run", part.part));
  parts_.push_back(part.part);
  own_.merge(std::move(part));
}

std::map<std::string, std::string> Juror::deal() {
  std::map<std::string, PartRecord> parcels;
  for (const std::string& judge : docket_.judges()) {
    if (judge != machine_) parcels[judge];
  }
  if (parcels.empty()) return {};
  // By edge. It is null for this machine's.
  std::vector<PartRecord*> parcel_for;
  parcel_for.reserve(docket_.run.edge_machines.size());
  for (const std::string& judge : docket_.run.edge_machines)
    parcel_for.push_back(judge == machine_ ? nullptr : &parcels[judge]);

  // A plea needs only the faults, so it is heard where it was filed.
  for (BattleNumber number = 0; number < docket_.ids.size(); ++number) {
    PartRecord* parcel = parcel_for.at(docket_.home_edges[number]);
    const auto battle = own_.record.battles.find(docket_.ids[number]);
    if (parcel == nullptr || battle == own_.record.battles.end()) continue;
    check::BattleRecord pleas{.pleas = std::exchange(battle->second.pleas, {})};
    parcel->record.battles[battle->first] = std::exchange(battle->second, std::move(pleas));
  }
  const auto deal_out = [&](auto list) {
    for (const auto& entry : std::exchange(own_.taps.*list, {})) {
      PartRecord* parcel = parcel_for.at(docket_.home_edges.at(entry.outlet.battle));
      ((parcel == nullptr ? own_ : *parcel).taps.*list).push_back(entry);
    }
  };
  deal_out(&TapLog::taps);
  deal_out(&TapLog::receptions);
  deal_out(&TapLog::plain_receptions);
  // An edge's ignored dials shrink to a few spans once they are in one place.
  for (auto& [edge, dials] : std::exchange(own_.record.ignored_dials, {})) {
    PartRecord* parcel = edge < parcel_for.size() ? parcel_for[edge] : nullptr;
    (parcel == nullptr ? own_ : *parcel).record.ignored_dials[edge] = std::move(dials);
  }
  std::map<std::string, std::string> packed;
  for (auto& [judge, parcel] : parcels) packed[judge] = std::move(parcel).pack();
  return packed;
}

void Juror::receive(const std::vector<std::string>& parcels) {
  PartRecord all = merge_parcels(parcels, usable_cores());
  all.merge(std::move(own_));
  own_ = std::move(all);
}

check::Record Juror::common() {
  check::Record& record = own_.record;
  return {.faults = std::exchange(record.faults, {}),
          .turned_away = std::exchange(record.turned_away, {}),
          .ignored_dials = std::exchange(record.ignored_dials, {}),
          .regions = record.regions};
}

Judgement Juror::judge(check::Record common, const std::vector<Notice>& notices) {
  const auto& [run, plan, ids, home_edges] = docket_;
  own_.record.merge(std::move(common));
  add_faults(notices, run.start_ms, run.edge_names, plan, ids, own_.record.faults);
  Judgement judgement{parts_, check::judge_share(own_.record), {}, std::move(own_.notes)};
  judgement.regional = group_taps(std::move(own_.taps), notices, run, plan, ids, judgement.findings.timings);
  return judgement;
}

}  // namespace duelcast::load
