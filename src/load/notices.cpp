#include "load/notices.h"

#include <fmt/format.h>

#include <boost/json.hpp>

#include "base/json_text.h"
#include "front/battle_json.h"

namespace duelcast::load {
namespace {

namespace json = boost::json;
using check::Outage;

json::object to_json(const Start& start) { return {{"start_ms", start.wall_ms}}; }

json::object to_json(const Fault& fault) {
  json::object line{{"at_s", to_seconds(fault.at)}, {"failed", json::value_from(fault.nodes)}};
  if (fault.ranks) line["ranks"] = json::value_from(*fault.ranks);
  return line;
}

json::object to_json(const OutageChange& change) {
  return {{"at_s", to_seconds(change.at)},
          {change.begins ? "outage_begins" : "outage_ends",
           change.kind == Outage::Kind::tally ? "tally" : "role"}};
}

Notice from_json(const json::object& line) {
  if (line.contains("start_ms")) return Start{line.at("start_ms").to_number<WallMs>()};
  if (!line.contains("at_s")) throw std::invalid_argument("it needs start_ms or at_s");
  const Duration at = from_seconds(line.at("at_s").to_number<double>());
  if (line.contains("failed")) {
    Fault fault{at, json::value_to<std::vector<std::string>>(line.at("failed"))};
    if (line.contains("ranks")) fault.ranks = json::value_to<std::vector<Rank>>(line.at("ranks"));
    return fault;
  }
  const bool begins = line.contains("outage_begins");
  const json::value* kind = line.if_contains(begins ? "outage_begins" : "outage_ends");
  if (kind == nullptr || (*kind != "tally" && *kind != "role")) {
    throw std::invalid_argument(R"(it needs failed, or outage_begins or outage_ends with "tally" or "role")");
  }
  return OutageChange{at, *kind == "tally" ? Outage::Kind::tally : Outage::Kind::role, begins};
}

}  // namespace

void append_notice(const std::filesystem::path& file, const Notice& notice) {
  // One write, so that a reader never meets half a line.
  const std::string line = json_text(std::visit([](auto& kind) { return to_json(kind); }, notice)) + '\n';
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
      notices.push_back(from_json(parse_json(line).as_object()));
    } catch (const std::exception& error) {
      throw Refusal(Code::malformed, fmt::format("{}:{}: {}", file_.string(), lines_, error.what()));
    }
  }
  return notices;
}

}  // namespace duelcast::load
