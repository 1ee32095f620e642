#include "load/roads.h"

#include <gtest/gtest.h>

namespace duelcast::load {
namespace {

TEST(Roads, OneThatFailsIsNotTakenAgainAndThePartGoesOn) {
  boost::asio::io_context io;
  // Bound, but not listening.
  const boost::asio::ip::tcp::socket gone(io, Roads::Endpoint(boost::asio::ip::address_v4::loopback(), 0));
  Roads roads(io, {{}, gone.local_endpoint()}, 0, {});
  ASSERT_TRUE(roads.lead_to(1));
  roads.send(1, "a viewer");
  io.run();
  EXPECT_FALSE(roads.lead_to(1));
}

// Its first connection's bytes come only after those of the second, as after TCP's back-off.
TEST(Roads, OneThatStaysSilentIsDialledAnewAndEachViewerArrivesOnce) {
  using boost::asio::ip::tcp;
  boost::asio::io_context io;
  std::optional<tcp::acceptor> deaf(std::in_place, io,
                                    Roads::Endpoint(boost::asio::ip::address_v4::loopback(), 0));
  const std::vector<Roads::Endpoint> parts{{}, deaf->local_endpoint()};
  Roads from(io, parts, 0, {}, 50ms);
  from.send(1, "first");
  from.send(1, "second");
  tcp::socket stuck = deaf->accept();
  while (stuck.available() == 0) io.run_one();
  std::string late(stuck.available(), 0);
  stuck.receive(boost::asio::buffer(late));
  deaf.reset();

  std::vector<std::string> arrived;
  const Roads to(
      io, parts, 1, [&](std::string_view viewer) { arrived.emplace_back(viewer); }, 50ms);
  while (arrived.size() < 2 && io.run_one_for(5s) > 0) {
  }
  tcp::socket again(io);
  again.connect(parts[1]);
  again.send(boost::asio::buffer(late));
  while (again.available() == 0 && io.run_one_for(5s) > 0) {
  }
  from.send(1, "third");
  while (arrived.size() < 3 && io.run_one_for(5s) > 0) {
  }
  EXPECT_EQ(arrived, (std::vector<std::string>{"first", "second", "third"}));
}

}  // namespace
}  // namespace duelcast::load
