// Who may list and pick a host's devices. tests/stage has the rules.
#include "front/door.h"

namespace duelcast::test {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

TEST_F(Door, OnlyAHostAndThePlatformListHerDevices) {
  const std::string devices = create() + "/hosts/ana/devices";
  for (const std::string& bearer : {std::string(kKey), token({.room = "ana", .host = "ana"})})
    EXPECT_EQ(ok("GET", devices, bearer), boost::json::parse(R"({"devices": []})"));
  for (const Grant& other :
       {Grant{.room = "ana"}, Grant{.room = "bo", .host = "bo"}, Grant{.room = "bo", .host = "ana"},
        Grant{.battle = id_of(create()), .host = "ana"}})
    EXPECT_THAT(refusal("GET", devices, token(other)), StartsWith("403"));
  EXPECT_THAT(refusal("GET", create() + "/hosts/cy/devices"), StartsWith("404 unknown_host"));
}

TEST_F(Door, APickOfADeviceNeedsTheTagOfHerDevices) {
  const std::string battle = create();
  const std::string live = battle + "/hosts/ana/live-device";
  const auto tag_of = [&](const char* host) {
    return std::string(call_if("", "GET", battle + "/hosts/" + host + "/devices")["ETag"]);
  };
  const std::string gone = R"({"id": "0123456789abcdef"})";
  EXPECT_EQ(call_if("", "DELETE", live).result_int(), 428);
  EXPECT_EQ(call_if(tag_of("bo"), "DELETE", live).result_int(), 412);
  const std::string tag = tag_of("ana");
  EXPECT_THAT(call_if(tag, "PUT", live, R"({"id": "app-1"})").body(),
              HasSubstr("an app goes live by itself"));
  EXPECT_THAT(call_if(tag, "PUT", live, gone).body(), HasSubstr("that device is not connected"));
  for (int repeat = 0; repeat < 2; ++repeat) EXPECT_EQ(call_if(tag, "DELETE", live).result_int(), 200);
  EXPECT_EQ(call_if(tag, "PUT", live, gone).result_int(), 412);
}

TEST_F(Door, ARemovedHostLearnsOnlyWhichBattleFollows) {
  const std::string next = to_string(id_of(create()));
  const std::string battle = create(R"("next": ")" + next + '"');
  const auto answer = [&](const char* room) {
    return call("GET", battle + "/hosts/ana/devices", token({.room = room, .host = "ana"})).body();
  };
  ok("POST", battle + "/hosts/ana/remove");
  EXPECT_THAT(answer("ana"), testing::AllOf(HasSubstr(R"("removed":true)"), HasSubstr(R"("next":null)")));
  ok("POST", battle + "/take-down");
  EXPECT_THAT(answer("ana"), HasSubstr(next));
  EXPECT_THAT(answer("bo"), testing::Not(HasSubstr(next)));
}

}  // namespace
}  // namespace duelcast::test
