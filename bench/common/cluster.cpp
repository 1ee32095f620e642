#include "common/cluster.h"

#include <fmt/format.h>

#include "common/process.h"

namespace duelcast::bench {
namespace {

constexpr size_t kOpenCalls = 32;

std::filesystem::path new_folder() {
  return std::filesystem::absolute(fmt::format("cluster-{:x}", tools::random_number()));
}

}  // namespace

std::filesystem::path binary() {
  const char* named = std::getenv("DUELCAST_BINARY");
  return named != nullptr ? named : std::filesystem::canonical("/proc/self/exe").replace_filename("duelcast");
}

Cluster::Cluster(const FleetShape& shape, const Settings& settings, bool tls)
    : Cluster(new_folder(), {.shape = shape, .settings = settings, .own_tls = tls}) {}

Cluster Cluster::of(const FleetFile& planned) { return {new_folder(), {.planned = planned}}; }

Cluster::Cluster(std::filesystem::path folder, LocalCluster::Options options)
    : folder_(std::move(folder)),
      nodes_([&] {
        options.folder = folder_;
        options.binary = binary();
        return std::make_unique<LocalCluster>(options);
      }()),
      gateway_(options.own_tls ? file().client_tls->cert : "", 1000) {
  gateway_.set_edges(file().edge_urls());
}

Cluster::~Cluster() {
  nodes_.reset();
  std::error_code ignored;
  std::filesystem::remove_all(folder_, ignored);
}

std::vector<BattleId> Cluster::create_battles(size_t count, const std::string& spec) {
  std::vector<BattleId> battles;
  std::vector<client::HttpRequest> creates;
  for (const auto& minted : call_all({count, {.method = "POST", .target = "/v1/battle-ids"}})) {
    battles.push_back(parse_battle_id(minted.at("id").as_string()));
    creates.push_back({.method = "PUT", .target = tools::battle_path(battles.back()), .body = spec});
  }
  call_all(std::move(creates));
  return battles;
}

std::vector<boost::json::value> Cluster::call_all(std::vector<client::HttpRequest> requests) {
  std::vector<boost::json::value> answers(requests.size());
  std::optional<Error> failure;
  size_t open = 0;
  for (size_t i = 0; i < requests.size() && !failure; ++i) {
    requests[i].bearer = platform_key();
    ++open;
    gateway_.send(std::move(requests[i]), [&, i](Result<boost::json::value> answer) {
      --open;
      if (answer) {
        answers[i] = std::move(*answer);
      } else {
        failure = answer.error();
      }
    });
    gateway_.run_until([&] { return open < kOpenCalls; });
  }
  gateway_.run_until([&] { return open == 0; });
  if (failure) throw Refusal(failure->code, failure->message);
  return answers;
}

std::map<Role, double> Cluster::cpu_s() {
  std::map<Role, double> by_role;
  for (const NodeEntry& node : file().nodes) {
    if (const pid_t pid = nodes_->pid(node.member.name)) by_role[node.member.role] += cpu_s_of(pid);
  }
  return by_role;
}

}  // namespace duelcast::bench
