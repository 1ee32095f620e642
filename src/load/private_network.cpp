#include "load/private_network.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <fstream>
#include <system_error>

namespace duelcast::load {
namespace {

void require(bool done, const std::string& task) {
  if (!done) throw std::system_error(errno, std::generic_category(), "no private network: " + task);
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

void run_ip(const std::string& script) { run_script("/sbin/ip -batch -", "iproute2", script); }

// Set in the process that made the namespace, and so in those that it forks.
bool in_private_network = false;  // NOLINT(cppcoreguidelines-avoid-non-const-global-variables)

}  // namespace

void run_script(const std::string& command, const std::string& package, const std::string& script) {
  const std::string program = command.substr(0, command.find(' '));
  if (access(program.c_str(), X_OK) != 0)
    throw std::runtime_error(fmt::format("cannot run {} (install {})", program, package));
  FILE* const input = popen(command.c_str(), "we");  // NOLINT(cert-env33-c)
  if (input == nullptr) throw std::system_error(errno, std::generic_category(), "cannot run " + program);
  std::ignore = fputs(script.c_str(), input);
  if (pclose(input) != 0) throw std::runtime_error(program + " refused to change the network");
}

PrivateNetwork::PrivateNetwork() {
  enter_namespace();
  in_private_network = true;
  // The table of local addresses comes first by default, which leaves no room for the rules of `divert`.
  run_ip("link set lo up\nrule add pref 100 lookup local\nrule del pref 0\n");
  // No connection starts with what an earlier one learnt about the path.
  write_setting("/proc/sys/net/ipv4/tcp_no_metrics_save", "1");
  write_setting("/proc/sys/net/ipv4/conf/all/rp_filter", "0");
}

// A tun device has no offloads unless it asks, so the kernel cuts each packet to size before it is read.
front::Descriptor PrivateNetwork::divert(const std::string& block, uint32_t number, int packet_bytes) {
  if (!in_private_network) throw std::logic_error("packets are diverted only in a private network");
  const std::string name = fmt::format("phones{}", number);
  front::Descriptor device(open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC));
  require(static_cast<bool>(device), "cannot open /dev/net/tun");
  ifreq request{.ifr_ifru = {.ifru_flags = IFF_TUN | IFF_NO_PI}};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  require(ioctl(device.get(), TUNSETIFF, &request) == 0, "cannot make a tun device");
  const std::string settings = "/proc/sys/net/ipv4/conf/" + name;
  write_setting(settings + "/route_localnet", "1");
  write_setting(settings + "/accept_local", "1");
  write_setting(settings + "/rp_filter", "0");
  // `iif lo` matches what sockets send, and not what is written back. The long queue drops nothing unseen.
  run_ip(
      fmt::format("link set {0} mtu {1} txqueuelen 30000 up\nroute add local {2} dev lo\n"
                  "route add default dev {0} table {3}\nrule add pref 10 iif lo from {2} lookup {3}\n"
                  "rule add pref 10 iif lo to {2} lookup {3}\n",
                  name, packet_bytes, block, 1000 + number));
  return device;
}

}  // namespace duelcast::load
