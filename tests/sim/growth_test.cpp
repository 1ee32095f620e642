// What a node and a machine pay for being in a larger fleet, at the same load for each machine.
// DUELCAST_MACHINES=250 sets the larger fleet, and takes a minute or two.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "node/link_use.h"
#include "sim/cluster.h"

namespace duelcast::test {
namespace {

constexpr size_t kEdgesOfMachine = 4;
constexpr Duration kVoteGap = 25ms;
// Longer than it takes an unused watch to lapse, and its links to close.
constexpr Duration kSettle = 15s;
constexpr Duration kSpan = LinkUse::kRenew;

// By name, such as "stage links". Each is of the worst node or machine, and pings and packets are a second's.
using Figures = std::map<std::string, double>;

class PlannedFleet : public Cluster {
 public:
  explicit PlannedFleet(size_t machines)
      : Cluster({.edges = kEdgesOfMachine * machines,
                 .relays = machines,
                 .mixers = 2 * machines,
                 .stage_cells = (machines + 7) / 8,
                 .tally_cells = (machines + 15) / 16,
                 .cell_size = 5,
                 .logs = 5,
                 .machines = machines}),
        machines_(machines) {}
  // The edges' connections refer to the hosts.
  ~PlannedFleet() {
    for (const NodeId id : with_role(Role::edge)) sim().crash(id);
  }

  // Each edge creates a battle, which has two hosts and a viewer at its home.
  void create_battles() {
    for (const NodeId asked : with_role(Role::edge)) {
      edge(asked)->edge.mint({}, [=, this](const Result<BattleId>& battle) {
        ASSERT_TRUE(battle) << battle.error().message;
        create_at(asked, *battle);
      });
    }
  }

  void keep_voting(NodeId id, const BattleId& battle, Time until) {
    sim().after(sim().between(0s, 2 * kVoteGap), id, [=, this] {
      if (now() >= until) return;
      edge(id)->edge.vote(battle, {{sim().rng()(), sim().rng()()}, 0, 1},
                          [this, sent = now()](VoteAnswer answer) {
                            EXPECT_TRUE(answer.saved());
                            waits_.push_back(now() - sent);
                          });
      keep_voting(id, battle, until);
    });
  }

  // A packet is a ping, or all that a node sends to a peer on another machine at one moment. It prints the
  // figures, and how many messages of each type a machine sent in a second.
  Figures measure(const std::string& state, Duration span = kSpan) {
    std::map<NodeId, double> pings;
    absl::flat_hash_map<std::string_view, double> packets;
    absl::flat_hash_map<std::pair<NodeId, NodeId>, Time> last_packet;
    std::map<int, double> by_type;
    const double once = 1 / to_seconds(span);
    const auto count = [&](NodeId from, NodeId to) {
      const std::array<std::string_view, 2> ends{member(from).machine, member(to).machine};
      if (ends[0] == ends[1] || std::exchange(last_packet[{from, to}], now()) == now()) return;
      for (const std::string_view end : ends) packets[end] += once;
    };
    sim().tap = [&](NodeId from, NodeId to, const Bytes& message) {
      by_type[wire::decode<uint16_t>(message) & ~(kNotice | kReply)] += once / static_cast<double>(machines_);
      count(from, to);
    };
    sim().tap_pings = [&](NodeId from, NodeId to) {
      pings[from] += once;
      count(from, to);
    };
    waits_.clear();
    run_for(span);
    sim().tap = nullptr;
    sim().tap_pings = [](NodeId, NodeId) {};

    Figures figures;
    const auto note = [&](const std::string& name, double value) {
      figures[name] = std::max(figures[name], value);
    };
    for (const auto& [id, listed] : sim().fleet().members()) {
      note(fmt::format("{} links", name_of(listed.role)), static_cast<double>(sim().open_links(id)));
      note(fmt::format("{} pings", name_of(listed.role)), pings[id]);
    }
    for (const auto& [machine, rate] : packets) note("packets", rate);
    std::ranges::sort(waits_);
    if (!waits_.empty()) note("vote p99 ms", 1000 * to_seconds(waits_[waits_.size() * 99 / 100]));

    fmt::print("{} machines, {}:", machines_, state);
    for (const auto& [name, value] : figures) fmt::print(" {} {:.0f},", name, value);
    fmt::print("\n  by type:");
    for (const auto& [type, rate] : by_type) fmt::print(" {} {:.1f},", type, rate);
    fmt::print("\n");
    return figures;
  }

