#include "common/media/sandbox/sandbox.h"

#include <sched.h>
#include <seccomp.h>
#include <spawn.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <csignal>
#include <memory>
#include <vector>

#include "base/error.h"

namespace duelcast {
namespace {

// The node's other variables may hold secrets.
std::vector<char*> childs_environment() {
  std::vector<char*> kept;
  for (char** each = environ; *each != nullptr; ++each) {
    const std::string_view variable = *each;
    if (variable.starts_with("LD_LIBRARY_PATH=") || variable.starts_with("TSAN_OPTIONS="))
      kept.push_back(*each);
  }
  kept.push_back(nullptr);
  return kept;
}

}  // namespace

pid_t spawn_without_secrets(const char* command, const Descriptor& first, const Descriptor& second) {
  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_adddup2(&files, first.get(), 0);
  posix_spawn_file_actions_adddup2(&files, second.get(), 1);
  posix_spawn_file_actions_addclosefrom_np(&files, STDERR_FILENO + 1);
  // A signal to the node's whole group must leave its children at work while it drains.
  sigset_t blocked;
  sigemptyset(&blocked);
  for (const int signal : {SIGHUP, SIGINT, SIGTERM}) sigaddset(&blocked, signal);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setsigmask(&attributes, &blocked);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGMASK);
  const char* arguments[] = {"duelcast", command, nullptr};
  pid_t child = 0;
  // That path names the running program even after an upgrade has replaced its file.
  const int error = posix_spawn(&child, "/proc/self/exe", &files, &attributes,
                                const_cast<char* const*>(arguments), childs_environment().data());
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&files);
  if (error != 0) throw std::system_error(error, std::generic_category(), "cannot start a process");
  return child;
}

std::pair<Descriptor, Descriptor> socket_pair() {
  int ends[2];
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends) != 0)
    throw std::system_error(errno, std::generic_category());
  return {Descriptor(ends[0]), Descriptor(ends[1])};
}

std::string made_plain(std::string words) {
  constexpr size_t kLongest = 200;
  std::erase_if(words, [](char letter) { return letter < ' ' || letter > '~'; });
  return words.substr(0, kLongest);
}

void forbid_dumps() { prctl(PR_SET_DUMPABLE, 0); }

void enter_sandbox(std::optional<int> udp_socket) {
  forbid_dumps();
  // With ENOSYS, the C library starts threads by `clone`, whose flags a filter can read, and not by `clone3`.
  const std::unique_ptr<void, void (*)(void*)> filter(seccomp_init(SCMP_ACT_ERRNO(ENOSYS)), seccomp_release);
  const auto allow = [&](const char* call, auto... conditions) {
    seccomp_rule_add(filter.get(), SCMP_ACT_ALLOW, seccomp_syscall_resolve_name(call), sizeof...(conditions),
                     conditions...);
  };
  for (const char* call : {"recvfrom", "sendto", "write", "close", "exit", "exit_group"}) allow(call);
  for (const char* call : {"brk", "mmap", "mremap", "mprotect", "madvise", "munmap"}) allow(call);
  for (const char* call : {"futex", "set_robust_list", "rseq", "sched_yield", "sched_getaffinity"})
    allow(call);
  for (const char* call : {"rt_sigaction", "rt_sigprocmask", "rt_sigreturn", "sigaltstack"}) allow(call);
  for (const char* call : {"clock_gettime", "clock_nanosleep", "nanosleep", "restart_syscall"}) allow(call);
  for (const char* call : {"getpid", "gettid", "getrandom", "setitimer"}) allow(call);
  allow("clone", scmp_arg_cmp{0, SCMP_CMP_MASKED_EQ, CLONE_THREAD, CLONE_THREAD});
  allow("tgkill", scmp_arg_cmp{0, SCMP_CMP_EQ, static_cast<scmp_datum_t>(getpid())});
  if (udp_socket) {
    for (const char* call : {"recvmsg", "sendmsg", "getsockname", "getsockopt", "setsockopt"})
      allow(call, scmp_arg_cmp{0, SCMP_CMP_EQ, static_cast<scmp_datum_t>(*udp_socket)});
    for (const char* call : {"select", "pselect6"}) allow(call);
    allow("prctl", scmp_arg_cmp{0, SCMP_CMP_EQ, PR_SET_NAME});
    allow("prctl", scmp_arg_cmp{0, SCMP_CMP_EQ, PR_GET_NAME});
  }
  seccomp_attr_set(filter.get(), SCMP_FLTATR_CTL_TSYNC, 1);
  if (seccomp_load(filter.get()) != 0)
    throw Refusal(Code::unavailable, "this node's kernel gives no seccomp sandbox");
}

}  // namespace duelcast
