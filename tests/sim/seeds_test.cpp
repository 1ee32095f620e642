// Random traffic and random faults on the whole cluster. DUELCAST_SEEDS=first-last, or one seed, picks the
// seeds, DUELCAST_WAY=flap skips those with other faults, and SPDLOG_LEVEL=debug shows what the nodes and
// clients do.
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <gtest/gtest.h>
#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>
#include <sys/time.h>
#include <unistd.h>

#include <csignal>
#include <regex>

#include "sim/level.h"
#include "sim/mischief.h"
#include "support/known_bug.h"

namespace duelcast::test {
namespace {

struct Ending {
  // Empty if all went well.
  std::string problems;
  std::string story;
  uint64_t digest = 0;
  check::Scores scores;
};

struct Way {
  std::string_view name;
  void (Mischief::*play)();
  // It can be played again once the crowd has left.
  bool needs_no_crowd = false;
};

const Way& way_of(uint64_t seed) {
  static constexpr Way kWild{"run_wild", &Mischief::run_wild, true};
  static constexpr Way kPart{"part_roles", &Mischief::part_roles};
  static constexpr Way kNetwork{"disturb_network", &Mischief::disturb_network};
  static constexpr std::array kWays = {Way{"fail_minorities", &Mischief::fail_minorities, true},
                                       Way{"cause_outage", &Mischief::cause_outage, true},
                                       Way{"starve_one", &Mischief::starve_one},
                                       Way{"interrupt_clients", &Mischief::interrupt_clients},
                                       Way{"flap", &Mischief::flap},
                                       Way{"bend_clocks", &Mischief::bend_clocks},
                                       kWild,
                                       kWild,
                                       kWild,
                                       kPart,
                                       kPart,
                                       kPart,
                                       kPart,
                                       kNetwork,
                                       kNetwork};
  static constexpr Way kSwap{"swap_machines", &Mischief::swap_machines};
  // A prime, so that it takes as much from each way, and meets every shape.
  return seed % 17 == 16 ? kSwap : kWays[seed / 2 % kWays.size()];
}

// These go on until the ended battles have left the logs for the stored results, and then read them again.
bool has_aftermath(uint64_t seed) { return seed % 13 == 0; }

Shape shape_of(uint64_t seed) {
  Shape shape = kSmallCluster;
  shape.cell_size = seed % 2 == 0 ? 3 : 5;
  shape.tally_cells = seed % 10 == 0 ? 2 : 1;
  if (seed / 30 % 2 == 1) {
    // It has homes, and most nodes never dial most others.
    shape.machines = 6 + mix64(seed, 1) % 15;
    shape.edges = shape.machines * (shape.machines <= 10 && seed % 7 < 3 ? 4 : 2);
    shape.relays = shape.machines;
    shape.mixers = 2 * shape.machines;
    // No machine has two members of one cell.
    shape.stage_cells = shape.machines >= 10 && seed % 7 % 2 == 0 ? 2 : 1;
    if (shape.machines < 10) shape.tally_cells = 1;
  } else if (way_of(seed).play == &Mischief::part_roles) {
    // Two nodes of a role may be cut off.
    shape.edges = 4;
    shape.relays = shape.mixers = 3;
  }
  // Every battle with a few votes then spills.
  if (seed % 11 == 3 && shape.machines == 0) {
    shape.tally_cells = 3;
    shape.settings.tally_votes_per_s = 10;
  }
  shape.logs = 1 + seed / 8 % 2;
  // So small that snapshots are made, sent and restored all the time.
  if (seed % 3 != 0) shape.settings.log_snapshot_bytes = seed % 3 == 1 ? 2000 : 40'000;
  if (has_aftermath(seed)) shape.settings.keep_vote_ids = 15s;
  return shape;
}

std::string describe(uint64_t seed) {
  const Shape shape = shape_of(seed);
  return fmt::format("{}, {} edges, cells of {}", way_of(seed).name, shape.edges, shape.cell_size);
}

// A fleet has this long to come to rest after its faults, and its level is then measured.
constexpr Duration kRest = 10s;
constexpr Duration kLevelSpan = 5s;
// After the last battle, until nodes have let go of it and their links have closed.
constexpr Duration kLinksLinger = 60s;

// The same fleet and crowd without faults, around the same age: links outlast the battles that opened them,
// so their number rises for the first minute. The faults then need not wait, and can meet a fleet that has
// just begun.
Level usual_level(uint64_t seed, Duration age) {
  constexpr Duration kSpan = 15s;
  Cluster cluster(shape_of(seed), seed);
  Crowd crowd(cluster);
  crowd.calm_down();
  cluster.run_for(age - kSpan / 2 - cluster.age());
  return Level::measure(cluster, kSpan);
}

// Which links are open depends on the edges that the viewers happen to be at. Once all have gone, it does
// not.
std::string links_left_open(Cluster& cluster, uint64_t seed) {
  Cluster unused(shape_of(seed), seed);
  unused.run_for(kRest);
  const size_t usual = unused.sim().open_links();
  for (Duration waited{}; cluster.sim().open_links() > usual; waited += 1s, cluster.run_for(1s)) {
    if (waited == kLinksLinger)
      return fmt::format("open links stay up: {}, from {}\n", cluster.sim().open_links(), usual);
  }
  return "";
}

// The checks give wall times, and the story gives seconds since the start.
std::string in_story_time(std::string text, Cluster& cluster) {
  static const std::regex wall_time(R"((\d{13}) ms)");
  const WallMs began = cluster.sim().wall_ms() - cluster.age() / 1ms;
  for (std::smatch found; std::regex_search(text, found, wall_time);) {
    const auto since = static_cast<int64_t>(std::stoull(found[1]) - began);
    text.replace(found.position(), found.length(), fmt::format("{:.3f} s", to_seconds(since * 1ms)));
  }
  return text;
}

Ending play(uint64_t seed) {
  Ending ending;
  std::optional<Cluster> cluster;
  try {
    cluster.emplace(shape_of(seed), seed);
    Crowd crowd(*cluster);
    Mischief mischief(*cluster, crowd, /*long_interruptions=*/!has_aftermath(seed));
    const Way& way = way_of(seed);
    (mischief.*way.play)();

    cluster->note("all faults are undone");
    const Time undone = cluster->now();
    crowd.calm_down();
    cluster->await("the cells to settle", [&] { return cluster->cells_settled(); });
    crowd.demand_progress();
    cluster->run_for(std::max(undone + kRest - cluster->now(), 0us));
    const Duration age = cluster->age() + kLevelSpan / 2;
    const Level level = Level::measure(*cluster, kLevelSpan);
    crowd.stop();
    check::Findings findings = cluster->finish();
    if (has_aftermath(seed)) {
      cluster->run_for(12s);
      for (int i = 0; i < 2; ++i) way.needs_no_crowd ? (mischief.*way.play)() : mischief.fail_minorities();
      cluster->await("the cells to settle", [&] { return cluster->cells_settled(); });
      findings = cluster->finish();
    }
    ending.scores = findings.scores;
    if (findings.votes_unanswered > 0) ending.problems += "votes were left unanswered\n";
    if (findings.timings.broken_runs > 0) ending.problems += "a run was broken\n";
    if (findings.close_delay.excess > 0us)
      ending.problems += "a late close: " + findings.close_delay.example + '\n';
    if (const auto& [excess, example, cases] = findings.way_back; excess > 0us) {
      ending.problems += fmt::format("back to live {} ms late: {}\n", excess / 1ms, example);
    }
    ending.problems += level.risen_from(usual_level(seed, age)) + links_left_open(*cluster, seed);
  } catch (const std::exception& error) {
    ending.problems += std::string(error.what()) + '\n';
    if (cluster) ending.scores = check::judge(cluster->recorder().record()).scores;
  }
  // A broken promise is the likeliest cause of the rest.
  ending.problems.insert(0, ending.scores.examples());
  if (cluster) {
    ending.problems = in_story_time(ending.problems, *cluster);
    ending.story = cluster->story();
    ending.digest = cluster->digest();
  }
  return ending;
}

std::pair<uint64_t, uint64_t> chosen_seeds() {
  const char* text = std::getenv("DUELCAST_SEEDS");
  const std::vector<std::string> ends = absl::StrSplit(text == nullptr ? "1-120" : text, '-');
  std::pair<uint64_t, uint64_t> range;
  if (ends.size() > 2 || !absl::SimpleAtoi(ends.front(), &range.first) ||
      !absl::SimpleAtoi(ends.back(), &range.second) || range.first > range.second) {
    throw std::invalid_argument("DUELCAST_SEEDS must be a seed or a range, such as 1-1000");
  }
  return range;
}

// A broken invariant aborts, and a loop without end hangs. Each must name its seed too.
std::array<std::string, 2> last_words;

void name_seed_on_death(uint64_t seed) {
  last_words = {fmt::format("DUELCAST_SEEDS={} aborts ({})\n", seed, describe(seed)),
                fmt::format("DUELCAST_SEEDS={} hangs ({})\n", seed, describe(seed))};
  for (const int signal : {SIGABRT, SIGSEGV, SIGVTALRM}) {
    std::signal(signal, [](int caught) {
      const std::string& words = last_words[caught == SIGVTALRM ? 1 : 0];
      _exit(write(STDERR_FILENO, words.data(), words.size()) < 0 ? 3 : 2);
    });
  }
  const itimerval most_cpu{.it_value = {.tv_sec = 300}};
  setitimer(ITIMER_VIRTUAL, &most_cpu, nullptr);
}

class Seeds : public testing::Test {
  void SetUp() override {
    spdlog::set_level(spdlog::level::critical);
    spdlog::set_pattern("[%l] %v");
    spdlog::cfg::load_env_levels();
  }
  void TearDown() override {
    const itimerval none{};
    setitimer(ITIMER_VIRTUAL, &none, nullptr);
  }
};

TEST_F(Seeds, KeepEveryPromiseAndRecover) {
  // Whole lines keep the output of parallel runs apart.
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const auto [first, last] = chosen_seeds();
  const char* only = std::getenv("DUELCAST_WAY");
  check::Scores total;
  for (uint64_t seed = first; seed <= last; ++seed) {
    if (only != nullptr && way_of(seed).name != only) continue;
    name_seed_on_death(seed);
    const Ending ending = play(seed);
    total.merge(ending.scores);
    EXPECT_TRUE(ending.problems.empty())
        << fmt::format("DUELCAST_SEEDS={} fails ({}): {}Its faults, by the second:\n{}", seed, describe(seed),
                       ending.problems, ending.story);
  }
  fmt::print("played {} seeds\n", last - first + 1);
  for (const check::Promise promise : check::kPromises) {
    fmt::print("checked {} {}\n", name_of(promise), total[promise].checked);
    if (last - first >= 30) {
      EXPECT_GT(total[promise].checked, 0) << name_of(promise);
    }
  }
}

// Its faults send two of the long battle's viewers to an edge that had none.
TEST_F(Seeds, OneThatScattersViewersLeavesNoMorePackets) {
  const std::string problems = play(24'004'456).problems;
  EXPECT_KNOWN_BUG(EXPECT_EQ(problems, ""), "stay up");
}

TEST_F(Seeds, ReplayExactly) {
  std::set<uint64_t> digests;
  // Every way of playing faults comes up, in small fleets and large ones.
  for (uint64_t step = 0; step < 15; ++step) {
    const uint64_t seed = 1 + 2 * step + 30 * (step % 2);
    name_seed_on_death(seed);
    const Ending once = play(seed);
    const Ending again = play(seed);
    EXPECT_EQ(once.digest, again.digest) << "seed " << seed;
    EXPECT_EQ(once.story, again.story) << "seed " << seed;
    digests.insert(once.digest);
  }
  EXPECT_EQ(digests.size(), 15);
}

}  // namespace
}  // namespace duelcast::test