  // With the edge that has its hosts.
  std::map<BattleId, NodeId> battles;

 private:
  void create_at(NodeId asked, const BattleId& battle) {
    recorder().create(battle, thin_battle(), now());
    edge(asked)->edge.stage().run(battle, command::Create{thin_battle()}, [=, this](const auto& made) {
      ASSERT_TRUE(made) << made.error().message;
      sim().after(sim().between(0s, 1s), [=, this] { play(battle, asked); });
    });
  }

  void play(const BattleId& battle, NodeId asked) {
    const std::string home = edge(asked)->edge.find_edges(battle, true).at(0);
    const client::EdgeNumber number = std::stoul(home.substr(std::string_view("edge").size()));
    for (const char* host : {"host0", "host1"}) hosts_.emplace_back(*this, recorder(), number, battle, host);
    add_viewer(number).join(battle, {});
    battles[battle] = node_id(home);
  }

  size_t machines_;
  std::deque<SimHost> hosts_;
  std::vector<Duration> waits_;
};

std::map<std::string, Figures> figures_of(size_t machines) {
  PlannedFleet fleet(machines);
  std::map<std::string, Figures> all;
  const auto measure = [&](const std::string& state, Duration span = kSpan) {
    all[state] = fleet.measure(state, span);
  };
  const auto elect = [&](const std::string& state, NodeId frozen) {
    fleet.pause(frozen);
    measure(state, kSpan / 2);
    fleet.pause(frozen, false);
  };
  measure("idle");
  elect("idle election", node_id("stage0"));

  fleet.run_for(1s);
  fleet.create_battles();
  fleet.run_for(kSettle);
  EXPECT_EQ(fleet.battles.size(), kEdgesOfMachine * machines);
  for (const auto& [battle, home] : fleet.battles) fleet.keep_voting(home, battle, fleet.now() + kSpan);
  measure("loaded");

  // One battle's votes come from every edge.
  const BattleId top = fleet.battles.begin()->first;
  for (const NodeId id : fleet.with_role(Role::edge)) fleet.keep_voting(id, top, fleet.now() + 2 * kSpan);
  fleet.run_for(kSpan);
  measure("wide battle");
  fleet.run_for(500ms);
  elect("wide election", fleet.stage_leader(top));
  return all;
}

// What a battle that every edge serves adds. Its stage cell tells each edge its news. Some relays are its
// hubs, with 16 more links in a fleet of any size that needs them.
double for_own_battle(const std::string& state, const std::string& name, size_t added_machines) {
  if (!state.starts_with("wide")) return 0;
  const auto edges = static_cast<double>(kEdgesOfMachine * added_machines);
  if (name == "stage links") return edges;
  if (name == "relay links") return 16;
  if (name == "relay pings") return 160;
  return state == "wide election" && name == "packets" ? 3 * edges : 0;
}

TEST(Growth, LinksPingsAndPacketsDoNotGrowWithTheFleet) {
  const char* wanted = std::getenv("DUELCAST_MACHINES");
  const size_t machines = wanted != nullptr ? std::stoul(wanted) : 64;
  const auto small = figures_of(32);
  const auto large = figures_of(machines);
  for (const auto& [state, figures] : small) {
    for (const auto& [name, value] : figures) {
      // A busy link needs no pings, so the few of a node whose links are all busy come by chance.
      const double base = name.ends_with("pings") ? std::max(value, 100.0) : value;
      EXPECT_LE(large.at(state).at(name), 1.5 * base + for_own_battle(state, name, machines - 32))
          << state << ": " << name;
    }
  }
}

}  // namespace
}  // namespace duelcast::test
