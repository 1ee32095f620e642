// The way between the regions of a local run, on real sockets.
#include "load/ocean.h"

#include <gtest/gtest.h>
#include <poll.h>

#include "load/phone_network.h"
#include "load/private_network.h"

namespace duelcast::load {
namespace {

using boost::asio::ip::address_v4;
using boost::asio::ip::tcp;

constexpr Duration kApart = 300ms;

// Nothing if it is not made within the limit.
std::optional<Duration> time_to_connect(uint32_t from, uint32_t to, Duration limit = 20s) {
  boost::asio::io_context io;
  const tcp::acceptor listener(io, {address_v4(to), 0});
  tcp::socket socket(io, {address_v4(from), 0});
  socket.non_blocking(true);
  const tcp::endpoint door = listener.local_endpoint();
  const Time began = client::steady_now();
  std::ignore = connect(socket.native_handle(), door.data(), door.size());
  pollfd opened{socket.native_handle(), POLLOUT};
  if (poll(&opened, 1, static_cast<int>(limit / 1ms)) != 1 || opened.revents != POLLOUT) return std::nullopt;
  return client::steady_now() - began;
}

TEST(Ocean, DelaysAndPartsTheNodesClientsAndPhonesOfDifferentRegions) {
  const PrivateNetwork network;
  const Scenario scenario{.viewers = {.round_trip = 100ms}, .regions = {3, kApart}};
  Ocean ocean(scenario);
  ocean.start();
  const auto node = [](Region region) { return block_of(region) + 1; };
  EXPECT_GE(time_to_connect(node(0), node(1)), kApart);
  EXPECT_GE(time_to_connect(client_address(2, 7), node(1)), kApart);

  boost::asio::io_context io;
  client::Network clients(io, {});
  client::WebSocket socket(clients, "/", "");
  PhoneNetwork phones(scenario.viewers, 0, 3);
  const Phone phone(phones, socket, 1, 2);
  EXPECT_GE(time_to_connect(phone_block_of(2) + 1, node(0)), kApart + 100ms);

  ocean.isolate({2});
  for (const uint32_t from : {node(2), client_address(2, 7), phone_block_of(2) + 1}) {
    EXPECT_TRUE(time_to_connect(from, node(2) + 1));
    EXPECT_FALSE(time_to_connect(from, node(0), 2 * kApart));
  }
  EXPECT_TRUE(time_to_connect(node(0), node(1)));
}

}  // namespace
}  // namespace duelcast::load
