#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

namespace duelcast::net {

// TCP doubles its wait for each resend, so a connection would stay silent after an outage for as long again.
// Kernels before Linux 6.15 ignore this. A listening socket passes it on.
inline void resend_every_second(int socket) {
  constexpr int kTcpRtoMaxMs = 44;
  constexpr int kMs = 1000;
  ::setsockopt(socket, IPPROTO_TCP, kTcpRtoMaxMs, &kMs, sizeof kMs);
}

}  // namespace duelcast::net
