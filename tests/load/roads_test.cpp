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

}  // namespace
}  // namespace duelcast::load
