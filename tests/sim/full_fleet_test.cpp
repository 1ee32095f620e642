// A fleet that is offered more than it can carry has to go on carrying what it can.
#include "sim/full_fleet.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "support/known_bug.h"

namespace duelcast::test {
namespace {

class AFullFleet : public testing::Test {
 protected:
  AFullFleet() {
    spdlog::set_level(spdlog::level::critical);
    plan.machines = wanted("DUELCAST_MACHINES", plan.machines);
    plan.viewers_each = wanted("DUELCAST_OFFERED", plan.viewers_each);
    plan.resort =
        static_cast<FullFleetPlan::Resort>(wanted("DUELCAST_RESORT", static_cast<size_t>(plan.resort)));
  }
  void SetUp() override {
    if (plays_to_show(1, 0) == 0) GTEST_SKIP() << "it would take many minutes with sanitizers";
  }
  static size_t wanted(const char* variable, size_t usual) {
    const char* value = std::getenv(variable);
    return value != nullptr ? std::stoul(value) : usual;
  }

  // For each machine, over the last half minute.
  double live_in_the_end() const {
    FullFleet fleet(plan);
    double live = 0;
    for (Duration from = -plan.seating; from < 60s; from += 10s)
      live += fleet.play(10s).live * (from >= 30s ? 1.0 / 3 : 0);
    EXPECT_LE(fleet.oldest_picture() / 1ms, deadline::kFreshBar / 1ms);
    return live;
  }

  // If it is offered no more, each machine keeps so many live beside the same thieves.
  static constexpr double kCarried = 450;
  FullFleetPlan plan;
};

TEST_F(AFullFleet, KeepsCarryingWhatItCan) {
  const double live = live_in_the_end();
  EXPECT_KNOWN_BUG(EXPECT_GE(live, 0.9 * kCarried) << "it has sunk", "it has sunk");
}

TEST_F(AFullFleet, CarriesAllWhoFit) {
  plan.viewers_each = static_cast<size_t>(0.9 * kCarried);
  EXPECT_GE(live_in_the_end(), 0.95 * static_cast<double>(plan.viewers_each));
}

}  // namespace
}  // namespace duelcast::test
