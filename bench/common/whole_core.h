#pragma once

#include <sys/types.h>

#include <atomic>
#include <functional>
#include <thread>

namespace duelcast::bench {

// Of the cores that this process started with, one is for the measured servers, and one for a network's path.
enum class Core : uint8_t { server, path, others, others_and_path, all };
// 0 is this thread. Threads that it starts later follow it.
void pin(pid_t thread, Core core);

// Meters the servers' core with its interrupts. TCP's timers and acknowledgements mostly come while a server
// sleeps, and the kernel charges them to whatever runs. So a thread of the lowest priority spins there, and
// counts the time that it is charged and does not get. That needs a kernel without IRQ_TIME_ACCOUNTING.
class WholeCore {
 public:
  // `interrupt` runs on that core every 0.2 ms, and is counted.
  explicit WholeCore(std::function<void()> interrupt = [] {});

  // The server's own CPU, and all interrupts beyond an idle core's. Only differences have a meaning.
  double cpu_s(pid_t server) const;

 private:
  void spin(const std::stop_token& stop, const std::function<void()>& interrupt);

  std::atomic<double> interrupted_s_ = 0;
  double idle_share_ = 0;
  std::jthread thread_;
};

}  // namespace duelcast::bench
