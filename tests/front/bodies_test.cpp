// A body is taken as it was meant, or refused by name.
#include <fmt/format.h>

#include "common/battles/rules.h"
#include "contracts/protocol/battle_json.h"
#include "contracts/protocol/request_body.h"
#include "front/door.h"

namespace duelcast::test {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

TEST_F(Door, AGiftWithDoubtfulPointsDoesNotCount) {
  const std::string votes = create() + "/votes";
  const auto gift = [](std::string_view points) {
    return fmt::format(R"({{"id": "{}", "host": "bo", "points": {}}})", std::string(32, 'a'), points);
  };
  for (const char* points : {"null", "0", "-1", "1.5", "\"5\"", "true", "[]", "4294967296", "1e30"})
    EXPECT_THAT(refusal("POST", votes, kKey, gift(points)), StartsWith("400 malformed: points must"))
        << points;
  EXPECT_THAT(refusal("POST", votes, kKey, gift(R"(500, "points": 1)")), HasSubstr("the same key twice"));
  EXPECT_EQ(ok("POST", votes, kKey, gift("500")).at("points"), 500);
}

TEST_F(Door, NullStandsOnlyForWhatCanBeNone) {
  const std::string battle = create(R"("reference": null, "next": null)");
  ok("PUT", battle + "/hosts/cy", kKey, R"({"name": "\"a\\\":", "room": null})");
  for (const auto& [more, path] : {std::pair{R"("voting_s": null)", "voting_s"},
                                   {R"("media": null)", "media"},
                                   {R"("media": {"codec": null})", "media.codec"},
                                   {R"("sizes": null)", "sizes"}}) {
    EXPECT_EQ(
        refusal("PUT", battle, kKey, fmt::format(R"({{"hosts": [{{"id": "a"}}, {{"id": "b"}}], {}}})", more)),
        fmt::format("400 malformed: {} must not be null", path));
  }
}

TEST(RepeatedCreate, IsKnownByItsWordsWhenADefaultHasChanged) {
  const auto read = [](const char* text) {
    return command::Create{spec_from_json(parse_json(text)), hash_of_request(parse_json(text))};
  };
  command::Create first = read(R"({"hosts": [{"id": "a", "room": "r"}, {"id": "b"}], "voting_s": 60})");
  EXPECT_EQ(first.request_hash, 17614930856242456316U) << "stored hashes must stay true";
  first.spec.result_ms = 1234;
  first.spec.media.fps = 25;
  Battle battle = stage::new_battle({}, first.spec, 0);
  battle.request_hash = first.request_hash;

  EXPECT_FALSE(
      stage::amend(battle, read(R"({"voting_s":60,"hosts":[{"room":"r","id":"a"},{"id":"b"}]})"), 0));
  for (const char* other : {R"({"hosts": [{"id": "a", "room": "r"}, {"id": "b"}]})",
                            R"({"hosts": [{"id": "a"}, {"id": "b", "room": "r"}], "voting_s": 60})"}) {
    EXPECT_THROW(stage::amend(battle, read(other), 0), Refusal) << other;
  }
}

TEST(RepeatedCreate, InOtherWordsMatchesABattleOfAnEarlierCodecVersion) {
  const auto request = parse_json(R"({"hosts": [{"id": "a"}, {"id": "b"}]})");
  const command::Create create{spec_from_json(request), hash_of_request(request)};
  Battle battle = stage::new_battle({}, create.spec, 0);
  battle.spec.media.codec_version = 3;
  battle.request_hash = 1;
  EXPECT_FALSE(stage::amend(battle, create, 0));
}

TEST_F(Door, AnEmptyListPassesForABodyWithNoKeys) {
  const std::string battle = create();
  EXPECT_EQ(client->call(request_text("POST", battle + "/close", kKey, "[]")).result_int(), 200);
  EXPECT_EQ(client->call(request_text("POST", battle + "/close", kKey, "[1]")).result_int(), 400);
}

}  // namespace
}  // namespace duelcast::test
