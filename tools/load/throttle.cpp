#include "load/throttle.h"

#include <sys/syscall.h>

#include <csignal>

#include "load/usage.h"

namespace duelcast::load {
namespace {

constexpr Duration kPeriod = 50ms;
constexpr Duration kLookEvery = 1ms;

// Unlike an ID, a handle never comes to name another process.
Descriptor handle_of(pid_t pid) {
  Descriptor handle(static_cast<int>(syscall(SYS_pidfd_open, pid, 0)));
  if (!handle) throw std::system_error(errno, std::generic_category(), "cannot slow a process");
  return handle;
}

void send_signal(const Descriptor& handle, int number) {
  syscall(SYS_pidfd_send_signal, handle.get(), number, nullptr, 0);
}

}  // namespace

Throttle::Throttle(const std::map<std::string, pid_t>& processes, double cores) : cores_(cores) {
  for (const auto& [name, pid] : processes) processes_[name] = {pid, handle_of(pid), cpu_s_of(pid)};
  thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
}

Throttle::~Throttle() {
  thread_ = {};
  signal_all(SIGCONT);
}

void Throttle::release(const std::string& name) {
  const std::scoped_lock lock(mutex_);
  if (const auto process = processes_.extract(name)) send_signal(process.mapped().handle, SIGCONT);
}

void Throttle::signal_all(int number) {
  const std::scoped_lock lock(mutex_);
  for (const auto& [name, process] : processes_) send_signal(process.handle, number);
}

double Throttle::spent_s() {
  const std::scoped_lock lock(mutex_);
  double spent = 0;
  for (auto& [name, process] : processes_) {
    const double now = std::max(process.cpu_s, cpu_s_of(process.pid));
    spent += now - std::exchange(process.cpu_s, now);
  }
  return spent;
}

// The kernel counts a running process's time only at its ticks. What they overspend is owed in the next
// period.
void Throttle::run(const std::stop_token& stop) {
  using Clock = std::chrono::steady_clock;
  double left_s = 0;
  for (Clock::time_point end = Clock::now() + kPeriod; !stop.stop_requested(); end += kPeriod) {
    left_s = std::min(left_s - spent_s(), 0.0) + cores_ * to_seconds(kPeriod);
    if (left_s > 0) signal_all(SIGCONT);
    while (left_s > 0 && Clock::now() < end) {
      std::this_thread::sleep_for(kLookEvery);
      left_s -= spent_s();
    }
    if (Clock::now() < end) signal_all(SIGSTOP);
    std::this_thread::sleep_until(end);
  }
}

}  // namespace duelcast::load
