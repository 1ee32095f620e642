#include <fmt/format.h>
#include <gmock/gmock.h>

#include "net/live_node.h"
#include "support/tls_pair.h"

namespace duelcast::test {
namespace {

using net::TlsSession;

class TlsSessions : public testing::Test {
 protected:
  TlsSessions() {
    client.open({});
    for (int flight = 0; flight < 2; ++flight) {
      server.open(client.seal({}).wire);
      client.open(server.seal({}).wire);
    }
  }

  std::string opened(std::string_view wire) {
    const std::span<char> plain = client.open(wire);
    return {plain.begin(), plain.end()};
  }

  TempFolder folder;
  SelfSigned files = make_self_signed(folder, "edge");
  TlsContext serving = server_tls(files.cert, files.key);
  TlsContext asking = client_tls(files.cert);
  TlsSession server{serving->native_handle(), TlsSession::Side::server};
  TlsSession client{asking->native_handle(), TlsSession::Side::client};
};

TEST_F(TlsSessions, AgreeOnTheCheapKeyExchange) {
  ASSERT_TRUE(client.established() && server.established());
  EXPECT_EQ(SSL_get_negotiated_group(TlsPair(TlsPair::Kit()).peer.handle()), NID_X25519);
}

TEST_F(TlsSessions, PiecesFillTheirRecordsAndOpenHoweverTheyAreCut) {
  std::mt19937 random(1);
  std::string bytes(200'000, 0);
  std::ranges::generate(bytes, std::ref(random));
  for (int round = 0; round < 200; ++round) {
    std::vector<std::string_view> pieces;
    size_t offered = 0;
    for (size_t left = 1 + random() % 5; left > 0; --left) {
      const size_t size = std::array<size_t, 6>{0, 3, 2000, 16'384, 16'385, 40'000}[random() % 6];
      pieces.push_back(std::string_view(bytes).substr(offered, size));
      offered += size;
    }
    auto [wire, plain] = server.seal(pieces);
    ASSERT_EQ(plain, std::min<size_t>(offered, 128 << 10));
    ASSERT_EQ(wire.size(), plain + 22 * ((plain + 16'383) / 16'384));
    ASSERT_EQ(server.plain_bytes(wire.size()), plain);
    std::string got;
    while (!wire.empty()) {
      const std::string_view part = wire.substr(0, 1 + random() % 40'000);
      got += opened(part);
      wire.remove_prefix(part.size());
    }
    ASSERT_TRUE(got == bytes.substr(0, plain));
  }
}

TEST_F(TlsSessions, WhatCameBeforeADamagedRecordStillArrives) {
  const std::array<std::string_view, 1> pieces = {"whole"};
  std::string wire(server.seal(pieces).wire);
  wire += server.seal(pieces).wire;
  wire.back() ^= 1;
  EXPECT_EQ(opened(wire), "whole");
  EXPECT_TRUE(client.error());
  server.open(client.seal({}).wire);
  EXPECT_TRUE(server.error());
}

TEST_F(TlsSessions, ANameMayEndInADot) {
  for (const std::string name : {"edge.", "other."}) {
    TlsSession answering(serving->native_handle(), TlsSession::Side::server);
    TlsSession calling(asking->native_handle(), TlsSession::Side::client);
    expect_host(calling.handle(), name);
    calling.open({});
    answering.open(calling.seal({}).wire);
    calling.open(answering.seal({}).wire);
    EXPECT_EQ(calling.established(), name == "edge.");
  }
}

// Their certificates have different authorities, so a link with TLS would fail.
TEST(OneMachine, ItsNodesSkipTlsButStillProveTheSecret) {
  const TempFolder folder;
  const auto tls_of = [&](const std::string& name) {
    const SelfSigned files = make_self_signed(folder, name);
    return mutual_tls(files.cert, files.key, files.cert);
  };
  net::LinkConfig config = pair_config(tls_of("bo"));
  config.endpoints[kAna] = config.endpoints[kBo];
  LiveNode bo(kBo, config);
  config.endpoints[kAna].port(0);
  config.tls = tls_of("ana");
  const std::string secret = std::exchange(config.secret, "another secret");
  LiveNode ana(kAna, config);
  ana.say("forged");
  ASSERT_TRUE(ana.finds_peer(false));

  config.secret = secret;
  ana.configure(config);
  ASSERT_TRUE(ana.finds_peer(true));
  ana.say("hello");
  ASSERT_TRUE(bo.hears("hello"));
  EXPECT_THAT(bo.events(), testing::Not(testing::Contains("forged")));
}

TEST_F(TlsSessions, AKeyIsRefusedUnlessItIsTheCertificatesOwn) {
  for (const char* kind : {"RSA", "ED25519", "EC -pkeyopt ec_paramgen_curve:P-256"}) {
    const std::filesystem::path key = folder / "other.key";
    ASSERT_EQ(shell(fmt::format("openssl genpkey -algorithm {} -out '{}'", kind, key.string())).status, 0);
    const auto refused = testing::ThrowsMessage<Refusal>(testing::HasSubstr("other.key"));
    EXPECT_THAT([&] { server_tls(files.cert, key); }, refused) << kind;
    EXPECT_THAT([&] { mutual_tls(files.cert, key, files.cert); }, refused) << kind;
  }
}

}  // namespace
}  // namespace duelcast::test
