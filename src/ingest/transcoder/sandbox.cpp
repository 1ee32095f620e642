#include "ingest/transcoder/sandbox.h"

#include <sched.h>
#include <seccomp.h>
#include <unistd.h>

#include <memory>

#include "base/error.h"

namespace duelcast::ingest {

void enter_sandbox() {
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
  for (const char* call : {"getpid", "gettid", "getrandom"}) allow(call);
  // UBSan tests whether memory can be read by writing it to a pipe.
  for (const char* call : {"pipe", "pipe2"}) allow(call);
  allow("clone", scmp_arg_cmp{0, SCMP_CMP_MASKED_EQ, CLONE_THREAD, CLONE_THREAD});
  allow("tgkill", scmp_arg_cmp{0, SCMP_CMP_EQ, static_cast<scmp_datum_t>(getpid())});
  seccomp_attr_set(filter.get(), SCMP_FLTATR_CTL_TSYNC, 1);
  if (seccomp_load(filter.get()) != 0)
    throw Refusal(Code::unavailable, "this ingest node's kernel gives no seccomp sandbox");
}

}  // namespace duelcast::ingest
