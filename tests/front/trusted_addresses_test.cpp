#include "runtime/http/trusted_addresses.h"

#include <gtest/gtest.h>

#include "front/peer.h"

namespace duelcast::test {
namespace {

using boost::asio::ip::address;
using boost::asio::ip::address_v4;
using boost::asio::ip::make_address;
using boost::asio::ip::tcp;

class ATrustedAddress : public testing::Test {
 protected:
  void start(const address& listen = address_v4::loopback()) {
    server.emplace(
        loop.io,
        HttpOptions{.listen = {listen, 0},
                    .tls = certificate.files(),
                    .trusts = [](const HttpRequest& request) { return request.path() == "/trusted"; },
                    .want_spare_time = [] {}},
        [](const HttpRequest&, const Respond& respond) { respond(HttpResponse::text("ok")); });
    loop.tick = [this] { server->serve_waiting(); };
  }
  tcp::endpoint door_for(const address& from) const {
    return {make_address(from.is_v4() ? "127.0.0.1" : "::1"), server->endpoint().port()};
  }
  std::string call(const address& from, std::string_view path) {
    return Peer(loop, door_for(from), true, from).call(request_text("GET", path)).body();
  }
  // The gate goes by those who came since the last ration.
  void shut() {
    server->ration(0);
    call(stranger, "/");
    server->ration(0);
    loop.tick = [] {};
  }
  bool is_answered(const address& from) {
    tcp::socket socket(loop.io, {from, 0});
    socket.non_blocking(true);
    const tcp::endpoint door = door_for(from);
    std::ignore = ::connect(socket.native_handle(), door.data(), door.size());
    // TCP sends its SYN again only after a second.
    pollfd asked{.fd = socket.native_handle(), .events = POLLOUT};
    return poll(&asked, 1, 200) == 1 && asked.revents == POLLOUT;
  }

  const address stranger = make_address("127.0.0.1");
  const address platform = make_address("127.0.0.2");
  Loop loop;
  const TestCertificate certificate;
  std::optional<HttpServer> server;
};

TEST_F(ATrustedAddress, PassesAShutDoorAndNeedsNoSpareTime) {
  start();
  call(platform, "/trusted");
  shut();
  EXPECT_FALSE(is_answered(stranger));
  ASSERT_TRUE(is_answered(platform));
  EXPECT_EQ(call(platform, "/trusted"), "ok");
  server->ration(std::nullopt);
  EXPECT_TRUE(is_answered(stranger));
}

TEST_F(ATrustedAddress, IsNoneOnceItBringsMoreOthersAsAProxyDoes) {
  start();
  for (int calls = 0; calls < 3; ++calls) call(platform, "/trusted");
  shut();
  for (int calls = 0; calls < 3; ++calls) {
    ASSERT_TRUE(is_answered(platform));
    call(platform, "/");
  }
  EXPECT_FALSE(is_answered(platform));
}

TEST_F(ATrustedAddress, GivesWayToTooManyLaterOnes) {
  start();
  const auto numbered = [](size_t number) { return address_v4(0x7f000100 + number); };
  for (size_t number = 0; number <= http::TrustedAddresses::kMost; ++number)
    call(numbered(number), "/trusted");
  shut();
  EXPECT_FALSE(is_answered(numbered(0)));
  for (size_t number = 1; number <= http::TrustedAddresses::kMost; ++number)
    ASSERT_TRUE(is_answered(numbered(number))) << number;
}

TEST_F(ATrustedAddress, MayBeOfEitherFamily) {
  const address six = make_address("::1");
  try {
    const tcp::socket probe(loop.io, {six, 0});
  } catch (const boost::system::system_error&) {
    GTEST_SKIP() << "it needs IPv6";
  }
  start(make_address("::"));
  for (const address& from : {platform, six}) call(from, "/trusted");
  shut();
  EXPECT_FALSE(is_answered(stranger));
  EXPECT_TRUE(is_answered(platform));
  ASSERT_TRUE(is_answered(six));
  call(six, "/");
  EXPECT_FALSE(is_answered(six));
}

TEST_F(ATrustedAddress, IsRefusedLikeAnyOnceTheServerHasStoppedListening) {
  start();
  call(platform, "/trusted");
  shut();
  server->stop_listening();
  server->ration(10);
  for (const address& from : {platform, stranger}) EXPECT_THROW(call(from, "/"), boost::system::system_error);
}

}  // namespace
}  // namespace duelcast::test
