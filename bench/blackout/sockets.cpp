#include "sockets.h"

#include <fcntl.h>
#include <linux/inet_diag.h>
#include <linux/rtnetlink.h>
#include <linux/sock_diag.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sched.h>

#include <bit>

namespace duelcast::bench {
namespace {

constexpr uint32_t kEstablished = 1U << 1U;
constexpr size_t kReadBytes = 64 << 10;

void require(bool done, const std::string& task) {
  if (!done) throw std::system_error(errno, std::generic_category(), "cannot " + task);
}

void enter(const Descriptor& network) {
  require(setns(network.get(), CLONE_NEWNET) == 0, "enter a network namespace");
}

// Takes it from the front of the bytes, which may be too short for a newer header's last fields.
template <class Header>
Header front_of(std::string_view bytes) {
  Header header{};
  bytes.copy(reinterpret_cast<char*>(&header), sizeof header);
  return header;
}

uint64_t bytes_received(std::string_view attributes) {
  while (!attributes.empty()) {
    const auto attribute = front_of<rtattr>(attributes);
    if (attribute.rta_type == INET_DIAG_INFO)
      return front_of<tcp_info>(attributes.substr(sizeof attribute)).tcpi_bytes_received;
    attributes.remove_prefix(RTA_ALIGN(attribute.rta_len));
  }
  return 0;
}

}  // namespace

// A netlink socket stays with the namespace in which it was made.
ClientSockets::ClientSockets(const FleetFile& fleet) {
  std::set<std::string> names;
  for (const NodeEntry& node : fleet.nodes) {
    names.insert(node.machine);
    if (node.member.role == Role::edge) ports_.insert(node.client_port);
  }
  const Descriptor home(open("/proc/self/ns/net", O_RDONLY | O_CLOEXEC));
  for (const std::string& name : names) {
    enter(Descriptor(open(("/run/netns/" + name).c_str(), O_RDONLY | O_CLOEXEC)));
    machines_.emplace_back(socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
  }
  enter(home);
}

Received ClientSockets::read() const {
  Received received;
  for (const Descriptor& machine : machines_) read(machine, received);
  return received;
}

void ClientSockets::read(const Descriptor& machine, Received& received) const {
  struct Request {
    nlmsghdr header{sizeof(Request), SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST | NLM_F_DUMP};
    inet_diag_req_v2 wanted{AF_INET, IPPROTO_TCP, 1U << (INET_DIAG_INFO - 1U), 0, kEstablished};
  } const request;
  require(send(machine.get(), &request, sizeof request, 0) > 0, "ask for the sockets");
  for (std::string buffer(kReadBytes, 0);;) {
    const ssize_t size = recv(machine.get(), buffer.data(), buffer.size(), 0);
    require(size > 0, "list the sockets");
    for (std::string_view rest(buffer.data(), size); !rest.empty();) {
      const auto header = front_of<nlmsghdr>(rest);
      if (header.nlmsg_type != SOCK_DIAG_BY_FAMILY) return;
      const std::string_view body = rest.substr(sizeof header, header.nlmsg_len - sizeof header);
      const inet_diag_sockid id = front_of<inet_diag_msg>(body).id;
      if (ports_.contains(ntohs(id.idiag_dport)))
        received[std::bit_cast<uint64_t>(id.idiag_cookie)] =
            bytes_received(body.substr(sizeof(inet_diag_msg)));
      rest.remove_prefix(NLMSG_ALIGN(header.nlmsg_len));
    }
  }
}

}  // namespace duelcast::bench
