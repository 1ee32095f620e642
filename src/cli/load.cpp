#include <fmt/format.h>
#include <sched.h>

#include <cstdio>
#include <ranges>

#include "base/json_text.h"
#include "cli/options.h"
#include "load/local_run.h"
#include "load/part.h"
#include "media/codec.h"
#include "server/files.h"

namespace duelcast {
namespace {

namespace fs = std::filesystem;

struct LoadOptions {
  fs::path scenario;
  double scale = 1;
  fs::path report;
  uint16_t segment_ms = Media().segment_ms;

  bool local = false;
  load::LocalOptions run;

  fs::path fleet;
  std::string part;
  WallMs start_ms = 0;
  fs::path record;
  fs::path ca;

  std::vector<fs::path> records;
  fs::path faults;
};

size_t usable_cores() {
  cpu_set_t cores;
  sched_getaffinity(0, sizeof cores, &cores);
  return CPU_COUNT(&cores);
}

// Found out now, and not after the run.
void require_writable(const fs::path& file) {
  if (!file.empty() && !std::ofstream(file)) throw Refusal(Code::malformed, "cannot write " + file.string());
}

void report(const LoadOptions& options, const load::Scenario& scenario, load::Evidence evidence) {
  const boost::json::object report = load::make_report(scenario, std::move(evidence));
  fmt::print("{}", load::summarize(report));
  if (!options.report.empty() && !(std::ofstream(options.report) << json_text(report) << '\n'
                                                                 << std::flush)) {
    throw std::runtime_error("cannot write " + options.report.string());
  }
  if (!report.at("passed").as_bool()) throw CLI::RuntimeError(1);
}

void play_locally(const CLI::App& command, LoadOptions& options, const load::Scenario& scenario) {
  // Several times what a core can carry. A forgotten --scale would otherwise start a thousand processes.
  constexpr size_t kHopelessViewersPerCore = 50'000;
  if (scenario.viewers.count > kHopelessViewersPerCore * usable_cores() && command.count("--parts") == 0) {
    throw Refusal(Code::malformed,
                  fmt::format("{} cores cannot carry {} viewers: lower --scale, or insist with --parts",
                              usable_cores(), scenario.viewers.count));
  }
  // The options were parsed over the defaults, so those given are read again over the sizing.
  options.run.sizing = load::size_for(scenario, usable_cores());
  for (CLI::Option* option : command.parse_order()) option->run_callback();
  report(options, scenario, load::run_locally(scenario, options.run));
}

void play_one_part(const LoadOptions& options, const load::Scenario& scenario) {
  load::Share share;
  char extra = 0;
  if (std::sscanf(options.part.c_str(), "%9u/%9u%c", &share.part, &share.parts, &extra) != 2 ||  // NOLINT
      share.part < 1 || share.part > share.parts) {
    throw Refusal(Code::malformed, "--part must be K/N, with K from 1 to N");
  }
  --share.part;
  if (scenario.viewers.has_path()) {
    throw Refusal(Code::malformed, "round_trip_ms, loss_share and link_ratio need --local");
  }
  const WallMs now = client::wall_now();
  if (options.start_ms <= now || options.start_ms > now + load::Platform::kLongestSetup / 1ms) {
    throw Refusal(Code::malformed, fmt::format("--start must be within the next {} s, and it is now {}",
                                               load::Platform::kLongestSetup / 1s, now));
  }
  const FleetFile fleet = FleetFile::load(options.fleet);
  const Duration offset = load::measure_clock_offset(fleet);
  std::optional<load::UsageWatcher> watcher;
  if (share.part == 0) watcher.emplace(fleet, options.start_ms - offset / 1ms, scenario.duration);
  load::PartRecord record = load::play_part(scenario, fleet,
                                            {.share = share,
                                             .ca = options.ca,
                                             .start_ms = options.start_ms,
                                             .notices = options.faults,
                                             .clock_offset = offset});
  if (watcher) record.usage = watcher->finish();
  record.save(options.record);
}

void merge(const LoadOptions& options, const load::Scenario& scenario) {
  load::Evidence evidence{.notices = load::NoticeReader(options.faults).read()};
  for (const fs::path& file : options.records) evidence.parts.push_back(load::PartRecord::load(file));
  report(options, scenario, std::move(evidence));
}

void run(const CLI::App& command, LoadOptions& options) {
  load::Scenario scenario = load::read_scenario(options.scenario, options.scale);
  scenario.media.segment_ms = options.segment_ms;
  find_codec(scenario.media)->check_media(scenario.media);
  if (!options.local && options.part.empty() && options.records.empty()) {
    throw Refusal(Code::malformed, "say where to run: --local, --part or --merge");
  }
  require_writable(options.report);
  require_writable(options.record);
  raise_descriptor_limit();
  if (options.local) return play_locally(command, options, scenario);
  if (!options.part.empty()) return play_one_part(options, scenario);
  merge(options, scenario);
}

CLI::Option* add_local_options(CLI::App& command, LoadOptions& options) {
  command.option_defaults()->group("On this machine");
  CLI::Option* local = command.add_flag("--local", options.local, "Start a cluster that suits the scenario");
  const size_t earlier = command.get_options().size();
  add_shape_options(command, options.run.sizing.shape);
  command.add_option("--parts", options.run.sizing.parts, "Generator processes")->check(CLI::Range(1, 1000));
  command.add_flag("--tls", options.run.tls, "Use TLS to clients and between nodes");
  command.add_option("--data", options.run.folder, "Keep the logs and records in this empty folder");
  for (CLI::Option* option : command.get_options() | std::views::drop(earlier))
    option->needs(local)->default_str("");
  return local;
}

CLI::Option* add_part_options(CLI::App& command, LoadOptions& options) {
  command.option_defaults()->group("On a running fleet");
  CLI::Option* part = command.add_option("--part", options.part, "Play part K/N of the scenario");
  add_fleet_option(command, options.fleet);
  part->needs(command.add_option("--start", options.start_ms, "Time 0, in ms since 1970")->needs(part));
  part->needs(
      command.add_option("--record", options.record, "Where this part writes its record")->needs(part));
  command.add_option("--ca", options.ca, "The authority of the edges' certificates")->needs(part);
  return part;
}

}  // namespace

void add_load(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("load", "Play a scenario, check every promise and report");
  auto options = std::make_shared<LoadOptions>();
  command.add_option("scenario", options->scenario, "A scenario file")->required();
  command.add_option("--scale", options->scale, "The share of the file's load")->capture_default_str();
  CLI::Option* report = command.add_option("--report", options->report, "Write the report here as JSON");
  command.add_option("--segment-ms", options->segment_ms, "Every battle's segment length")
      ->capture_default_str();
  CLI::Option* local = add_local_options(command, *options);
  CLI::Option* part = add_part_options(command, *options)->excludes(local, report);
  command.add_option("--merge", options->records, "Judge the records of all parts")->excludes(local, part);
  command.add_option("--faults", options->faults, "The faults and outages, one on each line")
      ->excludes(local);
  command.callback([&command, options] { run(command, *options); });
}

}  // namespace duelcast
