#include <fmt/format.h>

#include "front/door.h"

namespace duelcast::test {
namespace {

using Mixing = Door;

// Beside its keyframe, this chain has no room for the score.
TEST_F(Mixing, ASegmentThatCannotBeMadeIsRefusedAndTheMixerGoesOn) {
  const std::string battle = create(R"("media": {"codec": "h264", "rungs_kbit": [100, 100, 100, 100]})");
  for (const char* guest : {"c", "d", "e", "f"}) {
    ok("PUT", battle + "/hosts/" + guest, kKey, "{}");
    ok("POST", battle + "/votes", kKey,
       fmt::format(R"({{"id": "{}", "host": "{}", "points": 987654321}})", std::string(32, guest[0]), guest));
  }
  sim.run_for(3s);
  const auto status = [&](Layout layout) {
    return call("GET", fmt::format("{}/segments/{}/9?mixer=0", battle, to_string(layout))).result_int();
  };
  const Layout largest{kGridFocus, 7};
  EXPECT_EQ(status(largest.chain()), 410);
  EXPECT_EQ(status(largest), 200);
}

TEST_F(Mixing, ARungWithNoRoomForAnswersIsRefused) {
  const std::string battle =
      fmt::format("/v1/battles/{}", ok("POST", "/v1/battle-ids").at("id").as_string().c_str());
  const auto with_rung = [](const std::string& kbit) {
    return R"({"hosts": [{"id": "a"}, {"id": "b"}], "media": {"segment_ms": 1000, "fps": 2, "rungs_kbit": [)" +
           kbit + ", 15, 20, 40]}}";
  };
  for (const char* kbit : {"3", "9.999"})
    EXPECT_THAT(refusal("PUT", battle, kKey, with_rung(kbit)), testing::HasSubstr("at least 10,"));
  ok("PUT", battle, kKey, with_rung("10"));
}

}  // namespace
}  // namespace duelcast::test
