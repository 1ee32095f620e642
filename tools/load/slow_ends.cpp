#include "load/slow_ends.h"

#include <boost/json.hpp>
#include <ranges>

namespace duelcast::load {
namespace {

namespace json = boost::json;

constexpr size_t kBattlesShown = 300;

double seconds(auto ms) { return static_cast<double>(ms) / 1000; }

uint64_t viewers_from(const check::SlowEnd& end, double least_s) {
  uint64_t viewers = 0;
  for (const auto& [wait_ms, count] : end.waits_ms) viewers += seconds(wait_ms) >= least_s ? count : 0;
  return viewers;
}

json::object to_json(const check::SlowEnd& end, WallMs zero) {
  json::object row{{"closed_by", end.timed ? "clock" : "call"},
                   {"at_s", seconds(static_cast<int64_t>(end.scheduled - zero))},
                   {"viewers", viewers_from(end, 0)},
                   {"close_s", seconds(end.came_ms)},
                   {"final_cut_s", seconds(end.final_cut_ms)}};
  check::Histogram waits;
  for (const auto& [wait_ms, viewers] : end.waits_ms) waits.add(1ms * static_cast<int64_t>(wait_ms), viewers);
  row["p50_s"] = waits.quantile(0.5);
  row["max_s"] = waits.maximum();
  if (!end.timed) return row;
  row["allowed_s"] = seconds(end.allowed_ms);
  json::array& spells = row["spells"].emplace_array();
  for (const auto& [from, length] : end.spells) spells.push_back(json::array{seconds(from), seconds(length)});
  return row;
}

}  // namespace

void read_late_closes(std::istream& log, const std::string& node, LateCloses& closes) {
  for (std::string line; std::getline(log, line);) {
    const size_t verb = line.find(" closes ");
    if (verb == std::string::npos) continue;
    const size_t battle = line.rfind(' ', verb - 1) + 1;
    closes[line.substr(battle, verb - battle)].push_back(node + line.substr(verb));
  }
}

json::object report_slow_ends(const check::Findings& findings, const LateCloses& closes, const Docket& docket,
                              double limit_s) {
  // A histogram rounds up by less than 1%.
  const double slow_s = std::min(limit_s, 0.99 * findings.timings.final_on_screen.quantile(0.99));
  std::multimap<uint64_t, json::object, std::greater<>> by_viewers;
  std::multimap<WallMs, json::object, std::greater<>> by_excess;
  for (BattleNumber battle = 0; battle < docket.ids.size(); ++battle) {
    const auto found = findings.slow_ends.find(docket.ids[battle]);
    if (found == findings.slow_ends.end()) continue;
    const auto& [id, end] = *found;
    const uint64_t slow = viewers_from(end, slow_s);
    json::object row = to_json(end, docket.run.start_ms);
    row["slow_viewers"] = slow;
    row["battle"] = to_string(id);
    row["rank"] = docket.plan[battle].rank;
    row["home"] = docket.run.edge_machines.at(docket.home_edges[battle]);
    if (const auto said = closes.find(to_string(id)); said != closes.end())
      row["log"] = json::value_from(said->second);
    if (end.timed && end.came_ms > end.allowed_ms) by_excess.emplace(end.came_ms - end.allowed_ms, row);
    if (slow > 0) by_viewers.emplace(slow, std::move(row));
  }
  const auto first = [](const auto& rows) {
    json::array shown;
    for (const json::object& row : rows | std::views::values | std::views::take(kBattlesShown))
      shown.push_back(row);
    return shown;
  };
  return {{"finals", first(by_viewers)}, {"closes", first(by_excess)}};
}

}  // namespace duelcast::load
