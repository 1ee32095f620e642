#include "support/sim_process.h"

namespace duelcast::test {
namespace {

// What a message costs a usual core, with its system call.
constexpr double kMessageS = 10e-6;
constexpr double kByteS = 2e-9;
// Under a flood of input, timers get their turn after this long, as in the server.
constexpr Duration kInputTurn = 2ms;

}  // namespace

Time SimProcess::now() {
  stir();
  return clock_.monotonic(sim_.now()) + missed.total();
}

void SimProcess::send(NodeId to, Bytes message) {
  if (!alive_) return;
  if (sim_.tap) sim_.tap(id_, to, message);
  stir();
  links_.send(to, std::move(message));
}

void SimProcess::work(Workers workers, std::function<void()> job, std::function<void()> done) {
  Time& free_at = workers_free_at_[static_cast<size_t>(workers)];
  const Time start = std::max(free_at, sim_.now());
  free_at = start + sim_.work_time(id_, workers);
  // A crash can fall between a job and its completion.
  later(start + (free_at - start) / 2 - sim_.now(),
        [this, workers, job = std::move(job), done = std::move(done), end = free_at]() mutable {
          const uint64_t before = hardware_.disk_bytes();
          job();
          if (const uint64_t written = hardware_.disk_bytes() - before; written > 0) {
            Time& disk_free_at = hardware_.disk_free_at = std::max(hardware_.disk_free_at, sim_.now());
            if (hardware_.disk_bytes_per_s > 0)
              disk_free_at += from_seconds(static_cast<double>(written) / hardware_.disk_bytes_per_s);
            end = std::max(end, disk_free_at);
          }
          Time& done_at = workers_done_at_[static_cast<size_t>(workers)];
          done_at = std::max(done_at, end);
          later(done_at - sim_.now(), std::move(done));
        });
}

void SimProcess::charge(size_t bytes, bool for_client) {
  const double work_s = kMessageS + kByteS * static_cast<double>(bytes);
  hardware_.work_s += work_s;
  const auto& [cores, thread, cost] = hardware_.shared;
  if (cores == nullptr) return occupy(from_seconds(work_s * hardware_.slowness));
  const Duration work = for_client ? hardware_.client_message : cost;
  const Duration taken = cores->run(sim_.now(), *thread, work);
  // Each of the threads behind it has had a core for its part of the work.
  stalled_ += taken - from_seconds(to_seconds(work) * std::min(1.0, SimCores::kCores / thread->weight));
  occupy(taken);
}

void SimProcess::occupy(Duration taken) {
  busy_until_ = std::max(busy_until_, sim_.now()) + taken;
  node_.add_busy(taken);
}

void SimProcess::change_fleet(FleetPtr fleet) {
  node_.change_fleet(std::move(fleet));
  links_.on_fleet_change();
}

void SimProcess::run(std::function<void()> action) {
  stir();
  if (paused_ || busy_until_ > sim_.now() || !deferred_.empty()) {
    deferred_.push_back(std::move(action));
  } else {
    action();
  }
}

void SimProcess::later(Duration delay, std::function<void()> action) {
  sim_.after(delay, [weak = weak_from_this(), action = std::move(action)]() mutable {
    if (const auto self = weak.lock(); self && self->alive_) self->run(std::move(action));
  });
}

void SimProcess::stir() {
  if (!std::exchange(stirred_, true)) sim_.stirred_.push_back(id_);
}

void SimProcess::set_paused(bool paused) {
  stir();
  paused_ = paused;
  if (paused) return;
  clock_.resume(sim_.now());
  take_input(sim_.now());
}

Time SimProcess::settle() {
  const bool runs = alive_ && !paused_;
  if (runs) links_.flush();
  stirred_ = false;
  if (!runs) return kNever;
  if (!deferred_.empty()) return busy_until_;
  const Time next = node_.next_timer();
  return next == kNever ? kNever : std::max(busy_until_, clock_.when(next - missed.total()));
}

void SimProcess::take_turn() {
  stir();
  const Duration was_busy = node_.busy();
  node_.run_timers();
  node_.add_busy(0us, node_.busy() - was_busy);
  const Time start = std::max(busy_until_, sim_.now());
  take_input(start + std::max(kInputTurn, start - sim_.now()));
}

void SimProcess::take_input(Time until) {
  while (!paused_ && alive_ && !deferred_.empty() && busy_until_ <= until) {
    const auto action = std::move(deferred_.front());
    deferred_.pop_front();
    action();
  }
}

void SimProcess::die(bool silently) {
  stir();
  alive_ = false;
  silent_ = silently;
  clock_.resume(sim_.now());
  deferred_.clear();
  links_.close_all(!silently);
  logic_.reset();
}

}  // namespace duelcast::test
