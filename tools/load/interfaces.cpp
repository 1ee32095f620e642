#include "load/interfaces.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <ifaddrs.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/udp.hpp>
#include <cstring>
#include <fstream>

namespace duelcast::load {
namespace {

using boost::asio::ip::udp;

// So long that it drops nothing unseen.
constexpr int kTunQueue = 30'000;
// The dummy address of RFC 7600. Where sources are checked, a device without any address takes no packet.
constexpr const char* kTunAddress = "192.0.0.8";

void require(bool done, const std::string& task) {
  if (!done) throw std::system_error(errno, std::generic_category(), "cannot " + task);
}

std::string find_tool(const std::string& name, const std::string& package) {
  const char* const path = std::getenv("PATH");  // NOLINT(concurrency-mt-unsafe)
  const std::string folders = fmt::format("{}:/usr/sbin:/sbin", path == nullptr ? "" : path);
  for (const auto folder : absl::StrSplit(folders, ':', absl::SkipEmpty())) {
    std::string program = fmt::format("{}/{}", std::string(folder), name);
    if (access(program.c_str(), X_OK) == 0) return program;
  }
  throw std::runtime_error(fmt::format("cannot run {} (install {})", name, package));
}

void run_script(const std::string& program, const std::string& options, const std::string& script) {
  FILE* const input =
      popen(fmt::format("exec '{}' {}", program, options).c_str(), "we");  // NOLINT(cert-env33-c)
  require(input != nullptr, "run " + program);
  std::ignore = fputs(script.c_str(), input);
  if (pclose(input) != 0) throw std::runtime_error(program + " refused to change the network");
}

}  // namespace

// Connecting a UDP socket sends nothing.
std::string interface_towards(const std::string& address) {
  boost::asio::io_context io;
  udp::socket socket(io);
  socket.connect({boost::asio::ip::make_address(address), 1});
  const boost::asio::ip::address own = socket.local_endpoint().address();
  ifaddrs* all = nullptr;
  require(getifaddrs(&all) == 0, "list the interfaces");
  std::string name = "lo";
  for (const ifaddrs* one = all; one != nullptr; one = one->ifa_next) {
    if (one->ifa_addr == nullptr || one->ifa_addr->sa_family != (own.is_v4() ? AF_INET : AF_INET6)) continue;
    udp::endpoint endpoint;
    std::memcpy(endpoint.data(), one->ifa_addr, own.is_v4() ? sizeof(sockaddr_in) : sizeof(sockaddr_in6));
    if (endpoint.address() == own) name = one->ifa_name;
  }
  freeifaddrs(all);
  return name;
}

Descriptor open_tun(const std::string& name, int packet_bytes, bool takes_bursts) {
  Descriptor device(open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC));
  require(static_cast<bool>(device), "open /dev/net/tun");
  const auto set = [&](const Descriptor& through, unsigned long command, ifreq request) {
    name.copy(request.ifr_name, IFNAMSIZ - 1);
    require(ioctl(through.get(), command, &request) == 0, "make the tun device " + name);
  };
  set(device, TUNSETIFF,
      {.ifr_ifru = {.ifru_flags =
                        static_cast<short>(IFF_TUN | IFF_NO_PI | (takes_bursts ? IFF_VNET_HDR : 0))}});
  if (takes_bursts)
    require(ioctl(device.get(), TUNSETOFFLOAD, TUN_F_CSUM | TUN_F_TSO4) == 0, "offload to " + name);
  for (const char* setting : {"route_localnet", "accept_local"})
    write_setting(fmt::format("/proc/sys/net/ipv4/conf/{}/{}", name, setting), "1");
  write_setting(fmt::format("/proc/sys/net/ipv4/conf/{}/rp_filter", name), "2");
  const Descriptor control(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const udp::endpoint address(boost::asio::ip::make_address(kTunAddress), 0);
  set(control, SIOCSIFADDR, {.ifr_ifru = {.ifru_addr = *address.data()}});
  set(control, SIOCSIFMTU, {.ifr_ifru = {.ifru_mtu = packet_bytes}});
  set(control, SIOCSIFTXQLEN, {.ifr_ifru = {.ifru_ivalue = kTunQueue}});
  set(control, SIOCSIFFLAGS, {.ifr_ifru = {.ifru_flags = IFF_UP | IFF_NOARP}});
  return device;
}

void run_nft(const std::string& script) { run_script(find_tool("nft", "nftables"), "-f -", script); }

void run_ip(const std::string& script) { run_script(find_tool("ip", "iproute2"), "-batch -", script); }

void write_setting(const std::string& path, const std::string& text) {
  require((std::ofstream(path) << text << std::flush).good(), "write " + path);
}

}  // namespace duelcast::load
