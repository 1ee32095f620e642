// Real packets under a blackout and a lag. A busy machine only adds delay, so every time is a lower limit.
#include "load/hiccups.h"

#include <gmock/gmock.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

#include "client/net/network.h"
#include "fleet/local_cluster.h"
#include "load/private_network.h"
#include "scenarios.h"

namespace duelcast::load {
namespace {

using boost::asio::ip::tcp;
using client::steady_now;

// Connects to an edge's port 100 ms or more into the event. That takes one round trip.
void expect_no_handshake_before(const std::string& event, uint16_t NodeEntry::*port, Duration least) {
  const auto take_time = [&] {
    const PrivateNetwork network;
    const FleetFile fleet = LocalCluster::plan({});
    const NodeEntry& edge = fleet.node("edge0");
    const tcp::endpoint endpoint(boost::asio::ip::make_address(edge.address), edge.*port);
    boost::asio::io_context io;
    const tcp::acceptor acceptor(io, endpoint);
    Hiccups hiccups(scenario_of("event = [" + event + "]"), fleet, "lo");
    const Time zero = steady_now() + 200ms;
    hiccups.start(zero);
    std::this_thread::sleep_for(300ms);
    tcp::socket(io).connect(endpoint);
    return steady_now() - zero;
  };
  EXPECT_EXIT(_exit(take_time() >= least ? 0 : 1), testing::ExitedWithCode(0), "");
}

TEST(Hiccups, ALagDelaysALinkEachWay) {
  expect_no_handshake_before(R"({kind = "lag", at_s = 0, delay_ms = 120})", &NodeEntry::link_port, 340ms);
}

TEST(Hiccups, ABlackoutPartsClientsAndNodesUntilItEnds) {
  for (const auto port : {&NodeEntry::client_port, &NodeEntry::link_port})
    expect_no_handshake_before(R"({kind = "blackout", at_s = 0, for_s = 1.5})", port, 1500ms);
}

}  // namespace
}  // namespace duelcast::load
