#include "runtime/net/congestion.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <string_view>

namespace duelcast::net {
namespace {

bool choose_control(int socket, std::string_view name) {
  return ::setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, name.data(), name.size()) == 0;
}

}  // namespace

bool prepare_bbr(int socket) { return choose_control(socket, "bbr") && choose_control(socket, "reno"); }

// BBR starts afresh when it is chosen anew.
bool restart_bbr(int socket) { return prepare_bbr(socket) && choose_control(socket, "bbr"); }

}  // namespace duelcast::net
