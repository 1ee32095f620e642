#include "load/packet_watch.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <linux/filter.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <netinet/ip.h>
#include <netinet/tcp.h>

#include <cstring>

namespace duelcast::load {
namespace {

constexpr uint32_t kOneIn = 32;
constexpr uint32_t kBytesKept = 96;
// For a second of samples.
constexpr int kBufferBytes = 16 << 20;

// A link's frame has a size and then a type with five bits of flags. A ping is a size that no frame has.
std::string first_message(std::string_view payload) {
  struct [[gnu::packed]] {
    uint32_t size;
    uint16_t type;
  } frame{};
  if (payload.size() < sizeof frame) return "ping";
  std::memcpy(&frame, payload.data(), sizeof frame);
  if (frame.size >> 8U == 0xffffff) return "ping";
  // Any other packet begins within a message.
  const unsigned type = frame.type & 0x7ffU;
  return frame.size < 1U << 24U && type < 1000 ? fmt::format("message {}", type) : "data";
}

}  // namespace

PacketWatch::PacketWatch(const FleetFile& fleet, const std::string& interface)
    : socket_(socket(AF_PACKET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)),
      plain_links_(!fleet.link_tls) {
  auto steps = std::to_array<sock_filter>(
      {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, static_cast<uint32_t>(SKF_AD_OFF + SKF_AD_RANDOM)),
       BPF_JUMP(BPF_JMP | BPF_JGE | BPF_K, UINT32_MAX / kOneIn, 1, 0), BPF_STMT(BPF_RET | BPF_K, kBytesKept),
       BPF_STMT(BPF_RET | BPF_K, 0)});
  const sock_fprog filter{steps.size(), steps.data()};
  const sockaddr_ll link{.sll_family = AF_PACKET,
                         .sll_protocol = htons(ETH_P_ALL),
                         .sll_ifindex = static_cast<int>(if_nametoindex(interface.c_str()))};
  if (!socket_ || setsockopt(socket_.get(), SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter) != 0 ||
      setsockopt(socket_.get(), SOL_SOCKET, SO_RCVBUFFORCE, &kBufferBytes, sizeof kBufferBytes) != 0 ||
      bind(socket_.get(), reinterpret_cast<const sockaddr*>(&link), sizeof link) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot watch the packets of " + interface);
  }
  for (const NodeEntry& node : fleet.nodes) {
    const uint32_t address = inet_addr(node.address.c_str());
    listeners_[{address, node.link_port}] = fmt::format("{} link", name_of(node.member.role));
    listeners_[{address, node.admin_port}] = "admin";
    listeners_[{address, node.client_port}] = "client";
  }
}

std::string PacketWatch::describe(std::string_view packet) const {
  struct {
    iphdr ip;
    tcphdr tcp;
  } head{};
  std::memcpy(&head, packet.data(), std::min(packet.size(), sizeof head));
  auto listener = listeners_.find({head.ip.saddr, ntohs(head.tcp.source)});
  if (listener == listeners_.end()) listener = listeners_.find({head.ip.daddr, ntohs(head.tcp.dest)});
  if (head.ip.protocol != IPPROTO_TCP || listener == listeners_.end()) return "other";
  const std::string& name = listener->second;
  const std::string_view payload =
      packet.substr(std::min(packet.size(), sizeof head.ip + size_t{4} * head.tcp.doff));
  if (head.tcp.syn != 0) return name + " syn";
  if (head.tcp.fin != 0 || head.tcp.rst != 0) return name + " close";
  if (payload.empty()) return name + " ack";
  return name + " " + (plain_links_ && name.ends_with("link") ? first_message(payload) : "data");
}

Reading PacketWatch::take() {
  Reading packets;
  std::array<char, kBytesKept> packet{};
  while (true) {
    sockaddr_ll from{};
    socklen_t size = sizeof from;
    const ssize_t got =
        recvfrom(socket_.get(), packet.data(), packet.size(), 0, reinterpret_cast<sockaddr*>(&from), &size);
    if (got < 0) return packets;
    packets[(from.sll_pkttype == PACKET_OUTGOING ? "out " : "in ") +
            describe({packet.data(), static_cast<size_t>(got)})] += kOneIn;
  }
}

}  // namespace duelcast::load
