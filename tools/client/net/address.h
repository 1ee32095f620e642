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
  std::string port;
  // For the Host header.
  std::string authority;
  // The path under which a proxy serves it, without a slash at the end.
  std::string prefix;
  // While the name is not found it has port 0, at which every attempt fails.
  boost::asio::ip::tcp::endpoint endpoint;
  bool tls = false;
  // It is on this machine, so connections to it come from many loopback addresses and never run out of ports.
  bool own = false;
  // The name's other addresses, in the order in which they take the place of `endpoint`.
  std::vector<boost::asio::ip::tcp::endpoint> spares;
  // How often one has.
  uint32_t turn = 0;

  // Why the name was never found, or empty.
  std::string unresolved;
  bool looking_up = false;

  // An attempt that began in that turn has come to nothing. Many that fail together move on only once.
  void pass_over(uint32_t failed_turn);
  void take(const boost::asio::ip::tcp::resolver::results_type& found);

  // Takes an http or https address, or else throws Refusal. Blocks to resolve a name.
  static Address resolve(const std::string& url);
};

// The error that an HTTP refusal states, or else `unavailable`.
Error http_error(unsigned status, std::string_view body);

}  // namespace duelcast::client
