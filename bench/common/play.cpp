#include "common/play.h"

#include <fmt/format.h>

#include "base/files.h"
#include "common/cluster.h"
#include "contracts/protocol/battle_json.h"
#include "load/notices.h"

namespace duelcast::bench {
namespace {

constexpr Duration kLookEvery = 50ms;

}  // namespace

toml::table read_scenario_file(const std::string& path) {
  return toml::parse(read_whole_file(std::filesystem::path(DUELCAST_SOURCE) / path));
}

Play::Play(toml::table scenario, const std::vector<std::string>& options) {
  const auto seed = static_cast<int64_t>(tools::random_number() >> 32U);
  fmt::print(stderr, "seed {}\n", seed);
  scenario.insert_or_assign("seed", seed);
  folder_ = std::filesystem::absolute(fmt::format("play-{}", seed));
  create_directory(folder_);
  std::ofstream(folder_ / "scenario.toml") << scenario;

  std::vector<std::string> command = {
      binary(),         "load",     folder_ / "scenario.toml", "--local", "--data",
      folder_ / "data", "--report", folder_ / "report.json"};
  command.insert(command.end(), options.begin(), options.end());
  process_.emplace(command);
  for (const auto notices = folder_ / "data/notices.jsonl"; zero_ms_ == 0;
       std::this_thread::sleep_for(kLookEvery)) {
    if (!process_->running()) throw std::runtime_error("the scenario did not start");
    if (!exists(notices)) continue;
    for (const load::Notice& notice : load::NoticeReader(notices).read()) {
      if (const auto* start = std::get_if<load::Start>(&notice)) zero_ms_ = start->wall_ms;
    }
  }
  fleet_ = FleetFile::load(folder_ / "data/fleet.toml");
}

Duration Play::elapsed() const {
  return std::chrono::milliseconds(static_cast<int64_t>(client::wall_now() - zero_ms_));
}

load::FleetUsage Play::usage_between(Duration from, Duration to) const {
  sleep_until(from);
  load::UsageMeter meter(fleet_);
  meter.set_running(true);
  sleep_until(to);
  meter.sample_all();
  return meter.usage();
}

void Play::finish_whatever_broke() {
  while (process_->running()) std::this_thread::sleep_for(kLookEvery);
  const std::string text = read_whole_file(folder_ / "report.json");
  if (text.empty()) throw std::runtime_error("the run wrote no report");
  report_ = parse_json(text);
  remove_all(folder_);
}

void Play::finish() {
  finish_whatever_broke();
  for (const auto& [promise, score] : report_.at("promises").as_object()) {
    if (score.at("violations") != 0)
      throw std::runtime_error("the run broke the promise " + std::string(promise));
  }
}

double Play::operator[](std::string_view pointer) const {
  const boost::json::value& value = report_.at_pointer(pointer);
  if (value.is_bool()) return value.get_bool() ? 1 : 0;
  return value.is_null() ? INFINITY : value.to_number<double>();
}

}  // namespace duelcast::bench
