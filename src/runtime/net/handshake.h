// How a session begins. Each end proves the fleet's secret with an HMAC over both ends' IDs and nonces.
// TLS comes first if the fleet has it or the ends are in different regions, unless both ends have the same
// address.
//
//   dialler    hello: "DUEL", version u16, its ID u32, the listener's ID u32, nonce[16]
//   listener   nonce[16], proof[32]
//   dialler    proof[32]
//   listener   kWelcome, or kYield if the two have dialled each other and the other connection wins
//
// No message travels before kWelcome, so a connection that loses takes none with it. A step throws Refusal
// for a wrong answer, and system_error for a broken connection.
#pragma once

#include <boost/asio/awaitable.hpp>

#include "base/format.h"
#include "contracts/placement/fleet.h"
#include "runtime/net/async_socket.h"

namespace duelcast::net {

// The newest format of the dialler's program. Two programs share one if theirs are at most one apart.
inline constexpr uint16_t kLinkVersion = kFormat;
inline constexpr char kWelcome = 'W';
inline constexpr char kYield = 'Y';

// The dialler's steps. The first gives the proof that the second sends, which tells whether it was welcome.
asio::awaitable<std::string> send_hello(AsyncSocket& stream, std::string secret, NodeId self, NodeId peer);
asio::awaitable<bool> send_proof(AsyncSocket& stream, std::string proof);

// The listener's steps, up to its verdict.
struct Hello {
  NodeId peer = NodeId::none;
  std::string bytes;
};
asio::awaitable<Hello> read_hello(AsyncSocket& stream, NodeId self);
asio::awaitable<void> challenge(AsyncSocket& stream, std::string secret, const Hello& hello);

}  // namespace duelcast::net
