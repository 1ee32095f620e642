#include "runtime/net/real_world.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>
#include <sys/timex.h>

#include <boost/asio/post.hpp>
#include <fstream>
#include <thread>

#include "base/crypto.h"
#include "base/hash.h"
#include "runtime/net/machine_clocks.h"
#include "runtime/node/mixing_threads.h"

namespace duelcast {
namespace {

// Under a flood of input, timers and writes get their turn after this long.
constexpr Duration kBatchLimit = 2ms;
constexpr std::array kPoolNames = {"log", "bulk", "mixing", "spare"};

}  // namespace

RealWorld::RealWorld(FleetPtr fleet, NodeId id, net::LinkConfig config)
    : node_(*this, std::move(fleet), id),
      links_(io_, node_, std::move(config)),
      naps_(net::Naps::gap_of(node_.self().role), net::Naps::enough_for(node_.self().role)) {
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
Time RealWorld::now() { return Time(read_clock(CLOCK_MONOTONIC_RAW)) + missed.total(); }

Duration RealWorld::halted() { return machine_halted(); }

Duration RealWorld::waited_for_core() { return node_.busy() - read_clock(CLOCK_THREAD_CPUTIME_ID); }

Boot RealWorld::boot() {
  static const uint64_t id = [] {
    std::string text;
    std::ifstream("/proc/sys/kernel/random/boot_id") >> text;
    return text.empty() ? 0 : hash64(text);
  }();
  return {id, static_cast<uint64_t>(read_clock(CLOCK_BOOTTIME) / 1ms)};
}

WallMs RealWorld::wall_ms() { return std::chrono::system_clock::now().time_since_epoch() / 1ms; }

// The kernel takes the daemon's word back when the clock is set by hand, or the daemon has long been silent.
std::optional<WallMs> RealWorld::synchronized_ms() {
  timex clock{};
  if (adjtimex(&clock) < 0 || (clock.status & STA_UNSYNC) != 0) return std::nullopt;
  return clock.time.tv_sec * 1000;
}

uint64_t RealWorld::random() {
  uint64_t value = 0;
  if (random_.empty()) random_ = random_bytes(64 * sizeof value);
  std::memcpy(&value, random_.data() + random_.size() - sizeof value, sizeof value);
  random_.resize(random_.size() - sizeof value);
  return value;
}

void RealWorld::work(Workers workers, std::function<void()> job, std::function<void()> done) {
  Pool& pool = pool_of(workers);
  const size_t mixing = mixing_threads(node_);
  const size_t size = workers == Workers::mixing  ? mixing
                      : workers == Workers::spare ? kSparesPerMixingThread * mixing
                                                  : 1;
  if (pool.size != size) {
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

void RealWorld::mix_briefly(std::function<void()> job, std::function<void()> done) {
  post(io_, [job = std::move(job), done = std::move(done)] {
    job();
    done();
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

  const Time due = std::clamp(node_.next_timer(), start + in_timers, start + in_timers + 1h);
  if (caught_up_) nap();
  io_.run_one_for(due - now());
  const Time woken = now();
  // Input gets at least as long as the timers took, so neither can starve the other.
  const Time limit = woken + std::max(kBatchLimit, in_timers);
  do {
    caught_up_ = io_.poll_one() == 0;
  } while (!caught_up_ && now() < limit);
  const Duration taken = in_timers + (now() - woken);
  const auto [busy, on_timers] = core_use_.add_turn(woken, {taken, in_timers}, woken - due);
  node_.add_busy(busy, on_timers);
  longest_turn_ = std::max(longest_turn_, taken);
  if (const Duration denied = core_use_.take_denied(); denied > 0us) node_.note_denied(denied);
}

// It is deaf to sockets and workers, so it is skipped while answers wait for a sync or a mix.
void RealWorld::nap() {
  for (const Workers awaited : {Workers::log, Workers::mixing, Workers::spare}) {
    if (pool_of(awaited).open_jobs > 0) return;
  }
  const Time from = now();
  const Duration to_timer = std::min(node_.next_timer(), from + 1h) - from;
  if (to_timer <= 0us) return;
  const Duration to_look = naps_.next_look(from, node_.busy()) - from;
  std::this_thread::sleep_for(
      std::min<Duration>(to_look, std::chrono::ceil<std::chrono::milliseconds>(to_timer)));
}

void RealWorld::stop_workers() {
  for (Pool& pool : pools_) pool.threads.reset();
}

}  // namespace duelcast
