// Has the kernel choose, for each SYN, among the listeners that share a port.
#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <span>

#include "base/descriptor.h"

namespace duelcast::http {

Descriptor tcp_socket(const boost::asio::ip::tcp::endpoint& endpoint);
// Binds a further socket to the listener's port. Empty if the system refuses that.
Descriptor share_port(int listener, const boost::asio::ip::tcp::endpoint& endpoint);

// The listeners count in the order in which they began to listen. SYNs from the `trusted` go to the second.
// That share of the others goes to the first, and the rest to the third.
void steer_syns(int listener, std::span<const boost::asio::ip::address_v6> trusted, double share);

}  // namespace duelcast::http
