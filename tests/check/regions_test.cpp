// What distance earns a viewer, and what a region's trouble excuses for whom.
#include "show.h"

namespace duelcast::test {
namespace {

using Kind = check::Fault::Kind;

// The battle is in region 0, and the regions are 200 ms apart.
class Regions : public Show {
 protected:
  void SetUp() override { recorder_.record().regions = {{{kBattle.shard.cell, 0}}, 200}; }

  void live_in(uint8_t region) {
    witness_.set_region(region);
    join(witness_);
    play(4);
  }

  void isolate(uint8_t region, Duration span) {
    recorder_.begin_outage(Kind::parted, now_, {}, region);
    recorder_.end_outage(Kind::parted, now_ + span, {}, region);
  }

  // Of a picture that comes this long after it was due.
  Duration excess_after(Duration wait) {
    now_ += wait;
    play(1);
    return findings().way_back.excess;
  }

  Duration excess_of_a_close(Duration late) {
    recorder_.schedule_close(kBattle, now_ + 1s, check::Close::clock);
    recorder_.read_final(kBattle, {0, 0}, recorder_.wall(now_ + 1s + late));
    return findings().close_delay.excess;
  }
};

TEST_F(Regions, TheWayBackGainsTwoRoundTripsAbroad) {
  live_in(1);
  EXPECT_NEAR(to_seconds(excess_after(3s)), 0.6, 0.03);
}

TEST_F(Regions, TheWayBackGainsNothingAtHome) {
  live_in(0);
  EXPECT_NEAR(to_seconds(excess_after(3s)), 1, 0.03);
}

struct Parting {
  uint8_t viewer;
  uint8_t isolated;
  bool parted;
};

class Isolation : public Regions, public testing::WithParamInterface<Parting> {
 protected:
  void SetUp() override {
    Regions::SetUp();
    live_in(GetParam().viewer);
    isolate(GetParam().isolated, 9s);
  }
};

TEST_P(Isolation, IsAnOutageOnlyForThoseWhomItPartsFromTheirBattle) {
  EXPECT_EQ(excess_after(10s) == 0us, GetParam().parted);
  EXPECT_EQ(findings().timings.stalled_us == 0, GetParam().parted);
}

TEST_P(Isolation, ExplainsOnlyTheirBridges) {
  bridge_over(2s);
  EXPECT_EQ(broken(), GetParam().parted ? "" : "gapless");
}

TEST_P(Isolation, IsASpellOnlyForABattleWithVotersOnTheOtherSide) {
  EXPECT_EQ(excess_of_a_close(10s) == 0us, GetParam().parted);
}

INSTANTIATE_TEST_SUITE_P(Sides, Isolation,
                         testing::Values(Parting{0, 0, false}, Parting{0, 1, false}, Parting{1, 0, true},
                                         Parting{1, 1, true}, Parting{1, 2, false}),
                         [](const auto& test) {
                           return "viewer" + std::to_string(test.param.viewer) + "_isolated" +
                                  std::to_string(test.param.isolated);
                         });

TEST_F(Regions, APartedViewerCountsAgainOnceItIsDueBack) {
  live_in(1);
  isolate(1, 3s);
  now_ += 3s + 2s + 400ms + 1s;
  vote(0);
  now_ += 10ms;
  vote(0);
  EXPECT_EQ(findings().abroad.at(1).vote_ack.count(), 1);
  EXPECT_EQ(findings().at_home.vote_ack.count(), 0);
}

TEST_F(Regions, AFailureInOneRegionExplainsNothingInAThird) {
  live_in(2);
  recorder_.begin_outage(Kind::minority, now_, {}, 1);
  bridge_over(1s);
  EXPECT_EQ(broken(), "gapless");
  recorder_.record().faults.back().region = 0;
  EXPECT_EQ(broken(), "");
}

TEST_F(Regions, ACloseGainsTwoRoundTripsOnlyWithSomebodyAbroad) {
  live_in(0);
  recorder_.place_host(kBattle, 0);
  EXPECT_EQ(excess_of_a_close(1500ms), 500ms);
  recorder_.place_host(kBattle, 1);
  EXPECT_EQ(findings().close_delay.excess, 100ms);
}

}  // namespace
}  // namespace duelcast::test
