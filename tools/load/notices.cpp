#include "load/notices.h"

#include <fmt/format.h>

#include <boost/json.hpp>

#include "base/json_text.h"
#include "contracts/protocol/battle_json.h"

namespace duelcast::load {
namespace {

namespace json = boost::json;

constexpr auto kOutageNames = std::to_array<std::string_view>(
    {"tally", "role", "lanes", "picture", "blackout", "parted", "lag", "spell", "no_stage"});

void put_battles(const auto& notice, json::object& line) {
  if (notice.ranks) line["ranks"] = json::value_from(*notice.ranks);
  if (!notice.stage_cells.empty()) line["stage_cells"] = json::value_from(notice.stage_cells);
  if (notice.region) line["region"] = *notice.region;
}

Notice with_battles(auto notice, const json::object& line) {
  if (line.contains("stage_cells")) {
    notice.stage_cells = json::value_to<std::vector<CellNumber>>(line.at("stage_cells"));
    notice.ranks.emplace();
  }
  if (line.contains("ranks")) notice.ranks = json::value_to<std::vector<Rank>>(line.at("ranks"));
  if (line.contains("region")) notice.region = line.at("region").to_number<Region>();
  return notice;
}

json::object to_json(const Start& start) { return {{"start_ms", start.wall_ms}}; }

json::object to_json(const Fault& fault) {
  json::object line{{"at_s", to_seconds(fault.at)}, {"failed", json::value_from(fault.nodes)}};
  if (fault.until) line["until_s"] = to_seconds(*fault.until);
  if (!fault.led.empty()) line["led"] = json::value_from(fault.led);
  if (!fault.staged.empty()) line["staged"] = json::value_from(fault.staged);
  if (!fault.watched.empty()) line["watched"] = json::value_from(fault.watched);
  if (fault.slow) line["slow"] = true;
  put_battles(fault, line);
  return line;
}

json::object to_json(const OutageChange& change) {
  json::object line{
      {"at_s", to_seconds(change.at)},
      {change.begins ? "outage_begins" : "outage_ends", kOutageNames.at(static_cast<size_t>(change.kind))}};
  put_battles(change, line);
  return line;
}

json::object to_json(const RegionHealth& health) {
  return {{"at_s", to_seconds(health.at)}, {"region", health.region}, {"lost", health.lost}};
}

Duration duration_of(const json::value& seconds) {
  constexpr double kMostSeconds = 1e9;
  const auto count = seconds.to_number<double>();
  if (!(std::abs(count) <= kMostSeconds)) throw std::invalid_argument("a time is out of range");
  return from_seconds(count);
}

Notice from_json(const json::object& line) {
  if (line.contains("start_ms")) return Start{line.at("start_ms").to_number<WallMs>()};
  if (!line.contains("at_s")) throw std::invalid_argument("it needs start_ms or at_s");
  const Duration at = duration_of(line.at("at_s"));
  if (line.contains("lost"))
    return RegionHealth{at, line.at("region").to_number<Region>(), line.at("lost").as_bool()};
  if (line.contains("failed")) {
    Fault fault{at, json::value_to<std::vector<std::string>>(line.at("failed"))};
    if (line.contains("until_s")) fault.until = duration_of(line.at("until_s"));
    if (line.contains("led")) fault.led = json::value_to<std::vector<Rank>>(line.at("led"));
    if (line.contains("staged")) fault.staged = json::value_to<std::vector<Rank>>(line.at("staged"));
    if (line.contains("watched")) fault.watched = json::value_to<std::vector<Rank>>(line.at("watched"));
    fault.slow = line.contains("slow");
    return with_battles(fault, line);
  }
  const bool begins = line.contains("outage_begins");
  const json::value* kind = line.if_contains(begins ? "outage_begins" : "outage_ends");
  for (size_t number = 0; kind != nullptr && number < kOutageNames.size(); ++number) {
    if (*kind != json::value(kOutageNames[number])) continue;
    return with_battles(OutageChange{at, static_cast<check::Fault::Kind>(number), begins}, line);
  }
  throw std::invalid_argument(fmt::format("it needs failed, or outage_begins or outage_ends with one of {}",
                                          fmt::join(kOutageNames, ", ")));
}

}  // namespace

std::vector<OutageChange> hiccups_of(const Scenario& scenario) {
  std::vector<OutageChange> changes;
  for (const Event& event : scenario.events) {
    if (!event.is_hiccup()) continue;
    const auto kind = event.kind == Event::Kind::lag ? check::Fault::Kind::lag : check::Fault::Kind::blackout;
    changes.push_back({event.at, kind, true});
    changes.push_back({event.at + event.outage, kind, false});
  }
  return changes;
}

std::string line_of(const Notice& notice) {
  return json_text(std::visit([](auto& kind) { return to_json(kind); }, notice)) + '\n';
}

Notice notice_of(const std::string& line) { return from_json(parse_json(line).as_object()); }

// One write, so that a reader never meets half a line.
void append_line(const std::filesystem::path& file, const std::string& line) {
  std::ofstream stream(file, std::ios::app);
  if (!(stream << line << std::flush)) throw std::runtime_error("cannot write " + file.string());
}

NoticeReader::NoticeReader(std::filesystem::path file) : file_(std::move(file)), stream_(file_) {
  if (!file_.empty() && !stream_) throw Refusal(Code::malformed, "cannot read " + file_.string());
}

std::vector<Notice> NoticeReader::read() {
  std::vector<Notice> notices;
  stream_.clear();
  for (std::string line; std::getline(stream_, line);) {
    ++lines_;
    if (line.find_first_not_of(" \t\r") == std::string::npos) continue;
    try {
      notices.push_back(notice_of(line));
    } catch (const std::exception& error) {
      throw Refusal(Code::malformed, fmt::format("{}:{}: {}", file_.string(), lines_, error.what()));
    }
  }
  return notices;
}

}  // namespace duelcast::load
