#include "common/finale.h"

#include <fmt/format.h>

#include "client/net/web_socket.h"

namespace duelcast::bench {
namespace {

constexpr Duration kLongestCount = 20s;

struct OwnSocket {
  client::WebSocket socket;
};

class BulkLine : OwnSocket, client::Client, public Line {
 public:
  BulkLine(client::Network& network, const std::string& url, const std::string& key,
           std::span<const BattleId> battles, Answered answered)
      : OwnSocket{{network, "/v1/votes", key}},
        Client(socket, network.edges_of({&url, 1}), 0),
        battles_(battles),
        answered_(std::move(answered)) {
    socket.drive(*this);
    start(client::steady_now());
  }

  bool ready() const override { return connected(); }

  // Writes a protocol::BulkVotes, without the three vectors that it would allocate for each battle.
  void send(uint32_t batch, std::span<const Cast> votes) override {
    groups_.clear();
    wire::Writer writer(groups_);
    uint64_t groups = 0;
    for (; !votes.empty(); ++groups) {
      const uint32_t battle = votes[0].battle;
      const auto end = std::ranges::find_if(votes, [=](const Cast& vote) { return vote.battle != battle; });
      const std::span group(votes.begin(), end);
      writer.put(std::pair(battles_[battle], group.size()));
      for (const Cast& vote : group) writer.put(vote.id);
      writer.put(group.size());
      for (const Cast& vote : group) writer.put(vote.host);
      writer.put(uint64_t{0});
      votes = {end, votes.end()};
    }
    send_bytes(wire::encode(protocol::BulkVotes::kType, batch, groups) + groups_);
  }

 private:
  void opened(Time /*now*/) override {}
  void received(Time /*now*/, uint8_t type, std::string_view message) override {
    if (type != protocol::BulkAnswers::kType) return;
    const auto reply = wire::decode<protocol::BulkAnswers>(message.substr(1));
    answered_(reply.batch, reply.answers);
  }
  void lost(Time now, const Error& error) override { stopped(now, error); }
  void stopped(Time /*now*/, const Error& error) override {
    throw std::runtime_error("a vote connection broke: " + error.message);
  }
  std::optional<Duration> patience() const override { return {}; }
  Time next_deadline() const override { return kNever; }
  void run_deadlines(Time /*now*/) override {}

  std::span<const BattleId> battles_;
  Answered answered_;
  std::string groups_;
};

}  // namespace

Finale::Finale(const BurstPlan& plan, size_t tally_cells, size_t cell_size)
    : plan_(plan),
      cluster_({.edges = 4, .relays = 1, .mixers = 1, .tally_cells = tally_cells, .cell_size = cell_size},
               // An overload of one battle can outgrow its default share.
               {.tally_vote_ids = std::max<uint32_t>(Settings().tally_vote_ids, 3 * plan.votes)}),
      battles_(cluster_.create_battles(plan.battles, kTwoHosts)) {}

BurstResult Finale::run(const std::function<void()>& meanwhile) {
  const std::vector<std::string> urls = cluster_.file().edge_urls();
  const auto make_line = [&](client::Network& network, size_t number, Line::Answered answered) {
    return std::make_unique<BulkLine>(network, urls[number % urls.size()], cluster_.platform_key(), battles_,
                                      std::move(answered));
  };
  const auto before = cluster_.cpu_s();
  BurstResult result = run_burst(plan_, make_line, meanwhile);
  check_finals(result);
  Report figures = {{"battles", battles_.size()},
                    {"votes_per_s", result.votes / result.seconds},
                    {"ack_p50_s", result.acks.quantile(0.5)},
                    {"ack_p99_s", result.acks.quantile(0.99)},
                    {"refused", result.refusals.count()},
                    {"sent_late_p99_s", result.lateness.quantile(0.99)}};
  for (const auto& [role, cpu_s] : cluster_.cpu_s()) {
    const double nanoseconds = (cpu_s - before.at(role)) * 1e9 / result.votes;
    figures[fmt::format("{}_ns", name_of(role))] = std::round(nanoseconds);
    cpu_ns_per_vote_ += nanoseconds;
  }
  fmt::print(stderr, "{}\n", to_json(figures));
  return result;
}

void Finale::check_finals(const BurstResult& result) {
  std::vector<client::HttpRequest> closes;
  std::vector<client::HttpRequest> reads;
  for (const BattleId& battle : battles_) {
    closes.push_back({.method = "POST", .target = tools::battle_path(battle) + "/close"});
    reads.push_back({.target = tools::battle_path(battle)});
  }
  std::vector<boost::json::value> finals = cluster_.call_all(closes);
  const auto pending = [](const boost::json::value& battle) { return battle.at("outcome") == "pending"; };
  for (const Time limit = client::steady_now() + kLongestCount; std::ranges::any_of(finals, pending);) {
    if (client::steady_now() > limit) throw std::runtime_error("a battle has no final");
    std::this_thread::sleep_for(200ms);
    finals = cluster_.call_all(reads);
  }
  for (size_t battle = 0; battle < finals.size(); ++battle) {
    for (const size_t host : {0, 1}) {
      const auto& points = finals[battle].at("hosts").at(host).at("points");
      if (finals[battle].at("outcome") == "exact" && points == result.counts[battle][host]) continue;
      throw std::runtime_error(fmt::format("battle {} has the wrong final", to_string(battles_[battle])));
    }
  }
}

Report run_parts(const Parts& parts, std::span<char* const> names) {
  for (const std::string name : names) {
    if (std::ranges::count(parts, name, &Parts::value_type::first) == 0) {
      throw std::runtime_error("this benchmark has no part called " + name);
    }
  }
  Report report;
  for (const auto& [name, run] : parts) {
    if (!names.empty() && std::count(names.begin(), names.end(), name) == 0) continue;
    fmt::print(stderr, "{}: ", name);
    run(report);
  }
  return report;
}

}  // namespace duelcast::bench
