// The ID set beside stock hash tables: time an insert, resident bytes an ID, the longest batch of 500, and
// the slowest 300,000 inserts, which are a tenth of a second of a finale. The arguments are the number of
// sets and the IDs in all. One ID in a hundred is a retry.
#include "tally/id_set.h"

#include <absl/container/flat_hash_map.h>
#include <benchmark/benchmark.h>
#include <malloc.h>
#include <unistd.h>

#include <boost/unordered/unordered_flat_map.hpp>
#include <chrono>
#include <fstream>
#include <random>
#include <span>

namespace duelcast {
namespace {

constexpr size_t kBatch = 500;
constexpr size_t kStretchBatches = 600;

struct Item {
  VoteId id;
  size_t set = 0;
};

// Each contender inserts a batch, and says how many of its IDs were new.
template <size_t kAhead>
struct Ours {
  explicit Ours(size_t count) {
    std::mt19937_64 keys(std::random_device{}());
    sets.reserve(count);
    while (sets.size() < count) sets.emplace_back(keys());
  }

  size_t insert(std::span<const Item> items) {
    size_t added = 0;
    std::array<uint32_t, kAhead> hashes{};
    while (!items.empty()) {
      const size_t count = std::min(kAhead, items.size());
      for (size_t i = 0; i < count; ++i) hashes[i] = sets[items[i].set].prepare(items[i].id);
      for (size_t i = 0; i < count; ++i)
        added += sets[items[i].set].insert(items[i].id, hashes[i], 0).host == kNoHost;
      items = items.subspan(count);
    }
    return added;
  }

  std::vector<IdSet> sets;
};

template <class Map>
struct Stock {
  explicit Stock(size_t count) : sets(count) {}

  size_t insert(std::span<const Item> items) {
    size_t added = 0;
    for (const Item& item : items) added += sets[item.set].try_emplace(item.id, 0).second;
    return added;
  }

  std::vector<Map> sets;
};

using Abseil = Stock<absl::flat_hash_map<VoteId, HostNumber>>;
using Boost = Stock<boost::unordered_flat_map<VoteId, HostNumber, absl::Hash<VoteId>>>;

double resident_bytes() {
  malloc_trim(0);
  size_t mapped = 0;
  size_t resident = 0;
  std::ifstream("/proc/self/statm") >> mapped >> resident;
  return static_cast<double>(resident * getpagesize());
}

template <class Sets>
void fill(benchmark::State& state) {
  using Clock = std::chrono::steady_clock;
  const auto sets = static_cast<size_t>(state.range(0));
  const auto batches = static_cast<size_t>(state.range(1)) / kBatch;
  std::mt19937_64 rng(std::random_device{}());
  for ([[maybe_unused]] auto round : state) {
    const double bytes_before = resident_bytes();
    Sets contender(sets);
    std::chrono::duration<double> total{};
    std::chrono::duration<double> longest{};
    std::chrono::duration<double> stretch_start{};
    std::chrono::duration<double> slowest_stretch{};
    size_t added = 0;
    std::array<Item, kBatch> items;
    for (size_t batch = 0; batch < batches; ++batch) {
      for (size_t i = 0; i < kBatch; ++i) {
        items[i] = i % 100 == 99 ? items[i - 99] : Item{{rng(), rng()}, rng() % sets};
      }
      const auto start = Clock::now();
      added += contender.insert(items);
      const std::chrono::duration<double> took = Clock::now() - start;
      total += took;
      longest = std::max(longest, took);
      if (batch % kStretchBatches == 0) {
        slowest_stretch = std::max(slowest_stretch, total - std::exchange(stretch_start, total));
      }
    }
    if (added != batches * kBatch * 99 / 100) state.SkipWithError("the set is not exact");
    state.SetIterationTime(total.count());
    state.counters["ns_an_insert"] = total.count() * 1e9 / static_cast<double>(batches * kBatch);
    state.counters["bytes_an_id"] = (resident_bytes() - bytes_before) / static_cast<double>(added);
    state.counters["longest_pause_ms"] = longest.count() * 1e3;
    state.counters["slowest_stretch_ms"] = slowest_stretch.count() * 1e3;
  }
}

void sizes(benchmark::internal::Benchmark* benchmark) {
  benchmark->Args({1, 30'000'000})->Args({6, 30'000'000})->Args({30'000, 30'000'000});
  benchmark->Args({240'000, 1'200'000});
  benchmark->Iterations(1)->UseManualTime()->Unit(benchmark::kMillisecond);
}

BENCHMARK(fill<Ours<48>>)->Name("id_set")->Apply(sizes);
BENCHMARK(fill<Ours<1>>)->Name("id_set_without_prefetch")->Apply(sizes);
BENCHMARK(fill<Abseil>)->Name("abseil")->Apply(sizes);
BENCHMARK(fill<Boost>)->Name("boost")->Apply(sizes);

}  // namespace
}  // namespace duelcast
