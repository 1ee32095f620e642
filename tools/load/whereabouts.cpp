#include "load/whereabouts.h"

#include <boost/json.hpp>

namespace duelcast::load {
namespace {

namespace json = boost::json;

constexpr size_t kPlacesShown = 6;

// `name_of` gives a place's name, or nothing if it has none. Places may share one.
json::object worst(const auto& places, const auto& name_of) {
  std::map<std::string, uint64_t> named;
  for (const auto& [place, times] : places) named[name_of(place)] += times;
  named.erase("");
  std::multimap<uint64_t, std::string, std::greater<>> by_count;
  for (const auto& [name, times] : named) by_count.emplace(times, name);
  json::object shown;
  uint64_t elsewhere = 0;
  for (const auto& [times, name] : by_count) {
    shown.size() < kPlacesShown ? void(shown[name] = times) : void(elsewhere += times);
  }
  if (elsewhere > 0) shown[std::to_string(by_count.size() - kPlacesShown) + " others"] = elsewhere;
  return shown;
}

// A violation is on the machine of its edge, or else on its battle's home.
class Thefts {
 public:
  Thefts(const Docket& docket, const std::vector<MachineUsage>& machines) : run_(docket.run) {
    for (const MachineUsage& machine : machines) machines_[machine.name] = &machine;
    for (BattleNumber battle = 0; battle < docket.ids.size(); ++battle)
      homes_[docket.ids[battle]] = docket.home_edges[battle];
  }

  uint64_t met_by(const check::Spread& spread) const {
    uint64_t met = 0;
    for (const auto& [spot, times] : spread.spots) {
      const MachineUsage* machine = machine_of(spot);
      if (machine != nullptr &&
          machine->was_stolen_from(static_cast<int64_t>(spot.second - run_.start_ms / 1000)))
        met += times;
    }
    return met;
  }

 private:
  const MachineUsage* machine_of(const check::Spot& spot) const {
    if (machines_.size() == 1) return machines_.begin()->second;
    const auto home = spot.battle ? homes_.find(*spot.battle) : homes_.end();
    const uint32_t edge = home == homes_.end() ? spot.edge.value_or(UINT32_MAX) : home->second;
    const auto found =
        edge < run_.edge_machines.size() ? machines_.find(run_.edge_machines[edge]) : machines_.end();
    return found == machines_.end() ? nullptr : found->second;
  }

  const RunIdentity& run_;
  std::map<std::string, const MachineUsage*> machines_;
  std::map<BattleId, uint32_t> homes_;
};

class Atlas {
 public:
  Atlas(const Docket& docket, const std::vector<MachineUsage>& machines)
      : run_(docket.run), thefts_(docket, machines) {
    for (BattleNumber battle = 0; battle < docket.ids.size(); ++battle)
      ranks_[docket.ids[battle]] = "rank " + std::to_string(docket.plan[battle].rank);
  }

  // Adds to `row`.
  json::object locate(const check::Spread& spread, json::object row = {}) {
    const auto among = [](const std::vector<std::string>& names) {
      return [&names](uint32_t edge) { return edge < names.size() ? names[edge] : ""; };
    };
    const auto second = [this](uint64_t wall_s) {
      return std::to_string(static_cast<int64_t>(wall_s - run_.start_ms / 1000)) + " s";
    };
    row["count"] = spread.count;
    row["while_stolen"] = thefts_.met_by(spread);
    if (!spread.example.empty()) row["example"] = spread.example;
    row["machines"] = worst(spread.edges, among(run_.edge_machines));
    row["edges"] = worst(spread.edges, among(run_.edge_names));
    row["battles"] = worst(spread.battles, [this](const BattleId& id) { return ranks_[id]; });
    row["seconds"] = worst(spread.seconds, second);
    return row;
  }

 private:
  const RunIdentity& run_;
  const Thefts thefts_;
  std::map<BattleId, std::string> ranks_;
};

}  // namespace

json::array report_whereabouts(const check::Scores& scores, const Docket& docket,
                               const std::vector<MachineUsage>& machines) {
  Atlas atlas(docket, machines);
  json::array kinds;
  for (const check::Promise promise : check::kPromises) {
    for (const auto& [kind, spread] : scores[promise].kinds)
      kinds.push_back(atlas.locate(spread, {{"promise", name_of(promise)}}));
  }
  return kinds;
}

json::object report_refused_taps(const check::Timings& timings, const Docket& docket,
                                 const std::vector<MachineUsage>& machines) {
  Atlas atlas(docket, machines);
  json::object causes;
  for (const auto& [cause, spread] : timings.refused_taps) causes[cause] = atlas.locate(spread);
  return causes;
}

}  // namespace duelcast::load
