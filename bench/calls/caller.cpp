#include "caller.h"

#include <fmt/format.h>

#include <cmath>

#include "check/histogram.h"

namespace duelcast::bench {
namespace {

using client::steady_now;

// A vote holds one for up to 50 ms.
constexpr size_t kConnectionsPerEdge = 1024;
constexpr Duration kIdleSpan = 1s;
constexpr Duration kPatience = 30s;

double cpu_s(Cluster& cluster) {
  double sum = 0;
  for (const auto& [role, seconds] : cluster.cpu_s()) sum += seconds;
  return sum;
}

}  // namespace

void Trial::add(const std::string& name, const Report& figures) const {
  fmt::print(stderr, "{} x{} {}\n", name, size, to_json(figures));
  for (const auto& [key, value] : figures) report[fmt::format("{}_{}_x{}", name, key, size)] = value;
}

void require(bool holds, const std::string& what) {
  if (!holds) throw std::runtime_error(what);
}

size_t skewed(size_t count) {
  return static_cast<size_t>(std::pow(count + 1.0, (tools::random_number() % 1'000'000) * 1e-6)) - 1;
}

std::vector<std::string> viewer_tokens(const Cluster& cluster, std::span<const BattleId> battles) {
  std::vector<std::string> tokens;
  for (const BattleId& battle : battles)
    tokens.push_back(tools::own_token(cluster.file().secrets.keys, battle));
  return tokens;
}

std::deque<tools::Feeder> start_feeds(Cluster& cluster, std::span<const BattleId> battles) {
  std::deque<tools::Feeder> feeds;
  for (const BattleId& battle : battles) {
    for (const char* host : {"a", "b"})
      feeds.emplace_back(cluster.gateway(), battle,
                         tools::own_token(cluster.file().secrets.keys, battle, host));
  }
  const auto fed = [&] { return std::ranges::all_of(feeds, &tools::Feeder::saved_chunks); };
  require(cluster.gateway().run_until(fed, kPatience), "a host saved no chunk");
  return feeds;
}

Caller::Caller(Cluster& cluster, const Trial& trial)
    : cluster_(cluster),
      trial_(trial),
      http_(cluster.gateway().network(), kConnectionsPerEdge),
      edges_(cluster.gateway().network().edges_of(cluster.file().edge_urls())) {}

void Caller::send(client::HttpRequest request, Answered answered) {
  if (request.bearer.empty()) request.bearer = cluster_.platform_key();
  request.timeout = kPatience;
  auto reply = [target = request.target, answered = std::move(answered)](Result<client::HttpAnswer> answer) {
    if (!answer) throw std::runtime_error(fmt::format("{} failed: {}", target, answer.error().message));
    answered(answer->body);
  };
  http_.send((*edges_)[sent_++ % edges_->size()], std::move(request), std::move(reply));
}

void Caller::measure(const std::string& name, size_t per_s, const std::function<void(size_t, Done)>& act) {
  tools::Gateway& gateway = cluster_.gateway();
  const double before_idle = cpu_s(cluster_);
  gateway.run_until([] { return false; }, kIdleSpan);
  const double before = cpu_s(cluster_);
  const size_t count = count_at(per_s);
  check::Histogram waits;
  size_t finished = 0;
  const Time start = steady_now();
  for (size_t number = 0; number < count; ++number) {
    const Time due = start + from_seconds(1.0 * number / per_s);
    gateway.run_until([] { return false; }, due - steady_now());
    act(number, [&, due] {
      waits.add(steady_now() - due);
      ++finished;
    });
  }
  require(gateway.run_until([&] { return finished == count; }, kPatience), name + " was left unanswered");
  const double idle = (before - before_idle) * to_seconds(steady_now() - start) / to_seconds(kIdleSpan);
  trial_.add(name, {{"p50_s", waits.quantile(0.5)},
                    {"p99_s", waits.quantile(0.99)},
                    {"cpu_us", std::round((cpu_s(cluster_) - before - idle) * 1e6 / count)}});
}

}  // namespace duelcast::bench
