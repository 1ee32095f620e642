#include "net/real_world.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include <boost/asio/post.hpp>

#include "net/crypto.h"

namespace duelcast {
namespace {

// Under a flood of input, timers and writes get their turn after this long.
constexpr Duration kBatchLimit = 2ms;
constexpr std::array kPoolNames = {"log", "bulk", "mixing"};

}  // namespace

RealWorld::RealWorld(FleetPtr fleet, NodeId id, net::LinkConfig config)
    : node_(*this, std::move(fleet), id), links_(io_, node_, std::move(config)) {
  for (size_t i = 0; i < pools_.size(); ++i) {
    node_.metrics().gauge(fmt::format("worker_jobs{{workers=\"{}\"}}", kPoolNames[i]),
                          "Jobs that wait for a worker thread or run on one",
                          [&pool = pools_[i]] { return static_cast<double>(pool.open_jobs); });
  }
  node_.metrics().gauge("loop_longest_turn_seconds", "The event loop's longest turn since the start",
                        [this] { return to_seconds(longest_turn_); });
}

// Time daemons slew the plain monotonic clock too, by up to 1 in 12, which would change a battle's length and
// pace.
Time RealWorld::now() {
  timespec raw{};
  clock_gettime(CLOCK_MONOTONIC_RAW, &raw);
  return Time(std::chrono::seconds(raw.tv_sec) + Duration(raw.tv_nsec / 1000)) + missed.total();
}

WallMs RealWorld::wall_ms() { return std::chrono::system_clock::now().time_since_epoch() / 1ms; }

uint64_t RealWorld::random() {
  uint64_t value = 0;
  if (random_.empty()) random_ = random_bytes(64 * sizeof value);
  std::memcpy(&value, random_.data() + random_.size() - sizeof value, sizeof value);
  random_.resize(random_.size() - sizeof value);
  return value;
}

void RealWorld::work(Workers workers, std::function<void()> job, std::function<void()> done) {
  Pool& pool = pools_[static_cast<size_t>(workers)];
  if (const size_t size = workers == Workers::mixing ? node_.settings().mixer_threads : 1;
      pool.size != size) {
    if (pool.threads) pool.threads->join();
    pool.threads.emplace(pool.size = size);
  }
  ++pool.open_jobs;
  post(*pool.threads, [this, &pool, job = std::move(job), done = std::move(done)]() mutable {
    std::exchange(job, nullptr)();
    post(io_, [&pool, done = std::move(done)] {
      --pool.open_jobs;
      done();
    });
  });
}

void RealWorld::run() {
  const absl::Cleanup stop = [this] { stop_workers(); };
  while (!io_.stopped()) turn();
  links_.flush();
}

// The wait for input carries the next timer as its timeout. That takes no system call of its own, and timers
// within a millisecond of each other share a wake-up.
void RealWorld::turn() {
  const Time start = now();
  node_.run_timers();
  links_.flush();
  const Duration in_timers = now() - start;

  io_.run_one_for(std::min(node_.next_timer(), start + 1h) - now());
  const Time woken = now();
  // Input gets at least as long as the timers took, so neither can starve the other.
  const Time limit = woken + std::max(kBatchLimit, in_timers);
  while (io_.poll_one() > 0 && now() < limit) {
  }
  const Duration taken = in_timers + (now() - woken);
  node_.add_busy(taken);
  longest_turn_ = std::max(longest_turn_, taken);
}

void RealWorld::stop_workers() {
  for (Pool& pool : pools_) pool.threads.reset();
}

}  // namespace duelcast
