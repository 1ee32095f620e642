// How long a killed node takes to be ready again, with its disk and with an empty one.
#include "common/finale.h"
#include "common/process.h"
#include "contracts/protocol/battle_json.h"
#include "fleet/admin_client.h"
#include "parts.h"

namespace duelcast::bench {
namespace {

using client::steady_now;

constexpr size_t kFedBattles = 5;
// Long enough for the log's files to reach their steady size.
constexpr Duration kFeedFor = 25s;
constexpr size_t kResults = 5000;
constexpr size_t kResultsAtOnce = 1000;
constexpr double kVoteIds = 3e6;
constexpr Duration kLongestRestart = 120s;

size_t bytes_under(const std::filesystem::path& folder) {
  size_t bytes = 0;
  for (const auto& file : std::filesystem::recursive_directory_iterator(folder)) {
    if (file.is_regular_file()) bytes += file.file_size();
  }
  return bytes;
}

bool is_ready(LocalCluster& nodes, const std::string& name) {
  const auto answer = ask_nodes(nodes.file(), {name}, "/readyz", 20ms).front();
  return answer && answer->status == 200;
}

// The gateway runs meanwhile, so that hosts go on feeding.
void restart(Cluster& cluster, const Trial& trial, const std::string& what, const std::string& name) {
  LocalCluster& nodes = cluster.nodes();
  for (const bool empty : {false, true}) {
    nodes.kill(name);
    const size_t bytes = bytes_under(nodes.data_folder(name));
    if (empty) std::filesystem::remove_all(nodes.data_folder(name));
    const Time start = steady_now();
    nodes.start(name);
    while (!is_ready(nodes, name)) {
      require(steady_now() - start < kLongestRestart, name + " does not get ready");
      cluster.gateway().run_until([] { return false; }, 10ms);
    }
    Report figures = {{"s", to_seconds(steady_now() - start)}, {"cpu_s", cpu_s_of(nodes.pid(name))}};
    if (!empty) figures["disk_mb"] = bytes * 1e-6;
    trial.add(what + (empty ? "_from_empty" : "_restart"), figures);
    // Its logs move back to it.
    cluster.gateway().run_until([] { return false; }, 4s);
  }
}

std::vector<client::HttpRequest> for_each(std::span<const BattleId> battles, const std::string& method,
                                          const std::string& suffix = {}) {
  std::vector<client::HttpRequest> requests;
  for (const BattleId& battle : battles) requests.push_back({method, tools::battle_path(battle) + suffix});
  return requests;
}

}  // namespace

void measure_stage_restart(const Trial& trial) {
  Cluster cluster({});
  const auto feeds = start_feeds(cluster, cluster.create_battles(kFedBattles * trial.size, kTwoHosts));
  cluster.gateway().run_until([] { return false; }, kFeedFor);
  restart(cluster, trial, "stage", "stage0");
  require(std::ranges::none_of(feeds, [](const auto& feed) { return feed.end().has_value(); }),
          "a feed ended");
}

// Short windows move the ended battles out of memory soon.
void measure_results_restart(const Trial& trial) {
  Cluster cluster({.shards = 12}, {.cut_window = 3s, .keep_vote_ids = 1s});
  std::vector<BattleId> battles;
  while (battles.size() < kResults * trial.size) {
    const std::vector<BattleId> more = cluster.create_battles(kResultsAtOnce, kTwoHosts);
    cluster.call_all(for_each(more, "POST", "/end"));
    battles.insert(battles.end(), more.begin(), more.end());
  }
  const auto all_stored = [&] {
    return cluster.nodes().admin_get("stage0", "/metrics").find("\nduelcast_stage_battles 0\n") !=
           std::string::npos;
  };
  while (!all_stored()) cluster.gateway().run_until([] { return false; }, 200ms);
  restart(cluster, trial, "results", "stage0");

  Caller caller(cluster, trial);
  caller.measure("result_read", 500 * trial.size, [&](size_t /*number*/, const Caller::Done& done) {
    caller.send({.target = tools::battle_path(battles[tools::random_number() % battles.size()])},
                [done](const std::string& body) {
                  require(parse_json(body).at("outcome") == "exact", "a stored result is not exact");
                  done();
                });
  });
}

void measure_tally_restart(const Trial& trial) {
  Finale finale({.votes = kVoteIds * trial.size, .votes_per_s = kVoteIds});
  finale.run();
  restart(finale.cluster(), trial, "tally", "tally0");
}

}  // namespace duelcast::bench
