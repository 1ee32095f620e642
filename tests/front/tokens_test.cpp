#include "contracts/protocol/tokens.h"

#include <absl/strings/escaping.h>
#include <gmock/gmock.h>
#include <openssl/hmac.h>

#include "front/refusal.h"

namespace duelcast::test {
namespace {

using testing::HasSubstr;
using testing::Not;

constexpr WallMs kNow = 1'000'000;
const TokenKey kOld{"old", "an old secret"};
const TokenKey kNew{"new", "a new secret"};
const Keys kKeys{{"platform key"}, {kNew, kOld}};
const BattleId kBattle{{1, 2, 3}, 4};

// As a platform's own library would make it.
std::string foreign_token(const std::string& claims,
                          const std::string& header = R"({"alg":"HS256","kid":"new"})",
                          const EVP_MD* hash = EVP_sha256()) {
  const std::string text = absl::WebSafeBase64Escape(header) + "." + absl::WebSafeBase64Escape(claims);
  std::string digest(EVP_MD_get_size(hash), 0);
  HMAC(hash, kNew.secret.data(), static_cast<int>(kNew.secret.size()),
       reinterpret_cast<const uint8_t*>(text.data()), text.size(), reinterpret_cast<uint8_t*>(digest.data()),
       nullptr);
  return text + "." + absl::WebSafeBase64Escape(digest);
}

TEST(Tokens, CarryTheirClaims) {
  const Claims claims =
      check_token(kKeys, sign_token(kNew, {TokenRole::host, {kBattle, "sala", "aña"}, 2000}), kNow);
  EXPECT_EQ(claims.role, TokenRole::host);
  EXPECT_EQ(claims.grant.battle, kBattle);
  EXPECT_EQ(claims.grant.room, "sala");
  EXPECT_EQ(claims.grant.host, "aña");
  EXPECT_EQ(claims.expires_s, 2000);
}

TEST(Tokens, OfOtherLibrariesAreAccepted) {
  for (const char* claims :
       {R"({"role":"viewer","room":"r","exp":2000,"iat":1,"nbf":1001,"sub":7})",
        R"({"role":"viewer","room":"r","exp":2000,"aud":"duelcast"})",
        R"({"role":"viewer","room":"r","exp":253402300799,"aud":["chat","duelcast"]})",
        R"({"role":"viewer","room":"r","exp":2000,"name":"Ana \ud83d","x":"\uDE00\ud83d\n"})",
        R"({"role":"viewer","room":"r","exp":2000,"x":["\u0000",18446744073709551616]})",
        "{\"role\":\"viewer\",\"room\":\"r\",\"exp\":2000,\"name\":\"Ana \xf0\x9f\"}",
        R"({"role":"viewer","room":"r","exp":2000.25,"battle":null})"}) {
    const Grant grant = check_token(kKeys, foreign_token(claims), kNow).grant;
    EXPECT_EQ(grant.room, "r");
    EXPECT_FALSE(grant.battle);
  }
}

TEST(Tokens, ASubjectIsOneVoterUnlessAJtiTellsViewersApart) {
  const auto subject = [](const std::string& more) {
    return check_token(kKeys, foreign_token(R"({"role":"viewer","room":"r",)" + more + "}"), kNow)
        .grant.subject;
  };
  EXPECT_NE(subject(R"("exp":2000,"sub":"ana")"), 0);
  EXPECT_EQ(subject(R"("exp":2000,"sub":"ana")"), subject(R"("exp":3000,"sub":"ana")"));
  EXPECT_NE(subject(R"("exp":2000,"sub":"ana")"), subject(R"("exp":2000,"sub":"bo")"));
  EXPECT_EQ(subject(R"("exp":2000,"sub":"guest","jti":"1")"), 0);
}

TEST(Tokens, KeepAWholeEmojiAndTextThatLooksLikeHalfOfOne) {
  const std::string token = foreign_token(R"({"role":"viewer","room":"\ud83d\ude00\\ud83d","exp":2000})");
  EXPECT_EQ(check_token(kKeys, token, kNow).grant.room, "😀\\ud83d");
}

TEST(Tokens, AreOneViewerHoweverTheyAreSpelt) {
  const std::string token = sign_token(kNew, {TokenRole::viewer, {kBattle}, 2000});
  const uint64_t viewer = check_token(kKeys, token, kNow).grant.token;
  EXPECT_NE(check_token(kKeys, sign_token(kNew, {TokenRole::viewer, {kBattle}, 2001}), kNow).grant.token,
            viewer);
  for (size_t place = 0; place <= token.size(); ++place) {
    for (const char added : std::string_view("=. \nA-_")) {
      for (const size_t replaced : {0, 1}) {
        try {
          const std::string other = std::string(token).replace(place, replaced, 1, added);
          EXPECT_EQ(check_token(kKeys, other, kNow).grant.token, viewer) << other;
        } catch (const Refusal& refusal) {
          EXPECT_EQ(refusal.error().code, Code::unauthorized);
        }
      }
    }
  }
}

TEST(Tokens, WorkUntilTheirKeyIsRemoved) {
  const std::string token = sign_token(kOld, {TokenRole::viewer, {kBattle}, 2000});
  EXPECT_EQ(check_token(kKeys, token, kNow).grant.battle, kBattle);
  EXPECT_THAT(refusal_of([&] { check_token({{}, {kNew}}, token, kNow); }), HasSubstr("no known key"));
}

TEST(Tokens, AreRefusedWithTheCauseAndNeverRepeated) {
  const std::string good = R"({"role":"viewer","room":"r","exp":2000})";
  const std::string unsigned_part = foreign_token(good).substr(0, foreign_token(good).rfind('.') + 1);
  const std::string without_algorithm = foreign_token(good, R"({"alg":"none","kid":"new"})");
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"platform kez", "neither a platform key nor a JWT"},
      {"\xff.\xfe.\xfd", "neither a platform key nor a JWT"},
      {foreign_token(good) + std::string(1, '\0') + "x", "neither a platform key nor a JWT"},
      {unsigned_part, "signature is wrong"},
      {foreign_token(good) + "A", "signature is wrong"},
      {foreign_token(good, R"({"alg":"HS256","kid":"old"})"), "signature is wrong"},
      {without_algorithm.substr(0, without_algorithm.rfind('.') + 1), "HS256"},
      {foreign_token(good, R"({"alg":"HS512","kid":"new"})", EVP_sha512()), "HS256"},
      {foreign_token(good, R"({"alg":"HS256"})"), "kid"},
      {foreign_token(R"({"role":"viewer","room":"r"})"), "exp is required"},
      {foreign_token(R"({"role":"viewer","room":"r","exp":"2000"})"), "exp must be a number"},
      {foreign_token(R"({"role":"viewer","room":"r","exp":1000})"), "expired"},
      {foreign_token(R"({"role":"viewer","room":"r","exp":2000,"nbf":1500})"), "nbf"},
      {foreign_token(R"({"role":"viewer","room":"r","exp":1800000000000})"), "exp must be in seconds"},
      {foreign_token(R"({"role":"viewer","room":"r","exp":2000,"aud":"chat"})"), "aud"},
      {foreign_token(R"({"role":"viewer","room":"r","exp":2000,"aud":["chat"]})"), "aud"},
      {foreign_token(good, R"({"alg":"HS256","kid":"new","crit":["b64"]})"), "crit"},
      {foreign_token("[]"), "not a JSON object"},
      {foreign_token(R"({"role":"platform","room":"r","exp":2000})"), "viewer or host"},
      {foreign_token(R"({"role":"host","room":"r","exp":2000})"), "sub"},
      {foreign_token(R"({"role":"viewer","exp":2000})"), "a battle or a room"},
      {foreign_token(R"({"role":"viewer","room":"r","battle":5,"exp":2000})"), "battle"},
      {foreign_token(R"({"role":"viewer","room":"r","battle":"","exp":2000})"), "battle"},
  };
  for (const auto& [token, cause] : cases) {
    const std::string refusal = refusal_of([&token = token] { check_token(kKeys, token, kNow); });
    EXPECT_THAT(refusal, AllOf(HasSubstr("unauthorized"), HasSubstr(cause), Not(HasSubstr(token)))) << token;
  }
}

TEST(Tokens, OnlyTheWholePlatformKeyPasses) {
  EXPECT_TRUE(is_platform_key(kKeys, "platform key"));
  EXPECT_FALSE(is_platform_key(kKeys, "platform ke"));
  EXPECT_FALSE(is_platform_key({{""}, {}}, ""));
}

TEST(Tokens, ABattlesSignatureOpensOnlyThatBattleWhileItsKeyLasts) {
  const std::string signature = sign_battle({{}, {kOld}}, kBattle);
  EXPECT_TRUE(is_battle_signature(kKeys, kBattle, signature));
  EXPECT_FALSE(is_battle_signature(kKeys, {{1, 2, 3}, 5}, signature));
  EXPECT_FALSE(is_battle_signature({{}, {kNew}}, kBattle, signature));
}

}  // namespace
}  // namespace duelcast::test
