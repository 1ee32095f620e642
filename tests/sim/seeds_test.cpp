// Random traffic and random faults on the whole cluster. DUELCAST_SEEDS=first-last, or one seed, picks the
// seeds, and SPDLOG_LEVEL=debug shows what the nodes and clients do.
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <gtest/gtest.h>
#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <csignal>

#include "sim/mischief.h"

namespace duelcast::test {
namespace {

struct Ending {
  // Empty if all went well.
  std::string problems;
  std::string story;
  uint64_t digest = 0;
  check::Scores scores;
};

// These go on until the ended battles have left the logs for the stored results, and then read them again.
bool has_aftermath(uint64_t seed) { return seed % 13 == 0; }

Shape shape_of(uint64_t seed) {
  Shape shape = kSmallCluster;
  shape.cell_size = seed % 2 == 0 ? 3 : 5;
  shape.tally_cells = seed % 10 == 0 ? 2 : 1;
  shape.logs = 1 + seed / 8 % 2;
  // So small that snapshots are made, sent and restored all the time.
  if (seed % 3 != 0) shape.settings.log_snapshot_bytes = seed % 3 == 1 ? 2000 : 40'000;
  if (has_aftermath(seed)) shape.settings.keep_vote_ids = 15s;
  return shape;
}

Ending play(uint64_t seed) {
  Ending ending;
  std::optional<Cluster> cluster;
  try {
    cluster.emplace(shape_of(seed), seed);
    Crowd crowd(*cluster);
    Mischief mischief(*cluster, crowd, /*long_interruptions=*/!has_aftermath(seed));
    static constexpr std::array kWays = {
        &Mischief::fail_minorities, &Mischief::cause_outage, &Mischief::run_wild,         &Mischief::run_wild,
        &Mischief::run_wild,        &Mischief::starve_one,   &Mischief::interrupt_clients};
    const auto way = kWays[seed / 2 % kWays.size()];
    (mischief.*way)();

    cluster->note("all faults are undone");
    crowd.calm_down();
    cluster->await("the cells to settle", [&] { return cluster->cells_settled(); });
    crowd.demand_progress();
    crowd.stop();
    check::Findings findings = cluster->finish();
    if (has_aftermath(seed)) {
      cluster->run_for(12s);
      const bool needs_crowd = way == &Mischief::starve_one || way == &Mischief::interrupt_clients;
      for (int i = 0; i < 2; ++i) needs_crowd ? mischief.fail_minorities() : (mischief.*way)();
      cluster->await("the cells to settle", [&] { return cluster->cells_settled(); });
      findings = cluster->finish();
    }
    ending.scores = findings.scores;
    if (findings.votes_unanswered > 0) ending.problems += "votes were left unanswered\n";
    if (findings.timings.broken_runs > 0) ending.problems += "a run was broken\n";
    if (const auto& [excess, example] = findings.way_back; excess > 0us) {
      ending.problems += fmt::format("back to live {} ms late: {}\n", excess / 1ms, example);
    }
  } catch (const std::exception& error) {
    ending.problems += std::string(error.what()) + '\n';
    if (cluster) ending.scores = check::judge(cluster->recorder().record()).scores;
  }
  ending.problems += ending.scores.examples();
  if (cluster) {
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

// A broken invariant aborts, and must name its seed too.
std::string last_words;

void name_seed_on_abort(uint64_t seed) {
  last_words = fmt::format("DUELCAST_SEEDS={} aborts\n", seed);
  for (const int signal : {SIGABRT, SIGSEGV}) {
    std::signal(signal,
                [](int) { _exit(write(STDERR_FILENO, last_words.data(), last_words.size()) < 0 ? 3 : 2); });
  }
}

class Seeds : public testing::Test {
  void SetUp() override {
    spdlog::set_level(spdlog::level::critical);
    spdlog::set_pattern("[%l] %v");
    spdlog::cfg::load_env_levels();
  }
};

TEST_F(Seeds, KeepEveryPromiseAndRecover) {
  // Whole lines keep the output of parallel runs apart.
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const auto [first, last] = chosen_seeds();
  check::Scores total;
  for (uint64_t seed = first; seed <= last; ++seed) {
    name_seed_on_abort(seed);
    const Ending ending = play(seed);
    total.merge(ending.scores);
    EXPECT_TRUE(ending.problems.empty())
        << "DUELCAST_SEEDS=" << seed << " fails: " << ending.problems << ending.story;
  }
  fmt::print("played {} seeds\n", last - first + 1);
  for (const check::Promise promise : check::kPromises) {
    fmt::print("checked {} {}\n", name_of(promise), total[promise].checked);
    if (last - first >= 10) {
      EXPECT_GT(total[promise].checked, 0) << name_of(promise);
    }
  }
}

TEST_F(Seeds, ReplayExactly) {
  std::set<uint64_t> digests;
  for (uint64_t seed = 1; seed <= 16; ++seed) {
    name_seed_on_abort(seed);
    const Ending once = play(seed);
    const Ending again = play(seed);
    EXPECT_EQ(once.digest, again.digest) << "seed " << seed;
    EXPECT_EQ(once.story, again.story) << "seed " << seed;
    digests.insert(once.digest);
  }
  EXPECT_EQ(digests.size(), 16);
}

}  // namespace
}  // namespace duelcast::test
