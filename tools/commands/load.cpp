#include <fmt/format.h>
#include <sched.h>

#include <ranges>

#include "base/files.h"
#include "base/json_text.h"
#include "base/temp_folder.h"
#include "commands/options.h"
#include "common/media/codec.h"
#include "load/run.h"
#include "load/sizing.h"

namespace duelcast {
namespace {

namespace fs = std::filesystem;

struct LoadOptions {
  fs::path scenario;
  double scale = 1;
  fs::path report;
  uint16_t segment_ms = Media().segment_ms;
  bool picture_first = false;

  fs::path data;

  bool local = false;
  load::Sizing sizing;
  bool tls = false;

  load::RunOptions run;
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

void save(const boost::json::object& report, const fs::path& file) {
  if (!file.empty() && !(std::ofstream(file) << json_text(report) << '\n' << std::flush))
    throw std::runtime_error("cannot write " + file.string());
}

void report(const LoadOptions& options, const load::Scenario& scenario, load::RunResult result) {
  // Judging a large run takes long and much memory. This is what is left if the process dies of it.
  const load::Breakdown unjudged{"its records were not judged", scenario.duration};
  boost::json::object report =
      report_breakdown(scenario, result.breakdown.value_or(unjudged), result.evidence);
  if (!result.breakdown) {
    if (is_regular_file(options.report)) save(report, options.report);
    report = load::make_report(scenario, std::move(result.evidence));
  }
  fmt::print("{}", result.breakdown ? load::summarize_breakdown(report) : load::summarize(report));
  save(report, options.report);
  if (!report.at("passed").as_bool()) throw CLI::RuntimeError(1);
}

void plan_locally(const CLI::App& command, LoadOptions& options, const load::Scenario& scenario) {
  // Several times what a core can carry. A forgotten --scale would otherwise start a thousand processes.
  constexpr size_t kHopelessViewersPerCore = 50'000;
  if (scenario.viewers.count > kHopelessViewersPerCore * usable_cores() && command.count("--parts") == 0) {
    throw Refusal(Code::malformed,
                  fmt::format("{} cores cannot carry {} viewers: lower --scale, or insist with --parts",
                              usable_cores(), scenario.viewers.count));
  }
  // The options were parsed over the defaults, so those given are read again over the sizing.
  options.sizing = load::size_for(scenario, usable_cores());
  for (CLI::Option* option : command.parse_order()) option->run_callback();
  load::RunOptions& run = options.run;
  run.fleet_path = run.folder / "fleet.toml";
  FleetFile planned =
      LocalCluster::plan({.folder = run.folder, .shape = options.sizing.shape, .own_tls = options.tls});
  planned.settings.mixer_threads = options.sizing.mixer_threads;
  if (scenario.loses_a_zone()) deal_to_zones(planned, load::kLocalZones);
  planned.save(run.fleet_path);
  run.fleet = FleetFile::load(run.fleet_path);
  run.parts = options.sizing.parts;
  if (options.tls) run.ca = run.fleet.client_tls->cert;
}

void join_fleet(load::RunOptions& run, const load::Scenario& scenario) {
  const auto refuse_if = [](bool wrong, const std::string& problem) {
    if (wrong) throw Refusal(Code::malformed, problem);
  };
  run.fleet = FleetFile::load(run.fleet_path);
  refuse_if(run.machines().contains(""), "every node in the fleet file needs a machine");
  refuse_if(!run.machines().contains(run.machine), "neither the fleet file nor --players has " + run.machine);
  refuse_if(scenario.has_phones(), "phone paths, dips and holds need --local");
  refuse_if(scenario.loses_a_zone() && run.fleet.nodes.at(0).member.zone.empty(),
            "the role zone needs a fleet file with zones");
  refuse_if(run.running && scenario.has_faults(), "no fault can be carried out on nodes that are --running");
  refuse_if(geteuid() != 0 && std::ranges::any_of(scenario.events, &load::Event::needs_firewall),
            "faults that drop packets need root on every machine");
}

fs::path empty_folder(const fs::path& path) {
  create_directories(path);
  if (!is_empty(path)) throw Refusal(Code::malformed, path.string() + " is not empty");
  return absolute(path);
}

void run(const CLI::App& command, LoadOptions& options) {
  load::Scenario scenario = load::read_scenario(options.scenario, options.scale);
  scenario.media.segment_ms = options.segment_ms;
  scenario.picture_first = options.picture_first;
  find_codec(scenario.media)->check_media(scenario.media);
  if (!options.local && options.run.machine.empty()) {
    throw Refusal(Code::malformed, "say where to run: --local or --machine");
  }
  require_writable(options.report);
  raise_descriptor_limit();
  const TempFolder scratch;
  options.run.folder = options.data.empty() ? scratch.path() : empty_folder(options.data);
  options.local ? plan_locally(command, options, scenario) : join_fleet(options.run, scenario);
  if (auto result = load::play_run(scenario, options.run)) report(options, scenario, std::move(*result));
}

CLI::Option* add_local_options(CLI::App& command, LoadOptions& options) {
  command.option_defaults()->group("On this machine");
  CLI::Option* local = command.add_flag("--local", options.local, "Start a cluster that suits the scenario");
  const size_t earlier = command.get_options().size();
  add_shape_options(command, options.sizing.shape);
  command.add_option("--parts", options.sizing.parts, "Generator processes")->check(CLI::Range(1, 1000));
  command.add_flag("--tls", options.tls, "Use TLS to clients and between nodes");
  for (CLI::Option* option : command.get_options() | std::views::drop(earlier))
    option->needs(local)->default_str("");
  return local;
}

CLI::Option* add_fleet_options(CLI::App& command, load::RunOptions& run) {
  command.option_defaults()->group("On a fleet, with the same command on each machine");
  CLI::Option* machine =
      command.add_option("--machine", run.machine, "This machine's name in the fleet file");
  add_fleet_option(command, run.fleet_path);
  const size_t earlier = command.get_options().size();
  command.add_option("--port", run.port, "Where the first node's machine waits for the others")
      ->capture_default_str();
  command.add_flag("--across", run.roster.across, "No machine plays the viewers of its own edges");
  command.add_option("--players", run.roster.players, "The machines that play others' viewers")
      ->delimiter(',');
  command.add_flag("--running", run.running, "The nodes already run, and are left alone");
  command.add_option("--ca", run.ca, "The authority of the edges' certificates");
  for (CLI::Option* option : command.get_options() | std::views::drop(earlier)) option->needs(machine);
  return machine;
}

}  // namespace

void add_load(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("load", "Play a scenario, check every promise and report");
  auto options = std::make_shared<LoadOptions>();
  command.add_option("scenario", options->scenario, "A scenario file")->required();
  command.add_option("--scale", options->scale, "The share of the file's load")->capture_default_str();
  command.add_option("--report", options->report, "Write the report here as JSON");
  command.add_flag("--picture-first", options->picture_first,
                   "Viewers who have never had a picture do not tap");
  command.add_option("--segment-ms", options->segment_ms, "Every battle's segment length")
      ->capture_default_str();
  command.add_option("--data", options->data, "Keep the logs, disks and records in this empty folder");
  command
      .add_option("--patience-s", options->run.patience_s,
                  "A machine or a part that is silent for so long ends the run")
      ->check(CLI::Range(1.0, 3600.0))
      ->capture_default_str();
  CLI::Option* local = add_local_options(command, *options);
  add_fleet_options(command, options->run)->excludes(local);
  command.callback([&command, options] { run(command, *options); });
}

}  // namespace duelcast
