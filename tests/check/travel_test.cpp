// A viewer that goes on in another process is checked as if it had stayed.
#include "client/luggage.h"
#include "show.h"

namespace duelcast::test {
namespace {

void travel(auto& from, auto& to) {
  std::string packed;
  client::Luggage{packed}(from);
  wire::Reader reader{std::string_view(packed)};
  client::Luggage{reader}(to);
  EXPECT_EQ(reader.rest(), "");
}

class Travel : public Show {
 protected:
  void SetUp() override {
    check::Witness earlier(recorder_);
    join(earlier);
    for (int i = 0; i < 3; ++i) {
      now_ += 500ms;
      deliver(earlier, mix(cut(next_++)));
    }
    earlier.on_connection_lost(now_, {Code::overloaded});
    travel(earlier, witness_);
  }
};

TEST_F(Travel, ARunGoesOn) {
  play(3);
  const check::Findings found = findings();
  EXPECT_EQ(found.scores[check::Promise::gapless].violations, 0);
  EXPECT_EQ(found.scores[check::Promise::bitrate].violations, 0);
  EXPECT_EQ(found.timings.stalled_us, 0);
}

TEST_F(Travel, HidesNoGap) {
  ++next_;
  play(3);
  EXPECT_EQ(findings().scores[check::Promise::gapless].violations, 1);
}

TEST_F(Travel, HidesNoBurst) {
  play(1, kGrid, 10ms);
  EXPECT_EQ(findings().scores[check::Promise::bitrate].violations, 1);
}

TEST_F(Travel, HidesNoStall) {
  play(1, kGrid, 1s);
  EXPECT_EQ(findings().timings.stalled_us, 500'000);
}

TEST(TravellingViewer, DialsAgainWithItsOpenTapAndVote) {
  const auto edges = [](client::EdgeNumber only) {
    return std::make_shared<const std::vector<client::EdgeNumber>>(1, only);
  };
  const BattleId battle{.nonce = 5};
  FakeTransport here;
  FakeTransport there;
  client::ViewerListener nobody;
  client::Viewer first(here, edges(7), 1, nobody);
  client::Viewer second(there, edges(0), 2, nobody);
  first.join(here.now, battle, kGrid, {here.now});
  first.switch_to(here.now, kBig, {here.now});
  first.vote_unenrolled(here.now, battle, {3, 4}, 1);
  travel(first, second);
  there.accept(second);
  EXPECT_EQ(there.attempts, std::vector<client::EdgeNumber>{7});
  EXPECT_EQ(there.take<protocol::Join>().battle, battle);
  EXPECT_EQ(there.take<protocol::CastVote>().id, (VoteId{3, 4}));
  EXPECT_EQ(there.take<protocol::Switch>().layout, kBig);
}

}  // namespace
}  // namespace duelcast::test
