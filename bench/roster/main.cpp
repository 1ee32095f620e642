// usage: roster_bench [VOTERS [EDGES [MOVERS]]]
#include <fmt/format.h>

#include <numeric>
#include <regex>
#include <valarray>

#include "common/finale.h"
#include "common/process.h"
#include "common/report.h"
#include "contracts/model/deadlines.h"
#include "stand_in.h"

namespace duelcast::bench {
namespace {

constexpr size_t kMostStandIns = 12;
constexpr size_t kMembers = 5;
constexpr Duration kVoting = 12s;
constexpr Duration kHandOnGap = 250ms;
constexpr Duration kLook = 100ms;
// For reports that nobody waits for.
constexpr Duration kAftermath = 1s;
constexpr Duration kPatience = 90s;

// What the stage's members have used. Any of them may lead at some time.
struct Use {
  Use operator-(const Use& earlier) const {
    return {seconds - earlier.seconds, cpu_s - earlier.cpu_s, bytes - earlier.bytes, missed - earlier.missed};
  }

  double seconds = 0;
  std::valarray<double> cpu_s = std::valarray<double>(kMembers);
  std::valarray<double> bytes = cpu_s;
  double missed = 0;
};

double sum_of(const std::string& metrics, const std::string& name) {
  const std::regex line("\nduelcast_" + name + R"(\S* (\S+))");
  double sum = 0;
  for (std::sregex_iterator at(metrics.begin(), metrics.end(), line), end; at != end; ++at)
    sum += std::stod((*at)[1]);
  return sum;
}

class Rush {
 public:
  Rush(size_t voters, size_t edges, size_t movers)
      : lives_each_(edges / std::gcd(edges, kMostStandIns)),
        voters_each_(voters / edges),
        movers_each_(movers / edges),
        edges_(edges),
        cluster_({.edges = 1 + edges / lives_each_, .cell_size = kMembers, .shards = 1}) {
    for (const NodeEntry& node : cluster_.file().nodes) {
      if (node.member.role != Role::edge || node.member.name == "edge0") continue;
      cluster_.nodes().kill(node.member.name);
      stand_ins_.emplace_back(cluster_.file(), node);
    }
    cluster_.gateway().set_edges({cluster_.file().edge_urls().at(0)});
  }

  Report play() {
    const BattleId first = create();
    const Time zero = client::steady_now() + kVoting;
    std::this_thread::sleep_for(2s);
    const Use before = use();
    std::this_thread::sleep_for(2s);
    idle_ = use() - before;

    join("join", first);
    for (StandIn& edge : stand_ins_) {
      if (movers_each_ == 0) break;
      edge.hand_on(movers_each_);
      std::this_thread::sleep_for(kHandOnGap);
    }
    std::this_thread::sleep_until(zero);
    boost::json::value result;
    measure("close", [&] {
      if (client::steady_now() < zero + deadline::kGrace) return false;
      result = cluster_.call_all({{.method = "GET", .target = tools::battle_path(first)}}).at(0);
      report_["close_late_s"] = to_seconds(client::steady_now() - zero - deadline::kGrace);
      return result.at("phase") != "voting";
    });
    join("next", create());

    for (const char* key : {"voters", "unheard_voters"}) report_[key] = result.at(key).to_number<double>();
    report_["silent_voters"] = static_cast<double>(edges_ * StandIn::kSilent);
    if (report_["unheard_voters"] < report_["silent_voters"]) throw std::runtime_error("too few are unheard");
    report_["missed_cuts"] = use().missed;
    return report_;
  }

 private:
  BattleId create() {
    const auto spec =
        fmt::format(R"({{"voting_s": {}, {})", kVoting / 1s, std::string_view(kTwoHosts).substr(1));
    return cluster_.create_battles(1, spec).at(0);
  }

  Use use(bool with_metrics = true) {
    Use all{to_seconds(client::steady_now().time_since_epoch())};
    for (size_t member = 0; member < kMembers; ++member) {
      const std::string name = fmt::format("stage{}", member);
      all.cpu_s[member] = cpu_s_of(cluster_.nodes().pid(name));
      if (!with_metrics) continue;
      const std::string text = cluster_.nodes().admin_get(name, "/metrics", kPatience);
      all.bytes[member] = sum_of(text, "link_(?:sent|received)_bytes_total");
      all.missed += sum_of(text, "stage_missed_periods_total");
    }
    return all;
  }

  void join(const std::string& name, const BattleId& battle) {
    enrolled_ += lives_each_ * voters_each_;
    for (StandIn& edge : stand_ins_) edge.join(battle, lives_each_, voters_each_);
    measure(name, [this] {
      return std::ranges::all_of(stand_ins_,
                                 [this](const StandIn& edge) { return edge.enrolled() >= enrolled_; });
    });
    for (const StandIn& edge : stand_ins_)
      report_["join_wait_s"] = std::max(report_["join_wait_s"], to_seconds(edge.longest_wait()));
  }

  // Adds what the leader uses until then, beyond what it does with no voters.
  void measure(const std::string& name, const std::function<bool()>& done) {
    std::vector<Use> looks{use()};
    while (!done()) {
      if ((looks.back() - looks[0]).seconds > to_seconds(kPatience))
        throw std::runtime_error(name + " does not end");
      std::this_thread::sleep_for(kLook);
      looks.push_back(use(false));
      if (std::ssize(looks) <= 1s / kLook) continue;
      const Use second = looks.back() - looks[looks.size() - 1 - 1s / kLook];
      report_["most_cores"] = std::max(report_["most_cores"], second.cpu_s.max() / second.seconds);
    }
    std::this_thread::sleep_for(kAftermath);
    const Use used = use() - looks[0];
    const auto voters = static_cast<double>(edges_ * voters_each_);
    const double idles = used.seconds / idle_.seconds;
    report_["cpu_ns_a_voter"] += report_[name + "_cpu_ns"] =
        (used.cpu_s.max() - idle_.cpu_s.max() * idles) * 1e9 / voters;
    report_["bytes_a_voter"] += report_[name + "_bytes"] =
        (used.bytes.max() - idle_.bytes.max() * idles) / voters;
  }

  size_t lives_each_;
  size_t voters_each_;
  size_t movers_each_;
  size_t edges_;
  Cluster cluster_;
  std::list<StandIn> stand_ins_;
  Use idle_;
  // By each stand-in, in all battles so far.
  size_t enrolled_ = 0;
  Report report_;
};

}  // namespace
}  // namespace duelcast::bench

int main(int argc, char** argv) {
  using namespace duelcast::bench;
  return run_main([&] {
    const auto number = [&](int at, size_t usual) { return argc > at ? std::stoul(argv[at]) : usual; };
    return Rush(number(1, 1'104'000), number(2, 240), number(3, 0)).play();
  });
}
