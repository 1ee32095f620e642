#include "load/api.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <list>

namespace duelcast::load {
namespace {

// The nearest four edges share a machine, and so fall silent together.
TEST(PlatformsApi, ACallThatTimedOutGoesOnAtOtherEdges) {
  using boost::asio::ip::tcp;
  boost::asio::io_context io;
  client::Network network(io, {});
  std::list<tcp::acceptor> silent;
  std::vector<std::string> urls;
  std::vector<std::pair<int, tcp::socket>> dialled;
  for (int edge = 0; edge < 8; ++edge) {
    tcp::acceptor& acceptor =
        silent.emplace_back(io, tcp::endpoint(boost::asio::ip::address_v4::loopback(), 0));
    urls.push_back(fmt::format("http://127.0.0.1:{}", acceptor.local_endpoint().port()));
    acceptor.async_accept([&, edge](boost::system::error_code, tcp::socket socket) {
      dialled.emplace_back(edge / 4, std::move(socket));
      if (dialled.size() == 2) io.stop();
    });
  }
  Api api(network, network.edges_of(urls));
  api.call({"GET", "/v1/battles"}, [](auto) { FAIL(); });
  io.run();
  EXPECT_EQ(dialled[0].first, 0);
  EXPECT_EQ(dialled[1].first, 1);
}

}  // namespace
}  // namespace duelcast::load
