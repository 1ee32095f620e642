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

}  // namespace

json::array report_whereabouts(const check::Scores& scores, const RunIdentity& run,
                               const std::vector<PlannedBattle>& plan, const std::vector<BattleId>& ids) {
  std::map<BattleId, std::string> ranks;
  for (BattleNumber battle = 0; battle < ids.size(); ++battle)
    ranks[ids[battle]] = "rank " + std::to_string(plan[battle].rank);
  const auto among = [](const std::vector<std::string>& names) {
    return [&names](uint32_t edge) { return edge < names.size() ? names[edge] : ""; };
  };
  const auto second = [&](uint64_t wall_s) {
    return std::to_string(static_cast<int64_t>(wall_s - run.start_ms / 1000)) + " s";
  };
  json::array kinds;
  for (const check::Promise promise : check::kPromises) {
    for (const auto& [kind, spread] : scores[promise].kinds) {
      kinds.push_back({{"promise", name_of(promise)},
                       {"count", spread.count},
                       {"example", spread.example},
                       {"machines", worst(spread.edges, among(run.edge_machines))},
                       {"edges", worst(spread.edges, among(run.edge_names))},
                       {"battles", worst(spread.battles, [&](const BattleId& id) { return ranks[id]; })},
                       {"seconds", worst(spread.seconds, second)}});
    }
  }
  return kinds;
}

}  // namespace duelcast::load
