#pragma once

#include <sys/types.h>

#include <csignal>
#include <functional>
#include <map>

#include "base/files.h"
#include "base/time.h"

namespace duelcast {

// The node processes that this process has started, by name. Each dies with the thread that started it.
class Children {
 public:
  struct Options {
    // /proc/self/exe stays this process's program when a package has replaced its file.
    std::filesystem::path binary;
    std::filesystem::path fleet;
    // Created, and locked against a second owner.
    std::filesystem::path data;
    // Each node logs to NAME.log in the data folder. Otherwise they share this process's standard error.
    bool log_files = false;
    // Each node's group is its NodeId, by which a firewall can tell its sockets. That needs root.
    bool own_groups = false;
  };

  explicit Children(Options options);
  ~Children();

  // Does nothing if the node runs. Throws if the system cannot start a process.
  void start(const std::string& name);
  // The same, but a failure is logged and left to `restart_dead`.
  void try_to_start(const std::string& name);
  // 0 if the node is down.
  pid_t pid(const std::string& name);
  void signal(const std::string& name, int number);
  // Signals the node, which is then not started again.
  void dismiss(const std::string& name, int number);
  // Blocks until the node is down. Gives its exit status, or 128 plus the signal that ended it.
  int wait(const std::string& name);
  // Each at most once a second. It reaps every child of this process, since a container's first process
  // inherits the children of each node that dies.
  void restart_dead();

  // Those that were started and not dismissed.
  std::vector<std::string> wanted() const;
  std::filesystem::path log_path(const std::string& name) const { return options_.data / (name + ".log"); }

 private:
  struct Child {
    pid_t pid = 0;
    int status = 0;
    bool wanted = false;
    std::chrono::steady_clock::time_point started;
  };

  static void reap(Child& child, int flags);
  void reap_all();
  pid_t spawn(const std::string& name) const;

  Options options_;
  std::filesystem::path program_name_;
  OpenFile lock_;
  std::map<std::string, Child> children_;
};

// Turns SIGINT and SIGTERM into an answer for a supervising loop. Make it before any thread.
class StopSignals {
 public:
  // With `on_hangup`, SIGHUP has `wait` call that, and no longer ends the process.
  explicit StopSignals(std::function<void()> on_hangup = {});
  // Whether one came within the span.
  bool wait(Duration span) const;

 private:
  sigset_t signals_{};
  std::function<void()> on_hangup_;
};

}  // namespace duelcast
