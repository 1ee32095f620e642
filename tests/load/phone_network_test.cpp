// Real packets through a phone's link. A busy machine only adds delay, so every time is a lower limit.
#include "load/phone_network.h"

#include <gmock/gmock.h>
#include <netinet/tcp.h>

#include <boost/asio/ssl/stream.hpp>
#include <boost/beast/websocket/ssl.hpp>
#include <boost/beast/websocket/stream.hpp>
#include <csignal>
#include <future>

#include "contracts/protocol/frame.h"
#include "load/private_network.h"
#include "support/system.h"

namespace duelcast::load {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

constexpr size_t kMessageBytes = 100'000;
constexpr size_t kFramedBytes = kMessageBytes + protocol::frame_header_size(kMessageBytes);
constexpr size_t kMessages = 5;

struct Download {
  Time asked;
  Time given;
  std::vector<check::Piece> pieces;
};

// Asks for one message after another.
class Downloader final : public client::Client {
 public:
  Downloader(client::Network& network, client::WebSocket& socket, Phone& phone, const std::string& url)
      : Client(socket, network.edges_of(std::array{url}), 1), network_(network), phone_(phone) {
    socket.drive(*this);
    start(client::steady_now());
  }

  std::vector<Download> downloads;

 private:
  void opened(Time now) override {
    downloads.push_back({now});
    send(protocol::Leave{});
  }
  void received(Time now, uint8_t /*type*/, std::string_view /*message*/) override {
    downloads.back().given = now;
    downloads.back().pieces = phone_.pieces(kFramedBytes);
    phone_.forget_message();
    downloads.size() < kMessages ? opened(now) : network_.io().stop();
  }
  void lost(Time now, const Error& error) override { stopped(now, error); }
  void stopped(Time /*now*/, const Error& error) override { throw std::runtime_error(error.message); }
  std::optional<Duration> patience() const override { return std::nullopt; }
  Time next_deadline() const override { return kNever; }
  void run_deadlines(Time /*now*/) override {}

  client::Network& network_;
  Phone& phone_;
};

void answer_all(auto& stream) {
  boost::beast::websocket::stream<decltype(stream)> socket(stream);
  socket.accept();
  socket.binary(true);
  socket.auto_fragment(false);
  for (size_t answered = 0; answered < kMessages; ++answered) {
    boost::beast::flat_buffer question;
    socket.read(question);
    socket.write(asio::buffer(std::string(kMessageBytes, 'x')));
  }
}

// The parameter turns TLS on.
class RealLink : public testing::TestWithParam<bool> {
 protected:
  RealLink() { std::signal(SIGPIPE, SIG_IGN); }

  std::vector<Download> download(const Scenario::Viewers& path, uint32_t bits_per_s) {
    PhoneNetwork phones(path, 0);
    asio::io_context io;
    tcp::acceptor listener(io, {asio::ip::address_v4::loopback(), 0});
    tcp::socket served(io);
    auto server = std::async(std::launch::async, [&] {
      listener.accept(served);
      if (!GetParam()) return answer_all(served);
      asio::ssl::stream<tcp::socket&> stream(served, *server_tls(files_.cert, files_.key));
      stream.handshake(asio::ssl::stream_base::server);
      answer_all(stream);
    });
    client::Network network(io, {files_.cert});
    client::WebSocket socket(network, "/", "token");
    Phone phone(phones, socket, 1);
    phone.ask_for(bits_per_s);
    const Downloader downloader(network, socket, phone,
                                (GetParam() ? "https://127.0.0.1:" : "http://127.0.0.1:") +
                                    std::to_string(listener.local_endpoint().port()));
    io.run();
    server.get();
    socklen_t size = sizeof sender_;
    getsockopt(served.native_handle(), IPPROTO_TCP, TCP_INFO, &sender_, &size);
    last_drop_ = phone.last_drop();
    return downloader.downloads;
  }

  // The link's log has each message's own bytes: all of them, and none from before or after.
  static void expect_logged(const Download& download, Duration round_trip) {
    size_t bytes = 0;
    for (const check::Piece& piece : download.pieces) {
      bytes += piece.bytes;
      EXPECT_LE(piece.bytes, PhoneNetwork::kPacketBytes - 40);
      EXPECT_GE(piece.at, download.asked + round_trip);
      EXPECT_LE(piece.at, download.given);
    }
    EXPECT_EQ(bytes, kFramedBytes);
  }

  PrivateNetwork private_network_;
  TempFolder folder_;
  test::SelfSigned files_ = test::make_self_signed(folder_, "edge");
  tcp_info sender_{};
  Time last_drop_;
};

TEST_P(RealLink, DelaysAndPacesPacketsBelowTcp) {
  for (const Download& one : download({.round_trip = 40ms, .link_ratio = 2}, 4'000'000)) {
    expect_logged(one, 40ms);
    EXPECT_GE(one.given - one.asked, 40ms + 100ms);
  }
  EXPECT_GE(sender_.tcpi_rtt, 40'000);
  EXPECT_EQ(last_drop_, Time::min());
}

TEST_P(RealLink, AProxyHidesThePathFromTheSender) {
  for (const Download& one : download({.round_trip = 100ms, .proxy_share = 1}, 0)) expect_logged(one, 100ms);
  EXPECT_GT(sender_.tcpi_snd_mss, PhoneNetwork::kPacketBytes);
}

TEST_P(RealLink, TcpRepairsWhatTheLinkLoses) {
  bool overtaken = false;
  for (const Download& one : download({.round_trip = 10ms, .loss_share = 0.04}, 0)) {
    expect_logged(one, 10ms);
    overtaken = overtaken || !std::ranges::is_sorted(one.pieces, {}, &check::Piece::at);
  }
  EXPECT_TRUE(overtaken);
  EXPECT_GT(sender_.tcpi_total_retrans, 0);
  EXPECT_NE(last_drop_, Time::min());
}

TEST_P(RealLink, CanBeMadeAgainForASecondTryAtSeating) {
  for (int attempt = 0; attempt < 2; ++attempt)
    EXPECT_EQ(download({.round_trip = 10ms}, 0).size(), kMessages);
}

INSTANTIATE_TEST_SUITE_P(Phone, RealLink, testing::Bool(),
                         [](const auto& info) { return info.param ? "tls" : "plain"; });

}  // namespace
}  // namespace duelcast::load
