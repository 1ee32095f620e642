#include <spdlog/spdlog.h>

#include "commands/options.h"
#include "fleet/children.h"
#include "fleet/local_cluster.h"

namespace duelcast {
namespace {

void up(const LocalCluster::Options& options) {
  const bool reopened = exists(options.folder / "fleet.toml");
  LocalCluster cluster(options);
  const StopSignals stop;
  const FleetFile& file = cluster.file();
  fmt::print("{} {} nodes in {}\n", reopened ? "Restarted the" : "Started", file.nodes.size(),
             options.folder.string());
  for (const std::string& url : file.edge_urls()) fmt::print("Edge: {}\n", url);
  for (const NodeEntry& node : file.nodes) {
    for (const std::string& url : node.sender_urls(file.client_tls.has_value()))
      fmt::print("Ingest: {}\n", url);
  }
  fmt::print("Keys: [secrets] in {}\nReady. Ctrl-C stops the cluster and keeps its data.\n",
             cluster.fleet_path().string());
  std::fflush(stdout);
  while (!stop.wait(200ms)) cluster.restart_dead();
}

}  // namespace

void add_up(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("up", "Run a whole cluster on this machine");
  auto options = std::make_shared<LocalCluster::Options>(
      LocalCluster::Options{.folder = kDefaultData, .shape = {.ingests = 1}, .settings = {}});
  const CLI::Option* data =
      command.add_option("--data", options->folder, "The cluster's folder")->capture_default_str();
  add_shape_options(command, options->shape);
  command
      .add_option("--mixer-threads", options->settings.mixer_threads,
                  "Mixing threads of each mixer, if not one for each core")
      ->check(CLI::Range(1, 256));
  command.callback([&command, options, data] {
    if (command.parse_order().size() > data->count() && exists(options->folder / "fleet.toml")) {
      spdlog::warn("{} holds a cluster already, which keeps its size", options->folder.string());
    }
    up(*options);
  });
}

}  // namespace duelcast
