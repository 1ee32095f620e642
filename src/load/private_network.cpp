#include "load/private_network.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <net/if.h>
#include <sched.h>
#include <spawn.h>
#include <sys/ioctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <fstream>
#include <system_error>

namespace duelcast::load {
namespace {

void require(bool done, const std::string& task) {
  if (!done) throw std::system_error(errno, std::generic_category(), "a cut cannot be carried out: " + task);
}

void write_setting(const std::string& path, const std::string& text) {
  require((std::ofstream(path) << text << std::flush).good(), "cannot write " + path);
}

void enter_namespace() {
  const uid_t user = geteuid();
  const gid_t group = getegid();
  require(unshare(CLONE_NEWNET | (user == 0 ? 0 : CLONE_NEWUSER)) == 0, "cannot make a network namespace");
  if (user == 0) return;
  write_setting("/proc/self/setgroups", "deny");
  write_setting("/proc/self/uid_map", fmt::format("0 {} 1", user));
  write_setting("/proc/self/gid_map", fmt::format("0 {} 1", group));
}

void raise_loopback() {
  ifreq request{.ifr_ifrn = {"lo"}, .ifr_ifru = {.ifru_flags = IFF_UP}};
  const int handle = socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0);
  require(ioctl(handle, SIOCSIFFLAGS, &request) == 0, "cannot bring loopback up");
  close(handle);
}

void run_nft(std::string rules) {
  std::string program = "/usr/sbin/nft";
  const std::array<char*, 3> arguments = {program.data(), rules.data(), nullptr};
  pid_t pid = 0;
  errno = posix_spawn(&pid, program.c_str(), nullptr, nullptr, arguments.data(), environ);
  require(errno == 0, "cannot run " + program + " (install nftables)");
  int status = 0;
  if (waitpid(pid, &status, 0) != pid || status != 0) {
    throw std::runtime_error("a cut cannot be carried out: nft refused its rules");
  }
}

}  // namespace

// Dropping on input, and not on output, tells the sender nothing.
PrivateNetwork::PrivateNetwork() {
  enter_namespace();
  raise_loopback();
  run_nft("add table ip duelcast; add chain ip duelcast cut { type filter hook input priority 0; }");
}

void PrivateNetwork::cut_off(const std::vector<std::string>& addresses) const {
  std::string rules = "flush chain ip duelcast cut";
  for (const std::string& address : addresses) {
    rules += fmt::format(
        "; add rule ip duelcast cut ip saddr {0} drop; add rule ip duelcast cut ip daddr {0} drop", address);
  }
  run_nft(rules);
}

}  // namespace duelcast::load
