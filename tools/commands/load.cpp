#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <ranges>

#include "base/files.h"
#include "base/json_text.h"
#include "base/temp_folder.h"
#include "commands/options.h"
#include "common/media/codec.h"
#include "load/fit.h"
#include "load/keepsakes.h"
#include "load/run.h"
#include "load/sizing.h"
#include "load/spares.h"

namespace duelcast {
namespace {

namespace fs = std::filesystem;

struct LoadOptions {
  fs::path scenario;
  double scale = 1;
  fs::path report;
  uint16_t segment_ms = Media().segment_ms;
  bool picture_first = false;
  bool plain = false;

  fs::path data;
  fs::path out;

  bool local = false;
  load::Sizing sizing;
  bool tls = false;

  load::TestFleet fleet;
  size_t index = 0;
  // So many of the slowest machines sit the run out. None do by default, as a fleet should be tried with its
  // slow ones. Use it on rented machines, where some never get their cores. See journal/whole-peak.md.
  uint16_t spare = 0;
  fs::path secret;
  bool overload = false;
  bool plan_only = false;

  load::RunOptions run;
};

// Found out now, and not after the run.
void require_writable(const fs::path& file) {
  if (!file.empty() && !std::ofstream(file)) throw Refusal(Code::malformed, "cannot write " + file.string());
}

void save(const boost::json::object& report, const LoadOptions& options) {
  if (!options.out.empty()) replace_file(options.out / "report.json.gz", load::gzip(json_text(report)));
  const fs::path& file = options.report;
  if (!file.empty() && !(std::ofstream(file) << json_text(report) << '\n' << std::flush))
    throw std::runtime_error("cannot write " + file.string());
}

void report(const LoadOptions& options, const load::Scenario& scenario, load::RunResult result) {
  const boost::json::object report = result.breakdown
                                         ? report_breakdown(scenario, *result.breakdown, result.evidence)
                                         : load::make_report(scenario, std::move(result.evidence));
  const std::string summary = result.breakdown ? load::summarize_breakdown(report) : load::summarize(report);
  fmt::print("{}", summary);
  if (!options.out.empty()) replace_file(options.out / "summary.txt", summary);
  save(report, options);
  if (!report.at("passed").as_bool()) throw CLI::RuntimeError(1);
}

// The options were parsed over the defaults, so those given are read again over the sizing.
void size_unless_given(const CLI::App& command, LoadOptions& options, const load::Sizing& sizing) {
  options.sizing = sizing;
  for (CLI::Option* option : command.parse_order()) option->run_callback();
}

void plan_locally(const CLI::App& command, LoadOptions& options, const load::Scenario& scenario) {
  // Several times what a core can carry. A forgotten --scale would otherwise start a thousand processes.
  constexpr size_t kHopelessViewersPerCore = 50'000;
  if (scenario.viewers.count > kHopelessViewersPerCore * load::usable_cores() &&
      command.count("--parts") == 0) {
    throw Refusal(Code::malformed,
                  fmt::format("{} cores cannot carry {} viewers: lower --scale, or insist with --parts",
                              load::usable_cores(), scenario.viewers.count));
  }
  size_unless_given(command, options, load::size_for(scenario, load::usable_cores()));
  load::RunOptions& run = options.run;
  run.fleet_path = run.folder / "fleet.toml";
  LocalCluster::Options cluster{.folder = run.folder, .shape = options.sizing.shape, .own_tls = options.tls};
  if (scenario.has_regions())
    cluster.lay_out = [&](FleetFile& file) { load::lay_out_regions(file, scenario, cluster.shape); };
  FleetFile planned = LocalCluster::plan(cluster);
  planned.settings.mixer_threads = options.sizing.mixer_threads;
  if (scenario.loses_a_zone() && !scenario.has_regions()) deal_to_zones(planned, load::kLocalZones);
  planned.save(run.fleet_path);
  run.fleet = FleetFile::load(run.fleet_path);
  run.parts = options.sizing.parts;
  if (options.tls) run.ca = run.fleet.client_tls->cert;
}

void require_fit(const LoadOptions& options, const load::Fit& fit) {
  if (options.index == 0) spdlog::info("{}", fit.estimate);
  if (fit.shortages.empty() || options.overload) return;
  throw Refusal(Code::malformed,
                fmt::format("this load does not fit: {}. Or lower --scale, or play it anyway with --overload",
                            fmt::join(fit.shortages, "; ")));
}

// False if this machine has nothing more to do.
bool plan_test_fleet(const CLI::App& command, LoadOptions& options, const load::Scenario& scenario) {
  load::RunOptions& run = options.run;
  load::TestFleet fleet = options.fleet;
  if (options.secret.empty()) throw Refusal(Code::malformed, "--machines needs a --secret");
  fleet.players = run.roster.players;
  fleet.secret = read_whole_file(options.secret);
  fleet.tls = options.tls;
  fleet.cores = load::usable_cores();
  run.machine = fleet.name_of(options.index);
  if (options.spare > 0) {
    const auto slowest =
        load::slowest_machines(fleet, options.spare, options.index, run.port, run.patience());
    if (std::ranges::count(slowest, run.machine) > 0) {
      spdlog::info("this machine is spare");
      return false;
    }
    load::leave_out(fleet, slowest);
  }
  size_unless_given(command, options, {.shape = fleet.shape()});
  run.roster.players = fleet.players;
  for (const FleetMachine& machine : fleet.parsed()) run.roster.addresses[machine.name] = machine.address;
  const FleetFile planned = fleet.plan(scenario, options.sizing.shape, run.folder);
  require_fit(options, load::fit_of(scenario, fleet, planned, run.roster.across));
  if (options.plan_only)
    fmt::print("machines {}\nplayers {}\n", fmt::join(fleet.machines, ","), fmt::join(fleet.players, ","));
  run.fleet_path = run.folder / "fleet.toml";
  planned.save(run.fleet_path);
  if (options.tls) run.ca = planned.link_tls->ca;
  return !options.plan_only;
}

void join_fleet(load::RunOptions& run, const load::Scenario& scenario) {
  const auto refuse_if = [](bool wrong, const std::string& problem) {
    if (wrong) throw Refusal(Code::malformed, problem);
  };
  run.fleet = FleetFile::load(run.fleet_path);
  refuse_if(run.machines().contains(""), "every node in the fleet file needs a machine");
  refuse_if(!run.machines().contains(run.machine), "neither the fleet file nor --players has " + run.machine);
  refuse_if(scenario.has_phones(), "phone paths, dips and holds need --local");
  refuse_if(scenario.has_regions(), "a scenario with regions needs --local");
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
  scenario.plain = options.plain;
  find_codec(scenario.media)->check_media(scenario.media);
  const bool own_fleet = !options.fleet.machines.empty();
  if (!options.local && !own_fleet && options.run.machine.empty()) {
    throw Refusal(Code::malformed, "say where to run: --local, --machines or --machine");
  }
  require_writable(options.report);
  raise_descriptor_limit();
  const TempFolder scratch;
  options.run.folder = options.data.empty() ? scratch.path() : empty_folder(options.data);
  if (!options.out.empty()) create_directories(options.out);
  const absl::Cleanup keep = [&] {
    try {
      if (!options.out.empty()) load::keep_logs(options.run.folder, options.out);
    } catch (const std::exception& error) {
      spdlog::error("the logs are not kept: {}", error.what());
    }
  };
  if (own_fleet && !plan_test_fleet(command, options, scenario)) return;
  options.local ? plan_locally(command, options, scenario) : join_fleet(options.run, scenario);
  if (auto result = load::play_run(scenario, options.run)) report(options, scenario, std::move(*result));
}

// Gives the options that `add` adds.
std::vector<CLI::Option*> add_group(CLI::App& command, const std::string& title,
                                    const std::function<void()>& add) {
  command.option_defaults()->group(title);
  const auto earlier = std::ssize(command.get_options());
  add();
  const std::vector<CLI::Option*> all = command.get_options();
  return {all.begin() + earlier, all.end()};
}

void add_places(CLI::App& command, LoadOptions& options) {
  load::RunOptions& run = options.run;
  const auto local = add_group(command, "On this machine", [&] {
    command.add_flag("--local", options.local, "Start a cluster that suits the scenario");
    command.add_option("--parts", options.sizing.parts, "Generator processes")->check(CLI::Range(1, 1000));
  });
  const auto test_fleet =
      add_group(command, "On machines that get a fleet for the run, with the same command on each", [&] {
        command
            .add_option(
                "--machines", options.fleet.machines,
                "All of them, as host names or NAME=ADDRESS, with @CORES unless they are like this one")
            ->allow_extra_args(false)
            ->delimiter(',');
        command.add_option("--index", options.index, "This machine's place among them, from 0");
        command.add_option("--spare", options.spare,
                           "Leave out so many of them, the slowest in a short trial");
        command.add_option("--edges-each", options.fleet.edges_each, "Edges on each machine [3 for 4 cores]")
            ->check(CLI::Range(1, 100));
        command
            .add_option("--mixers-each", options.fleet.mixers_each, "Mixers on each machine [1 for 4 cores]")
            ->check(CLI::Range(1, 100));
        command.add_flag("--overload", options.overload, "Play a load that the machines cannot carry");
        command.add_flag("--plan-only", options.plan_only,
                         "Say whether the load fits and which machines play it, and stop");
        command.add_option("--set", options.fleet.settings, "KEY=VALUE in the fleet's [settings]")
            ->allow_extra_args(false);
      });
  test_fleet[0]->needs(test_fleet[1]);
  command.add_option("--secret", options.secret, "A file of random bytes that all of them have")
      ->envname("DUELCAST_RUN_SECRET");
  const auto given_fleet =
      add_group(command, "On the machines of a fleet file, with the same command on each", [&] {
        command.add_option("--machine", run.machine, "This machine's name in the fleet file");
        command.add_flag("--running", run.running, "The nodes already run, and are left alone");
        command.add_option("--ca", run.ca, "The authority of the edges' certificates");
      });
  add_fleet_option(command, run.fleet_path);
  for (const auto& place : {local, test_fleet, given_fleet}) {
    for (CLI::Option* option : place | std::views::drop(1)) option->needs(place[0]);
  }
  local[0]->excludes(test_fleet[0], given_fleet[0]);
  test_fleet[0]->excludes(given_fleet[0]);

  const auto own_cluster = add_group(command, "With --local or --machines", [&] {
    add_shape_options(command, options.sizing.shape);
    command.add_flag("--tls", options.tls, "Use TLS to clients and between nodes");
  });
  for (CLI::Option* option : own_cluster) option->excludes(given_fleet[0])->default_str("");
  const auto any_fleet = add_group(command, "With --machines or --machine", [&] {
    command.add_option("--port", run.port, "Where the first node's machine waits for the others")
        ->capture_default_str();
    command.add_flag("--one-setup", run.one_setup, "Play on, and fail, if the setup misses time 0");
    command.add_flag("--across", run.roster.across, "No machine plays the viewers of its own edges");
    command.add_option("--players", run.roster.players, "The machines that play others' viewers")
        ->delimiter(',');
    command.add_flag("--watch-packets", run.watch_packets,
                     "Note what fills this machine's link in each second");
  });
  for (CLI::Option* option : any_fleet) option->excludes(local[0]);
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
  command.add_flag("--plain", options->plain, "Viewers take no chained segments");
  command.add_option("--segment-ms", options->segment_ms, "Every battle's segment length")
      ->capture_default_str();
  command.add_option("--data", options->data, "Keep the logs, disks and records in this empty folder");
  command.add_option("--out", options->out, "Keep a short, compressed record of the run in this folder");
  command
      .add_option("--patience-s", options->run.patience_s,
                  "A machine or a part that is silent for so long ends the run")
      ->check(CLI::Range(1.0, 3600.0))
      ->capture_default_str();
  add_places(command, *options);
  command.callback([&command, options] { run(command, *options); });
}

}  // namespace duelcast
