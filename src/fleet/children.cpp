#include "fleet/children.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <optional>

#include "contracts/placement/fleet.h"

namespace duelcast {
namespace {

constexpr int kCannotRun = 127;

std::filesystem::path created(const std::filesystem::path& folder) {
  create_directories(folder);
  return folder;
}

// Runs between fork and exec, so it allocates nothing.
[[noreturn]] void become(const char* program, const char* const* arguments, pid_t parent, int log,
                         gid_t group) {
  sigset_t none;
  sigemptyset(&none);
  sigprocmask(SIG_SETMASK, &none, nullptr);
  // In a session of its own, a terminal's Ctrl-C reaches only the parent.
  setsid();
  if (group != getgid() && setgid(group) != 0) _exit(kCannotRun);
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  dup2(log, STDOUT_FILENO);
  dup2(log, STDERR_FILENO);
  // No library may wait for the terminal.
  dup2(open("/dev/null", O_RDONLY), STDIN_FILENO);
  closefrom(STDERR_FILENO + 1);
  if (getppid() == parent) execv(program, const_cast<char* const*>(arguments));
  _exit(kCannotRun);
}

}  // namespace

Children::Children(Options options)
    : options_(std::move(options)),
      program_name_(canonical(options_.binary)),
      lock_(created(options_.data), O_RDONLY) {
  if (flock(lock_.descriptor(), LOCK_EX | LOCK_NB) != 0) {
    throw std::runtime_error(fmt::format("another duelcast is running from {}", options_.data.string()));
  }
}

Children::~Children() {
  for (const auto& [name, child] : children_) signal(name, SIGKILL);
  for (auto& [name, child] : children_) reap(child, 0);
}

pid_t Children::spawn(const std::string& name) const {
  std::optional<OpenFile> log;
  if (options_.log_files) log.emplace(log_path(name), O_WRONLY | O_CREAT | O_APPEND);
  const std::array<const char*, 8> arguments = {
      program_name_.c_str(),  "node",   name.c_str(),         "--fleet",
      options_.fleet.c_str(), "--data", options_.data.c_str()};
  const pid_t parent = getpid();
  const gid_t group = options_.own_groups ? static_cast<gid_t>(node_id(name)) : getgid();
  const pid_t pid = fork();
  if (pid == 0)
    become(options_.binary.c_str(), arguments.data(), parent, log ? log->descriptor() : STDERR_FILENO, group);
  if (pid < 0) throw std::system_error(errno, std::generic_category(), "cannot start " + name);
  return pid;
}

void Children::reap(Child& child, int flags) {
  int status = 0;
  if (child.pid == 0 || TEMP_FAILURE_RETRY(waitpid(child.pid, &status, flags)) == 0) return;
  child.pid = 0;
  child.status = WIFSIGNALED(status) ? 128 + WTERMSIG(status) : WEXITSTATUS(status);
}

void Children::reap_all() {
  for (siginfo_t ended{}; waitid(P_ALL, 0, &ended, WEXITED | WNOHANG | WNOWAIT) == 0 && ended.si_pid != 0;) {
    const auto node =
        std::ranges::find(children_, ended.si_pid, [](const auto& each) { return each.second.pid; });
    Child orphan{ended.si_pid};
    reap(node != children_.end() ? node->second : orphan, 0);
  }
}

void Children::start(const std::string& name) {
  Child& child = children_[name];
  child.wanted = true;
  if (pid(name) != 0) return;
  child.started = std::chrono::steady_clock::now();
  child.pid = spawn(name);
}

void Children::try_to_start(const std::string& name) {
  try {
    start(name);
  } catch (const std::exception& error) {
    spdlog::error("{}", error.what());
  }
}

pid_t Children::pid(const std::string& name) {
  Child& child = children_[name];
  reap(child, WNOHANG);
  return child.pid;
}

void Children::signal(const std::string& name, int number) {
  if (const pid_t running = pid(name); running != 0) kill(running, number);
}

void Children::dismiss(const std::string& name, int number) {
  children_[name].wanted = false;
  signal(name, number);
  signal(name, SIGCONT);
}

int Children::wait(const std::string& name) {
  Child& child = children_[name];
  reap(child, 0);
  return child.status;
}

void Children::restart_dead() {
  reap_all();
  for (const auto& [name, child] : children_) {
    if (!child.wanted || pid(name) != 0 || std::chrono::steady_clock::now() - child.started < 1s) continue;
    spdlog::warn("{} ended with status {}, and starts again", name, child.status);
    try_to_start(name);
  }
}

std::vector<std::string> Children::wanted() const {
  std::vector<std::string> names;
  for (const auto& [name, child] : children_) {
    if (child.wanted) names.push_back(name);
  }
  return names;
}

StopSignals::StopSignals(std::function<void()> on_hangup) : on_hangup_(std::move(on_hangup)) {
  sigemptyset(&signals_);
  sigaddset(&signals_, SIGINT);
  sigaddset(&signals_, SIGTERM);
  if (on_hangup_) sigaddset(&signals_, SIGHUP);
  sigprocmask(SIG_BLOCK, &signals_, nullptr);
}

bool StopSignals::wait(Duration span) const {
  const timespec limit = {span / 1s, span % 1s / 1ns};
  const int number = sigtimedwait(&signals_, nullptr, &limit);
  if (number == SIGHUP) on_hangup_();
  return number == SIGINT || number == SIGTERM;
}

}  // namespace duelcast
