#include "runtime/net/packet_counts.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>

namespace duelcast::net {

std::optional<PacketCounts> packet_counts(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  if (::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) != 0) return std::nullopt;
  return PacketCounts{info.tcpi_data_segs_out,
                      info.tcpi_total_retrans - std::min(info.tcpi_total_retrans, info.tcpi_dsack_dups),
                      info.tcpi_last_ack_recv < 1000,
                      info.tcpi_rtt - std::min(info.tcpi_rtt, info.tcpi_min_rtt), info.tcpi_total_retrans};
}

}  // namespace duelcast::net
