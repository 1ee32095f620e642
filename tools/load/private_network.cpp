#include "load/private_network.h"

#include <fmt/format.h>
#include <sched.h>
#include <unistd.h>

#include <system_error>

#include "load/interfaces.h"

namespace duelcast::load {
namespace {

void enter_namespace() {
  const uid_t user = geteuid();
  const gid_t group = getegid();
  if (unshare(CLONE_NEWNET | (user == 0 ? 0 : CLONE_NEWUSER)) != 0)
    throw std::system_error(errno, std::generic_category(),
                            "no private network: cannot make a network namespace");
  if (user == 0) return;
  write_setting("/proc/self/setgroups", "deny");
  write_setting("/proc/self/uid_map", fmt::format("0 {} 1", user));
  write_setting("/proc/self/gid_map", fmt::format("0 {} 1", group));
}

// `iif lo` matches what sockets send, and not what is written back.
std::string rules_for(const std::string& block, uint32_t number) {
  return fmt::format(
      "route replace local {0} dev lo\n"
      "rule add pref 10 iif lo from {0} lookup {1}\nrule add pref 10 iif lo to {0} lookup {1}\n",
      block, 1000 + number);
}

// Set in the process that made the namespace, and so in those that it forks.
bool in_private_network = false;  // NOLINT(cppcoreguidelines-avoid-non-const-global-variables)

}  // namespace

PrivateNetwork::PrivateNetwork() {
  enter_namespace();
  in_private_network = true;
  // The table of local addresses comes first by default, which leaves no room for the rules of `divert`.
  run_ip("link set lo up\nrule add pref 100 lookup local\nrule del pref 0\n");
  // No connection starts with what an earlier one learnt about the path.
  write_setting("/proc/sys/net/ipv4/tcp_no_metrics_save", "1");
  write_setting("/proc/sys/net/ipv4/conf/all/rp_filter", "0");
}

void PrivateNetwork::require() {
  if (!in_private_network) throw std::logic_error("packets are diverted only in a private network");
}

Descriptor PrivateNetwork::divert(const std::string& block, uint32_t number, int packet_bytes,
                                  bool takes_bursts) {
  require();
  const std::string name = fmt::format("phones{}", number);
  Descriptor device = open_tun(name, packet_bytes, takes_bursts);
  // An earlier try at seating the viewers leaves its rules behind.
  run_ip(fmt::format("rule flush table {}\n", 1000 + number));
  run_ip(fmt::format("route add default dev {} table {}\n", name, 1000 + number) + rules_for(block, number));
  return device;
}

void PrivateNetwork::divert_too(const std::string& block, uint32_t number) {
  require();
  run_ip(rules_for(block, number));
}

void PrivateNetwork::divert_after(const std::string& device, const std::string& block, uint32_t number) {
  require();
  run_ip(fmt::format("rule add pref 10 iif {} to {} lookup {}\n", device, block, 1000 + number));
}

}  // namespace duelcast::load
