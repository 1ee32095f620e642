#include "demo/gateway.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <boost/json.hpp>

#include "runtime/http/http_server.h"

namespace duelcast::test {
namespace {

namespace json = boost::json;
using boost::asio::ip::tcp;

class GatewaySpares : public testing::Test {
 protected:
  // A port that is held without listening refuses every connection.
  std::string dead_edge() {
    const tcp::endpoint any(boost::asio::ip::address_v4::loopback(), 0);
    tcp::socket& socket = held.emplace_back(gateway.network().io(), any);
    return url_of(socket.local_endpoint());
  }
  static std::string url_of(const tcp::endpoint& at) { return fmt::format("http://127.0.0.1:{}", at.port()); }

  tools::Gateway gateway;
  std::vector<tcp::socket> held;
  HttpServer server{gateway.network().io(), {}, [](const HttpRequest& /*request*/, const Respond& respond) {
                      respond(HttpResponse::text("served", 200));
                    }};
  const std::string live = url_of(server.endpoint());
  const std::string first = dead_edge();
};

TEST_F(GatewaySpares, ACallTurnsToOneOnceAllItsEdgesHaveFailed) {
  gateway.set_edges({first});
  gateway.take_edges(
      {{"edges", json::array{first, dead_edge()}}, {"spares", json::array{dead_edge(), live}}});
  EXPECT_EQ(gateway.fetch({.target = "/v1/battles"}), "served");
}

TEST_F(GatewaySpares, ACallGoesAbroadAndTakesNoSocketAlong) {
  gateway.set_edges({first});
  const json::value answer = json::object{{"edges", json::array{first, dead_edge()}},
                                          {"spares", json::array{dead_edge(), live}},
                                          {"abroad", json::array(1, json::value(live))}};
  gateway.take_edges(answer);
  EXPECT_EQ(gateway.fetch({.target = "/v1/battles"}), "served");
  EXPECT_THAT(*gateway.take_edges(answer), testing::SizeIs(2));
}

}  // namespace
}  // namespace duelcast::test
