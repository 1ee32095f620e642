#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/context.hpp>
#include <string>

#include "base/error.h"

namespace duelcast::client {

// Where an edge or an admin port is.
struct Address {
  std::string url;
  std::string host;
  // For the Host header.
  std::string authority;
  // The path under which a proxy serves it, without a slash at the end.
  std::string prefix;
  boost::asio::ip::tcp::endpoint endpoint;
  bool tls = false;
  // It is on this machine, so connections to it come from many loopback addresses and never run out of ports.
  bool own = false;
  // The name's other addresses, in the order in which they take the place of `endpoint`.
  std::vector<boost::asio::ip::tcp::endpoint> spares;
  // How often one has.
  uint32_t turn = 0;

  // An attempt that began in that turn has come to nothing. Many that fail together move on only once.
  void pass_over(uint32_t failed_turn);

  // Takes an http or https address. Blocks to resolve a name, and throws Refusal.
  static Address resolve(const std::string& url);
};

// The error that an HTTP refusal states, or else `unavailable`.
Error http_error(unsigned status, std::string_view body);

}  // namespace duelcast::client
