#include "contracts/protocol/battle_json.h"

#include <gmock/gmock.h>

#include <boost/json/serialize.hpp>

#include "base/wire.h"
#include "front/refusal.h"

namespace duelcast::test {
namespace {

using testing::HasSubstr;

BattleSpec unusual_spec() {
  return {.hosts = {{"ana", "<b>\"Aña\"</b>", "r1"}, {"bo", "", ""}},
          .media = {CodecKind::h264, 1, 250, 24, {10'500, 20'000, 40'000, 80'001}, 1234},
          .voting_ms = 2500,
          .result_ms = 1,
          .focuses = 1ULL << kLeaderFocus | 1U,
          .sizes = 0x81,
          .reference = "ref"};
}

boost::json::value through_text(const boost::json::value& json) { return parse_json(serialize(json)); }

TEST(BattleJson, OnlyHostsAreRequiredAndAByteOrderMarkIsSkipped) {
  const BattleSpec spec =
      spec_from_json(parse_json("\xef\xbb\xbf{\"hosts\":\r\n[{\"id\":\"a\"},{\"id\":\"b\"}]}\r\n"));
  EXPECT_EQ(spec, (BattleSpec{.hosts = {{"a", "a", ""}, {"b", "b", ""}}}));
}

TEST(BattleJson, MediaThatIsTooSparseForShortSegmentsGetsLongOnes) {
  const auto segment_ms = [](const std::string& media) {
    return spec_from_json(parse_json(R"({"hosts":[{"id":"a"},{"id":"b"}],"media":)" + media + "}"))
        .media.segment_ms;
  };
  EXPECT_EQ(segment_ms(R"({"fps":4,"rungs_kbit":[10,20,30,40]})"), 250);
  EXPECT_EQ(segment_ms(R"({"fps":3})"), 500);
  EXPECT_EQ(segment_ms(R"({"fps":4,"rungs_kbit":[9,20,30,40]})"), 500);
  EXPECT_EQ(segment_ms(R"({"fps":3,"segment_ms":400})"), 400);
}

TEST(BattleJson, AnOvertimeThatWouldRoundToNoneIsRefused) {
  EXPECT_THAT([] { spec_from_json(parse_json(R"({"hosts":[{"id":"a"},{"id":"b"}],"overtime_s":0.0001})")); },
              testing::ThrowsMessage<Refusal>(HasSubstr("overtime_s must be 0 or at least 0.001")));
}

TEST(BattleJson, ASpecSurvivesTheRoundTrip) {
  EXPECT_EQ(spec_from_json(through_text(spec_to_json(unusual_spec()))), unusual_spec());
}

TEST(BattleJson, ABattleSurvivesTheRoundTripWithPointsBeyondADouble) {
  Battle battle{
      .id = {{1, 2, 3}, 4},
      .version = 9,
      .spec = unusual_spec(),
      .hosts = {{{"ana", "Ana", "r1"}, 1, true, false}, {{"bo", "Bo", "r2"}, std::nullopt, false, true}},
      .seats_used = 3,
      .phase = Phase::ended,
      .taken_down = true,
      .newest = 77,
      .outcome = Outcome::exact,
      .points = {{(1ULL << 60U) + 1, 2}, {3, 4}},
      .created_ms = 5,
      .closed_ms = 6,
      .next = BattleId{{4, 3, 2}, 1},
      .fixed_winners = only_host(1)};
  battle.spec.hosts.clear();
  EXPECT_EQ(wire::encode(battle_from_json(through_text(battle_to_json(battle)))), wire::encode(battle));
}

TEST(BattleJson, PointsAreLeftOutWhenLostOrPossiblyStale) {
  Battle battle{.hosts = {{}}, .points = {{1, 2}}};
  const auto shows_points = [&](Outcome outcome, bool running) {
    battle.outcome = outcome;
    return battle_to_json(battle, running)["hosts"].at(0).as_object().contains("points");
  };
  EXPECT_TRUE(shows_points(Outcome::pending, true));
  EXPECT_FALSE(shows_points(Outcome::pending, false));
  EXPECT_TRUE(shows_points(Outcome::exact, false));
  EXPECT_FALSE(shows_points(Outcome::lost, true));
}

TEST(BattleJson, ErrorsNameTheKeyAndTheCause) {
  const auto with = [](const std::string& more) {
    return R"({"hosts":[{"id":"a"},{"id":"b"}],)" + more + "}";
  };
  const std::vector<std::pair<std::string, std::string>> cases = {
      {R"({"hosts": [,]})", "not JSON: syntax error at byte 11"},
      {"{} {}", "not JSON"},
      {std::string(1000, '['), "not JSON: too deep"},
      {"\"\xff\"", "not JSON"},
      {"[]", "the body must be a JSON object"},
      {"{}", "hosts is required"},
      {R"({"hosts":[{"id":"a"}]})", "hosts must be a list of 2 to 6"},
      {R"({"hosts":[{"id":"a"},{"id":7}]})", "hosts[1].id must be a string"},
      {R"({"hosts":[{"id":"a","nick":"x"},{"id":"b"}]})", "hosts[0].nick is not a known key"},
      {with(R"("voting":5)"), "voting is not a known key: use hosts, voting_s"},
      {with(R"("voting_s":-1)"), "voting_s must be a number from 0"},
      {with(R"("voting_s":"5")"), "voting_s must be a number"},
      {with(R"("media":{"codec":"vp9"})"), "media.codec must be one of synthetic, h264"},
      {with(R"("media":{"segment_ms":66036})"), "media.segment_ms must be a whole number from 250 to 1000"},
      {with(R"("media":{"fps":29.97})"), "media.fps must be a whole number"},
      {with(R"("media":{"rungs_kbit":[1,2]})"), "media.rungs_kbit must be a list of 4"},
      {with(R"("focuses":["grid","seat6"])"), "focuses[1]: \"seat6\" is not a focus"},
      {with(R"("sizes":[])"), "sizes must be a list of 1 to 8"},
  };
  for (const auto& [body, cause] : cases) {
    EXPECT_THAT(refusal_of([&body = body] { spec_from_json(parse_json(body)); }),
                AllOf(HasSubstr("malformed"), HasSubstr(cause)));
  }
}

}  // namespace
}  // namespace duelcast::test
