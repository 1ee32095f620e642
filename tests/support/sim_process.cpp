#include "support/sim_process.h"

namespace duelcast::test {

Time SimProcess::now() {
  stir();
  return clock_.monotonic(sim_.now()) + missed.total();
}

void SimProcess::send(NodeId to, Bytes message) {
  if (!alive_) return;
  if (sim_.tap) sim_.tap(id_, to, message);
  links_.send(to, std::move(message));
}

void SimProcess::work(Workers workers, std::function<void()> job, std::function<void()> done) {
  Time& free_at = workers_free_at_[static_cast<size_t>(workers)];
  const Time start = std::max(free_at, sim_.now());
  free_at = start + sim_.work_time(id_, workers);
  // A crash can fall between a job and its completion.
  later(start + (free_at - start) / 2 - sim_.now(), std::move(job));
  later(free_at - sim_.now(), std::move(done));
}

void SimProcess::run(std::function<void()> action) {
  stir();
  if (paused_) {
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
  links_.forgive_silence();
  while (!paused_ && alive_ && !deferred_.empty()) {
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
