// The client sockets against a real edge.
#include <gmock/gmock.h>

#include <boost/beast/websocket.hpp>
#include <csignal>
#include <future>

#include "client/net/http_client.h"
#include "client/net/web_socket.h"
#include "client/viewer.h"
#include "fleet/local_cluster.h"
#include "support/system.h"

namespace duelcast::client {
namespace {

class ClientNet : public testing::Test, public ViewerListener {
 protected:
  ClientNet() { std::signal(SIGPIPE, SIG_IGN); }

  Error join_until_stopped(const Network::Options& options, const std::string& token) {
    Network network(io_, options);
    WebSocket socket(network, "/v1/watch", token);
    Viewer viewer(socket, network.edges_of(cluster_.file().edge_urls()), 1, *this);
    socket.drive(viewer);
    viewer.join(steady_now(), {}, {}, {});
    io_.run();
    return stopped_;
  }

  void on_stopped(Time /*now*/, const Error& error) override {
    stopped_ = error;
    io_.stop();
  }

  TempFolder folder_;
  LocalCluster cluster_{{.folder = folder_.path(),
                         .binary = DUELCAST_BINARY,
                         .shape = {.edges = 1, .relays = 1, .mixers = 1, .cell_size = 1},
                         .own_tls = true}};
  Network::Options trusting_{cluster_.file().client_tls->cert};
  std::string key_ = cluster_.file().secrets.keys.platform.front();
  boost::asio::io_context io_;
  Error stopped_;
};

TEST_F(ClientNet, ABadTokenStopsTheViewer) {
  EXPECT_EQ(join_until_stopped(trusting_, "nonsense").code, Code::unauthorized);
}

TEST_F(ClientNet, AnUntrustedCertificateStopsTheViewer) {
  const std::string token = sign_token(cluster_.file().secrets.keys.tokens.front(),
                                       {.grant = {.room = "a"}, .expires_s = std::time(nullptr) + 600});
  EXPECT_EQ(join_until_stopped({test::make_self_signed(folder_, "stranger").cert}, token).code,
            Code::unauthorized);
}

TEST(ClientSocket, AnEndThatComesWithTheLastBytesIsSeenAtOnce) {
  using boost::asio::ip::tcp;
  boost::asio::io_context io;
  boost::asio::io_context edge_io;
  tcp::acceptor acceptor(edge_io, {boost::asio::ip::address_v4::loopback(), 0});
  const std::array urls = {"http://127.0.0.1:" + std::to_string(acceptor.local_endpoint().port())};
  Network network(io, {.poll_every = 1ms});
  WebSocket socket(network, "/v1/watch", "token");
  ViewerListener nobody;
  Viewer viewer(socket, network.edges_of(urls), 1, nobody);
  socket.drive(viewer);
  viewer.join(steady_now(), {}, {}, {});
  boost::beast::websocket::stream<tcp::socket> edge(acceptor.accept());
  acceptor.close();
  auto joined = std::async(std::launch::async, [&edge] {
    edge.accept();
    boost::beast::flat_buffer join;
    edge.read(join);
  });
  while (joined.wait_for(0s) != std::future_status::ready) io.run_one();
  ASSERT_TRUE(viewer.connected());
  edge.pong({});
  edge.next_layer().shutdown(tcp::socket::shutdown_send);
  for (int polls = 0; polls < 20; ++polls) io.run_one();
  EXPECT_FALSE(viewer.connected());
}

TEST_F(ClientNet, AViewerResumesItsTlsUnderANameThatTheCertificateCovers) {
  Network network(io_, trusting_);
  static int certificates_checked;
  certificates_checked = 0;
  SSL_CTX_set_verify(network.tls().native_handle(), SSL_VERIFY_PEER, [](int sound, X509_STORE_CTX*) {
    ++certificates_checked;
    return sound;
  });
  Address address = Address::resolve(cluster_.file().edge_urls().front());
  PolledSocket::Ticket ticket;
  const auto is_answered = [&] {
    PolledSocket socket(address, network.tls(), {.ticket = ticket});
    std::optional<size_t> size = 0;
    while (size == 0) size = socket.write("GET / HTTP/1.1\r\n\r\n");
    if (!size) return false;
    for (std::array<char, 1> byte{}; socket.read(byte) == 0;) std::this_thread::yield();
    ticket = socket.ticket();
    return true;
  };
  for (int visit = 0; visit < 3; ++visit) EXPECT_TRUE(is_answered());
  EXPECT_EQ(certificates_checked, 1);
  address.host = "other.example";
  EXPECT_FALSE(is_answered());
}

TEST_F(ClientNet, HttpNamesRefusalsAndOutlivesAKeptConnection) {
  Network network(io_, trusting_);
  HttpClient http(network);
  const auto get = [&](const std::string& bearer, Duration timeout = 60s) {
    Code code = Code::ok;
    http.send(network.number_of(cluster_.file().edge_urls().front()),
              {.target = "/v1/battles", .bearer = bearer, .timeout = timeout}, [&](auto answer) {
                code = answer ? Code::ok : answer.error().code;
                io_.stop();
              });
    io_.restart();
    io_.run();
    return code;
  };
  EXPECT_EQ(get("nonsense"), Code::unauthorized);
  cluster_.kill("edge0");
  cluster_.start("edge0");
  cluster_.wait_until_ready();
  EXPECT_EQ(get("nonsense"), Code::unauthorized);
  EXPECT_TRUE(test::eventually([&] { return get(key_) == Code::ok; }));
  cluster_.pause("edge0");
  EXPECT_EQ(get(key_, 50ms), Code::timeout);
  cluster_.kill("edge0");
  EXPECT_EQ(get(key_), Code::unavailable);
}

}  // namespace
}  // namespace duelcast::client
