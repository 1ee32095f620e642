// What a peer sends after a TLS 1.3 handshake.
#include <gtest/gtest.h>

#include "base/error.h"
#include "base/hash.h"
#include "support/fuzzer.h"
#include "support/tls_pair.h"

namespace duelcast::test {
namespace {

using namespace std::string_literals;

// A script has a byte for each step. Below 0x80 it is the size of a record's inner bytes, which follow and
// get a true seal. 0x80 updates the key, 0x81 sends full data, and the rest are sizes of bytes that go as
// they are.
std::string wire_of(std::string_view script, TlsPair& pair) {
  std::string wire;
  while (!script.empty()) {
    const auto step = static_cast<uint8_t>(script[0]);
    const std::string_view bytes = script.substr(1, step < 0x80 ? step : std::max(step - 0x81, 0));
    script.remove_prefix(1 + bytes.size());
    wire += step < 0x80 ? pair.forge(bytes) : bytes;
    if (step == 0x80) pair.update_forging_key();
    if (step == 0x81) wire += pair.forge(std::string(16'384, 'f') + "\x17");
  }
  return wire;
}

std::string opened_in_parts(net::TlsSession& session, std::string_view wire, uint64_t seed) {
  std::string plain;
  for (size_t at = 0, size = 0; at < wire.size(); at += size) {
    size = 1 + mix64(seed, at) % (1U << (mix64(at, seed) % 16));
    plain += opened(session, std::string(wire.substr(at, size)));
  }
  return plain;
}

const std::vector<std::string> kScripts = {"\5data\x17\1\x17\x81\6pad\x17\0\0"s,
                                           "\6\x18\0\0\1\1\x16\x80\4new\x17"s,
                                           "\3\x18\0\x16\4\0\1\0\x16\x80\4new\x17\3\1\x5a\x15\2z\x17"s};

// OpenSSL overlooks some breaches of the RFC, so it may give more. What the two give never differs.
TEST(TlsFuzz, AServerGivesOnlyWhatOpenSslGives) {
  const TlsPair::Kit own;
  const TlsPair::Kit openssl;
  SSL_CTX_set_keylog_callback(openssl.tested->native_handle(), nullptr);
  fuzz(kScripts, 1500, [&](const std::string& script) {
    TlsPair pair(own);
    TlsPair oracle(openssl);
    const std::string got = opened_in_parts(pair.tested, wire_of(script, pair), hash64(script));
    const std::string expected = opened(oracle.tested, wire_of(script, oracle));
    if (pair.tested.error()) {
      EXPECT_TRUE(expected.starts_with(got));
      throw Refusal(Code::malformed, pair.tested.error().message());
    }
    EXPECT_TRUE(got == expected);
    EXPECT_EQ(opened(pair.peer, sealed(pair.tested, "answer")), "answer");
  });
}

TEST(TlsFuzz, AClientGivesTheSameHoweverItsInputIsCut) {
  const TlsPair::Kit kit(TlsPair::Side::client);
  std::vector<std::string> scripts = kScripts;
  scripts.push_back("\7\4\0\0\3ab\x16\7c\4\0\0\1d\x16\2z\x17"s);
  fuzz(scripts, 1000, [&](const std::string& script) {
    TlsPair cut(kit);
    TlsPair whole(kit);
    EXPECT_TRUE(opened_in_parts(cut.tested, wire_of(script, cut), hash64(script)) ==
                opened(whole.tested, wire_of(script, whole)));
    EXPECT_EQ(cut.tested.error(), whole.tested.error());
    if (cut.tested.error()) throw Refusal(Code::malformed, cut.tested.error().message());
  });
}

}  // namespace
}  // namespace duelcast::test
