// The call that gives a player all that its first picture needs.
#include <absl/strings/escaping.h>

#include "contracts/model/segment.h"
#include "front/door.h"

namespace duelcast::test {
namespace {

using testing::ElementsAre;
using testing::StartsWith;

class Opening : public Door {
 protected:
  static Bytes bytes_of(const boost::json::value& text) {
    std::string bytes;
    EXPECT_TRUE(absl::Base64Unescape(std::string(text.as_string()), &bytes));
    return Bytes(std::move(bytes));
  }
  static std::vector<std::string> keys_of(const boost::json::value& object) {
    std::vector<std::string> keys;
    for (const auto& entry : object.as_object()) keys.emplace_back(entry.key());
    return keys;
  }

  const std::string battle =
      create(R"("media": {"codec": "h264"}, "sizes": ["portrait1", "portrait2"], "voting_s": 5)");
  const std::string address = battle + "/edges?opening=portrait";
  const std::string viewer = token({.room = "bo"});
};

TEST_F(Opening, HasTheBattleItsInitSegmentsAndTheOwnRoomsSmallestPictureAndEnrolsNobody) {
  sim.run_for(1s);
  const boost::json::value answer = ok("GET", address, viewer);
  EXPECT_EQ(answer.at("battle").at("hosts"), ok("GET", battle, viewer).at("hosts"));
  EXPECT_THAT(keys_of(answer.at("inits")), ElementsAre("sound", "portrait1", "portrait2"));
  EXPECT_EQ(bytes_of(answer.at("inits").at("portrait1")).view(),
            call("GET", battle + "/init/portrait1.mp4").body());
  EXPECT_EQ(to_string(wire::decode<Segment>(bytes_of(answer.at("picture")).slice(1)).layout),
            "seat1.portrait1");
  EXPECT_EQ(ok("GET", battle + "/edges?opening=landscape", viewer).at("inits"), answer.at("inits"));
  sim.run_for(12s);
  EXPECT_EQ(ok("GET", battle).at("voters"), 0);
}

TEST_F(Opening, LeavesOutAPictureThatIsLate) {
  for (const char* mixer : {"mixer0", "mixer1"}) sim.crash(node_id(mixer));
  EXPECT_THAT(keys_of(ok("GET", address, viewer)), ElementsAre("edges", "spares", "battle", "inits"));
}

TEST_F(Opening, SendsAViewerOnFromAnEdgeThatCannotReadTheBattle) {
  const std::string unread = create(R"("media": {"codec": "h264"})");
  sim.isolate(node_id("edge0"), true);
  for (const std::string& shown : {token({id_of(unread)}), viewer}) {
    const Time asked = sim.now();
    EXPECT_THAT(keys_of(ok("GET", unread + "/edges?opening=portrait", shown)),
                ElementsAre("edges", "spares"));
    EXPECT_LT(sim.now() - asked, 1s);
  }
}

TEST_F(Opening, ShowsNothingThatOtherCallsWouldRefuse) {
  EXPECT_THAT(refusal("GET", address, token({.room = "other"})), StartsWith("403"));
  EXPECT_THAT(refusal("GET", battle + "/edges?opening=square", viewer), StartsWith("400"));
  EXPECT_THAT(keys_of(ok("GET", address, token({id_of(battle), "", "ana"}))), ElementsAre("edges", "spares"));
  EXPECT_TRUE(ok("GET", address, viewer).as_object().contains("picture"));
  ok("POST", battle + "/take-down");
  sim.run_for(1s);
  EXPECT_THAT(keys_of(ok("GET", address, viewer)), ElementsAre("edges", "spares", "battle"));
}

}  // namespace
}  // namespace duelcast::test
