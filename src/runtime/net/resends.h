// TCP doubles its wait for each resend, so a connection would stay silent after an outage for as long again.
#pragma once

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include "base/time.h"

namespace duelcast::net {

// False on kernels before Linux 6.15. A listening socket passes it on.
inline bool resend_every_second(int socket) {
  constexpr int kTcpRtoMaxMs = 44;
  constexpr int kMs = 1000;
  return ::setsockopt(socket, IPPROTO_TCP, kTcpRtoMaxMs, &kMs, sizeof kMs) == 0;
}

// The kernel drops the connection once it has resent in vain for this long. Zero is its own limit.
inline void give_up_after(int socket, Duration span) {
  const int ms = static_cast<int>(span / 1ms);
  ::setsockopt(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, &ms, sizeof ms);
}

// Does the same on older kernels, in an outage that has lasted so long. TCP never waits beyond the time at
// which it would give up, and if that has been put off meanwhile, it resends. So call this at least every
// kPressEvery, and restore the limit afterwards.
inline constexpr Duration kPressEvery = 300ms;
inline void press_resends(int socket, Duration outage) { give_up_after(socket, outage + 3 * kPressEvery); }

}  // namespace duelcast::net
