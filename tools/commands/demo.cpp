#include <fmt/format.h>

#include "base/temp_folder.h"
#include "commands/commands.h"
#include "contracts/protocol/battle_json.h"
#include "demo/demo_battle.h"
#include "fleet/local_cluster.h"

namespace duelcast {
namespace {

struct DemoOptions {
  int seconds = 12;
  bool keep = false;
};

constexpr Duration kKeptVoting = 1h;

std::string mixer_of(const LocalCluster& cluster, const BattleId& battle) {
  std::pair<uint64_t, std::string> busiest;
  for (const NodeEntry& node : cluster.file().nodes) {
    if (node.member.role != Role::mixer) continue;
    const auto status =
        parse_json(cluster.admin_get(node.member.name, "/status?battle=" + to_string(battle)));
    busiest = std::max(busiest, {status.at("load").to_number<uint64_t>(), node.member.name});
  }
  return busiest.second;
}

void demo(const DemoOptions& options) {
  // First, so that Ctrl-C is caught while the cluster starts.
  tools::Gateway gateway;
  tools::Screen screen;
  const TempFolder folder;
  LocalCluster cluster({.folder = folder.path(), .shape = {.ingests = 1}, .settings = {}});
  const FleetFile& fleet = cluster.file();
  gateway.set_edges(fleet.edge_urls());
  screen.say(fmt::format("Started {} nodes. Their fleet file is {}", fleet.nodes.size(),
                         cluster.fleet_path().string()));

  const Duration voting = std::chrono::seconds(options.seconds);
  screen.say(
      "\nFirst, a battle of synthetic frames, with four hosts, a crowd of voters and a viewer who switches.");
  tools::DemoBattle first(gateway, screen, fleet.secrets.keys, CodecKind::synthetic, voting);
  first.play_for(voting / 2);
  const std::string mixer = mixer_of(cluster, first.id());
  cluster.kill(mixer);
  screen.say(fmt::format("Killed {}, which was mixing this battle.", mixer));
  first.finish(false);
  cluster.start(mixer);
  cluster.wait_until_ready();

  screen.say("\nNow real video with sound, which the web player shows.");
  tools::DemoBattle second(gateway, screen, fleet.secrets.keys, CodecKind::h264,
                           options.keep ? kKeptVoting : voting);
  screen.say(fmt::format("Web player: {}/player/#battle={}&token={}", fleet.edge_urls().at(0),
                         to_string(second.id()), second.viewer_token()));
  for (const size_t host : {0, 1}) {
    screen.say(fmt::format("The hosts' call, as host {}: {}/host/call#battle={}&token={}", host + 1,
                           fleet.edge_urls().at(0), to_string(second.id()), second.host_token(host)));
  }
  screen.say(options.keep ? "It runs for an hour. Ctrl-C stops it."
                          : "With --keep, it runs until you stop it.");
  second.rematch(true);
  second.finish(true);
}

}  // namespace

void add_demo(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("demo", "Run two battles and a rematch on a cluster of its own, and kill a mixer");
  auto options = std::make_shared<DemoOptions>();
  command.add_option("--seconds", options->seconds, "The voting time of each battle")
      ->check(CLI::Range(4, 3600))
      ->capture_default_str();
  command.add_flag("--keep", options->keep, "Let the H.264 battle run for an hour, to try the web player");
  command.callback([options] {
    try {
      demo(*options);
    } catch (const tools::Interrupted&) {
      fmt::print("\n");
    }
    fmt::print("Stopped the cluster and removed its data.\n");
  });
}

}  // namespace duelcast
