// Real packets under a blackout and a lag. A busy machine only adds delay, so every time is a lower limit.
#include "load/hiccups.h"

#include <gmock/gmock.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

#include "client/net/network.h"
#include "load/private_network.h"
#include "scenarios.h"
#include "server/local_cluster.h"

namespace duelcast::load {
namespace {

using boost::asio::ip::tcp;
using client::steady_now;

// Has the event begin, and connects to an edge's port 600 ms later. That takes one round trip.
void expect_handshake_to_take(const std::string& event, uint16_t NodeEntry::*port, Duration least) {
  const auto take_time = [&] {
    const PrivateNetwork network;
    const FleetFile fleet = LocalCluster::plan({});
    const NodeEntry& edge = fleet.node("edge0");
    const tcp::endpoint endpoint(boost::asio::ip::make_address(edge.address), edge.*port);
    boost::asio::io_context io;
    const tcp::acceptor acceptor(io, endpoint);
    Hiccups hiccups(scenario_of("event = [" + event + "]"), fleet, "lo");
    hiccups.start(steady_now());
    std::this_thread::sleep_for(600ms);
    const Time began = steady_now();
    tcp::socket(io).connect(endpoint);
    return steady_now() - began;
  };
  EXPECT_EXIT(_exit(take_time() >= least ? 0 : 1), testing::ExitedWithCode(0), "");
}

TEST(Hiccups, ALagDelaysALinkEachWay) {
  expect_handshake_to_take(R"({kind = "lag", at_s = 0, delay_ms = 120})", &NodeEntry::link_port, 240ms);
}

TEST(Hiccups, ABlackoutPartsClientsAndNodesUntilItEnds) {
  for (const auto port : {&NodeEntry::client_port, &NodeEntry::link_port})
    expect_handshake_to_take(R"({kind = "blackout", at_s = 0, for_s = 1.5})", port, 900ms);
}

}  // namespace
}  // namespace duelcast::load
