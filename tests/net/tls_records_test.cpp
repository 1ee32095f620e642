// The record layer of TLS 1.3 against OpenSSL's, and against what RFC 8446 forbids.
#include <gmock/gmock.h>
#include <link.h>
#include <openssl/err.h>

#include <boost/asio/error.hpp>
#include <random>

#include "support/tls_pair.h"

namespace duelcast::test {
namespace {

using namespace std::string_literals;
using Side = TlsPair::Side;

int alert_heard_by(TlsPair& pair) {
  opened(pair.peer, sealed(pair.tested));
  return pair.peer.error() ? ERR_GET_REASON(pair.peer.error().value()) - SSL_AD_REASON_OFFSET : 0;
}

TEST(TlsRecords, CarryEverySizeBothWaysAcrossKeyUpdates) {
  std::mt19937 random(1);
  std::string bytes(100'000, 0);
  std::ranges::generate(bytes, [&] { return random() % 4 == 0 ? 0 : random(); });
  for (const char* suite : {"TLS_AES_128_GCM_SHA256", "TLS_AES_256_GCM_SHA384"}) {
    for (const Side side : {Side::server, Side::client}) {
      TlsPair pair{TlsPair::Kit(side, suite)};
      ASSERT_EQ(pair.tested.handle(), nullptr);
      for (size_t size = 1; size < bytes.size(); size += 1 + size / 2000 * (random() % 100)) {
        const std::string_view plain = std::string_view(bytes).substr(0, size);
        const size_t head = random() % size;
        const std::array pieces = {plain.substr(0, head / 2), plain.substr(head / 2, head - head / 2),
                                   plain.substr(head)};
        ASSERT_TRUE(opened(pair.peer, pair.tested.seal(pieces).wire) == plain) << size;
        if (random() % 8 == 0) SSL_key_update(pair.peer.handle(), static_cast<int>(random() % 2));
        const std::string wire = sealed(pair.peer, plain);
        const std::string first = opened(pair.tested, wire.substr(0, head));
        ASSERT_TRUE(first + opened(pair.tested, wire.substr(head)) == plain) << size;
      }
      pair.tested.close();
      EXPECT_EQ(opened(pair.peer, sealed(pair.tested, "after the end")), "");
      EXPECT_EQ(pair.peer.error(), boost::asio::error::eof);
      EXPECT_EQ(sealed(pair.tested, "after the end"), "");
    }
  }
}

TEST(TlsRecords, UseAes128UnlessTheClientPrefersChaCha) {
  const auto chosen = [](const char* offered) {
    TlsPair pair{TlsPair::Kit(Side::server, offered)};
    return std::string(SSL_get_cipher_name(pair.peer.handle()));
  };
  EXPECT_EQ(chosen("TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256:TLS_AES_128_GCM_SHA256"),
            "TLS_AES_128_GCM_SHA256");
  EXPECT_EQ(chosen("TLS_CHACHA20_POLY1305_SHA256:TLS_AES_128_GCM_SHA256"), "TLS_CHACHA20_POLY1305_SHA256");
}

TEST(TlsRecords, UncommonSessionsStayWithOpenSsl) {
  const std::vector<std::function<void(SSL_CTX*)>> choices = {
      [](SSL_CTX* peer) { SSL_CTX_set_max_proto_version(peer, TLS1_2_VERSION); },
      [](SSL_CTX* peer) { SSL_CTX_set_ciphersuites(peer, "TLS_CHACHA20_POLY1305_SHA256"); },
      [](SSL_CTX* peer) { SSL_CTX_set_tlsext_max_fragment_length(peer, TLSEXT_max_fragment_length_512); }};
  for (const auto& choose : choices) {
    const TlsPair::Kit kit;
    choose(kit.peer->native_handle());
    TlsPair pair(kit);
    EXPECT_NE(pair.tested.handle(), nullptr);
    EXPECT_EQ(opened(pair.peer, sealed(pair.tested, std::string(2000, 'x'))), std::string(2000, 'x'));
  }
}

TEST(TlsRecords, WhatTheRfcForbidsEndsTheSessionWithItsAlert) {
  const std::vector<std::tuple<const char*, std::vector<std::string>, int>> cases = {
      {"no type", {""}, SSL_AD_UNEXPECTED_MESSAGE},
      {"only padding", {"\0\0\0"s}, SSL_AD_UNEXPECTED_MESSAGE},
      {"an unknown type", {"x\x18"}, SSL_AD_UNEXPECTED_MESSAGE},
      {"change_cipher_spec", {"\1\x14"}, SSL_AD_UNEXPECTED_MESSAGE},
      {"too much data", {std::string(16'385, 'x') + "\x17"}, SSL_AD_RECORD_OVERFLOW},
      {"too much padding", {"x\x17" + std::string(16'384, 0)}, SSL_AD_RECORD_OVERFLOW},
      {"an empty alert", {"\x15"}, SSL_AD_UNEXPECTED_MESSAGE},
      {"half an alert", {"\1\x15"}, SSL_AD_DECODE_ERROR},
      {"two alerts in a record", {"\1\0\1\0\x15"s}, SSL_AD_DECODE_ERROR},
      {"an empty handshake record", {"\x16"}, SSL_AD_UNEXPECTED_MESSAGE},
      {"a second ClientHello", {"\1\0\0\1x\x16"s}, SSL_AD_UNEXPECTED_MESSAGE},
      {"a ticket for the server", {"\4\0\0\1x\x16"s}, SSL_AD_UNEXPECTED_MESSAGE},
      {"a long KeyUpdate", {"\x18\0\0\2\0\0\x16"s}, SSL_AD_DECODE_ERROR},
      {"an unknown request", {"\x18\0\0\1\2\x16"s}, SSL_AD_ILLEGAL_PARAMETER},
      {"more under the old key", {"\x18\0\0\1\0\x18\x16"s}, SSL_AD_UNEXPECTED_MESSAGE},
      {"data within a message", {"\x18\0\x16"s, "x\x17"}, SSL_AD_UNEXPECTED_MESSAGE},
      {"the old key after an update", {"\x18\0\0\1\0\x16"s, "x\x17"}, SSL_AD_BAD_RECORD_MAC}};
  const TlsPair::Kit kit;
  for (const auto& [name, records, alert] : cases) {
    TlsPair pair(kit);
    std::string wire = pair.forge("before\x17");
    for (const std::string& inner : records) wire += pair.forge(inner);
    EXPECT_EQ(opened(pair.tested, wire + pair.forge("after\x17")), "before") << name;
    EXPECT_EQ(alert_heard_by(pair), alert) << name;
    pair.tested.close();
    EXPECT_EQ(sealed(pair.tested, "more"), "") << name;
  }
}

TEST(TlsRecords, NothingIsBelievedThatTheKeyDoesNotProve) {
  const std::vector<std::pair<std::string, int>> cases = {{"\x15\3\3\0\2\1\0"s, SSL_AD_UNEXPECTED_MESSAGE},
                                                          {"\x14\3\3\0\1\1"s, SSL_AD_UNEXPECTED_MESSAGE},
                                                          {"\x17\3\3\0\0"s, SSL_AD_BAD_RECORD_MAC},
                                                          {"\x17\3\3\0\1x"s, SSL_AD_BAD_RECORD_MAC},
                                                          {"\x17\3\3\x41\1"s, SSL_AD_RECORD_OVERFLOW}};
  const TlsPair::Kit kit;
  for (const auto& [wire, alert] : cases) {
    TlsPair pair(kit);
    EXPECT_EQ(opened(pair.tested, wire), "");
    EXPECT_EQ(alert_heard_by(pair), alert);
  }
  for (size_t at = 0; at < 26; ++at) {
    TlsPair pair(kit);
    std::string wire = pair.forge("vote\x17");
    wire.at(at) ^= 1;
    EXPECT_EQ(opened(pair.tested, wire + std::string(300, 0)), "");
    EXPECT_TRUE(pair.tested.error()) << at;
  }
  TlsPair pair(kit);
  const std::string wire = pair.forge("vote\x17");
  EXPECT_EQ(opened(pair.tested, wire + wire), "vote");
  EXPECT_EQ(alert_heard_by(pair), SSL_AD_BAD_RECORD_MAC);
}

TEST(TlsRecords, MessagesMayBeCutOrJoinedAndManyRequestsGetOneUpdate) {
  TlsPair pair{TlsPair::Kit(Side::client)};
  std::string wire = pair.forge("\x17");
  wire += pair.forge("\4\0\0\3ab\x16"s);
  wire += pair.forge("c\4\0\0\1d\x18\x16\0\0"s);
  wire += pair.forge("\0\0\1\1\x16"s);
  pair.update_forging_key();
  for (const char byte : "\x18\0\0\1\1"s) wire += pair.forge(byte + "\x16"s);
  pair.update_forging_key();
  wire += pair.forge("a\0\x17\0"s);
  std::string got;
  for (const char byte : wire) got += opened(pair.tested, {&byte, 1});
  EXPECT_EQ(got, "a\0"s);
  const std::string answer = sealed(pair.tested, "b");
  EXPECT_EQ(answer.size(), 27 + 23);
  EXPECT_EQ(opened(pair.peer, answer), "b");
}

TEST(TlsRecords, AfterThePeersCloseOnlyTheOtherWayGoesOn) {
  const TlsPair::Kit kit;
  TlsPair pair(kit);
  std::string wire = pair.forge("\1\x5a\x15");
  wire += pair.forge("\1\0\x15"s);
  EXPECT_EQ(opened(pair.tested, wire + pair.forge("late\x17")), "");
  EXPECT_EQ(pair.tested.error(), boost::asio::error::eof);
  EXPECT_EQ(opened(pair.peer, sealed(pair.tested, "answer")), "answer");

  TlsPair warned(kit);
  opened(warned.tested, warned.forge("\1\x30\x15"));
  EXPECT_THAT(warned.tested.error().message(), testing::HasSubstr("unknown ca"));
  EXPECT_EQ(sealed(warned.tested, "answer"), "");
}

TEST(TlsRecords, RecordsWithoutDataAreBoundedByTheData) {
  constexpr size_t kRounds = 200;
  for (const char* suite : {"TLS_AES_128_GCM_SHA256", "TLS_CHACHA20_POLY1305_SHA256"}) {
    const TlsPair::Kit kit(Side::server, suite);
    const auto updates_taken = [&](size_t bytes_between) {
      TlsPair pair(kit);
      size_t taken = 0;
      for (; taken < kRounds && !pair.tested.error(); ++taken) {
        SSL_key_update(pair.peer.handle(), SSL_KEY_UPDATE_NOT_REQUESTED);
        opened(pair.tested, sealed(pair.peer, std::string(bytes_between, 'x')));
      }
      return taken;
    };
    EXPECT_EQ(updates_taken(1), 33) << suite;
    EXPECT_EQ(updates_taken(256), kRounds) << suite;
  }
  TlsPair pair{TlsPair::Kit()};
  for (int record = 0; record < 32; ++record) opened(pair.tested, pair.forge("\x17"));
  EXPECT_FALSE(pair.tested.error());
  opened(pair.tested, pair.forge("\x17"));
  EXPECT_EQ(alert_heard_by(pair), SSL_AD_UNEXPECTED_MESSAGE);
}

// The program's own, without its shared libraries'.
std::string_view thread_locals() {
  std::string_view found;
  const auto look = [](dl_phdr_info* program, size_t /*size*/, void* into) {
    for (const auto& part : std::span(program->dlpi_phdr, program->dlpi_phnum)) {
      if (part.p_type == PT_TLS)
        *static_cast<std::string_view*>(into) = {static_cast<char*>(program->dlpi_tls_data), part.p_memsz};
    }
    return 1;
  };
  dl_iterate_phdr(look, &found);
  return found;
}

TEST(TlsRecords, NoKeyOutlastsItsUse) {
  const auto is_kept = [](const std::string& key) { return thread_locals().find(key) != std::string::npos; };
  auto pair = std::make_unique<TlsPair>(TlsPair::Kit());
  opened(pair->tested, pair->forge("x\x17"));
  ASSERT_TRUE(is_kept(pair->key()));
  opened(pair->tested, pair->forge("\x18\0\0\1\0\x16"s));
  EXPECT_FALSE(is_kept(pair->key()));
  pair->update_forging_key();
  ASSERT_EQ(opened(pair->tested, pair->forge("x\x17")), "x");
  const std::string last = pair->key();
  pair.reset();
  EXPECT_FALSE(is_kept(last));

  const TlsPair chacha(TlsPair::Kit(Side::server, "TLS_CHACHA20_POLY1305_SHA256"));
  const std::string_view session(reinterpret_cast<const char*>(&chacha.tested), sizeof chacha.tested);
  EXPECT_EQ(session.find(chacha.secret()), std::string::npos);
}

// RFC 8446 allows 2^24.5 records. OpenSSL would take too long to open so many.
TEST(TlsRecords, AKeyIsUpdatedBeforeItIsWornOut) {
  const TlsPair::Kit kit;
  SSL_CTX_set_keylog_callback(kit.peer->native_handle(), net::TlsSession::note_secret);
  SSL_CTX_set_num_tickets(kit.tested->native_handle(), 0);
  TlsPair pair(kit);
  const std::array<std::string_view, 1> pieces = {"x"};
  std::vector<size_t> updates;
  constexpr size_t kAtOnce = 1000;
  for (size_t record = 0; record <= 1U << 24U;) {
    std::string wires;
    for (size_t left = kAtOnce; left > 0; --left, ++record) {
      const std::string_view wire = pair.tested.seal(pieces).wire;
      if (wire.size() != 23) updates.push_back(record);
      wires += wire;
    }
    ASSERT_EQ(pair.peer.open(wires).size(), kAtOnce);
  }
  EXPECT_THAT(updates, testing::ElementsAre(1U << 24U));
}

}  // namespace
}  // namespace duelcast::test
