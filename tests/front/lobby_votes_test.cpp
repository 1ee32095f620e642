// Votes that are tapped in a lobby, or even earlier.
#include <fmt/format.h>

#include "front/door.h"

namespace duelcast::test {
namespace {

// Nothing in a vote says when it was tapped.
class ALobbyVoteThatWasRefused : public Door {
 protected:
  std::string answer_to_a_held_up_copy() {
    const std::string battle = create(R"("start": "manual")");
    const std::string viewer = token({id_of(battle)});
    const std::string vote = fmt::format(R"({{"id": "{}", "host": "bo"}})", to_string(VoteId{1, 1}));
    const std::string request = request_text("POST", battle + "/votes" + kVisit, viewer, vote);
    Peer slow(loop, door->endpoint());
    slow.send(request.substr(0, 10));
    EXPECT_EQ(call("POST", battle + "/votes", viewer, vote).result_int(), 403);
    ok("POST", battle + "/start");
    sim.run_for(1s);
    return slow.call(request.substr(10)).body();
  }
};

TEST_F(ALobbyVoteThatWasRefused, DoesNotCountByACopyThatItsLinkHeldUp) {
  EXPECT_THAT(answer_to_a_held_up_copy(), testing::HasSubstr("forbidden"));
}

TEST_F(Door, ALobbysFreeVoteThatMustBeRetriedIsNotToldToWaitForTheStart) {
  const std::string battle = create(R"("start": "manual")");
  const std::string vote = fmt::format(R"({{"id": "{}", "host": "bo"}})", to_string(VoteId{1, 1}));
  sim.pause(node_id("tally0"), true);
  loop.tick = [this] { sim.run_for(20ms); };
  EXPECT_THAT(refusal("POST", battle + "/votes", token({id_of(battle)}), vote),
              testing::EndsWith("send it again under the same ID"));
}

TEST_F(Door, AVoteFromBeforeTheCreationGetsNoLastingAnswerSinceAHeldUpCopyCanCount) {
  const std::string battle = "/v1/battles/" + std::string(ok("POST", "/v1/battle-ids").at("id").as_string());
  const std::string viewer = token({id_of(battle)});
  const std::string vote = fmt::format(R"({{"id": "{}", "host": "bo"}})", to_string(VoteId{1, 1}));
  const std::string request = request_text("POST", battle + "/votes" + kVisit, viewer, vote);
  Peer slow(loop, door->endpoint());
  slow.send(request.substr(0, 10));
  EXPECT_EQ(call("POST", battle + "/votes", viewer, vote).result_int(), 503);
  ok("PUT", battle, kKey, R"({"hosts": [{"id": "ana"}, {"id": "bo"}]})");
  sim.run_for(1s);
  EXPECT_THAT(slow.call(request.substr(10)).body(), testing::HasSubstr(R"("counted")"));
  EXPECT_EQ(ok("POST", battle + "/votes", viewer, vote).at("verdict"), "already_counted");
}

}  // namespace
}  // namespace duelcast::test
