// Peers' processes, and what any process costs.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <string>
#include <vector>

namespace duelcast::bench {

// The CPU that a running process has used, in all its threads and in the kernel. Its children are left out.
double cpu_s_of(pid_t pid);
// A port that is free on 127.0.0.1.
uint16_t free_port();
// Throws unless something soon listens there.
void wait_for_port(uint16_t port);

// A program found on the PATH, which writes to standard error. It is killed with this object, or with the
// thread that made it.
class Process {
 public:
  explicit Process(std::vector<std::string> command);
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;
  ~Process();

  pid_t pid() const { return pid_; }
  bool running() const;

 private:
  pid_t pid_ = 0;
};

}  // namespace duelcast::bench
