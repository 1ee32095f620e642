// One replica applying 30 million votes to six lanes, by the number of battles that they are spread over.
#include <benchmark/benchmark.h>

#include <chrono>
#include <random>

#include "contracts/messages/vote_batch.h"
#include "tally/lane_state.h"

namespace duelcast {
namespace {

constexpr size_t kLanes = 6;
constexpr size_t kBatch = 2000;
constexpr size_t kVotes = 30'000'000;

void apply(benchmark::State& state) {
  using Clock = std::chrono::steady_clock;
  std::mt19937_64 rng(std::random_device{}());
  for ([[maybe_unused]] auto round : state) {
    std::array<std::unique_ptr<LaneState>, kLanes> lanes;
    for (auto& lane : lanes) lane = std::make_unique<LaneState>(rng());
    std::chrono::duration<double> total{};
    size_t bytes = 0;
    std::vector<VoteAnswer> answers;
    for (size_t number = 0; number < kVotes / kBatch; ++number) {
      BatchWriter writer;
      for (size_t i = 0; i < kBatch; ++i) {
        const uint64_t battle = rng() % state.range(0);
        const Poll poll{{1, 1, static_cast<LogNumber>(battle % 8)}, battle / 8};
        writer.add(poll, {{rng(), rng()}, static_cast<HostNumber>(rng() % 2)});
      }
      const Bytes batch = writer.take();
      bytes += batch.size();
      answers.clear();
      const auto start = Clock::now();
      lanes[number % kLanes]->count(batch.view(), {}, answers);
      total += Clock::now() - start;
    }
    size_t counted = 0;
    for (const auto& lane : lanes) counted += lane->ids();
    if (counted != kVotes) state.SkipWithError("votes are missing");
    state.SetIterationTime(total.count());
    state.counters["ns_a_vote"] = total.count() * 1e9 / kVotes;
    state.counters["batch_bytes_a_vote"] = static_cast<double>(bytes) / kVotes;
  }
}

BENCHMARK(apply)->Arg(1)->Arg(50)->Arg(5000)->Iterations(1)->UseManualTime()->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace duelcast
