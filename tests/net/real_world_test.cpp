#include <gmock/gmock.h>

#include <latch>
#include <numeric>

#include "net/live_node.h"

namespace duelcast::test {
namespace {

class RealWorldTest : public testing::Test {
 protected:
  RealWorld world{make_fleet({.relays = 2}), kAna, pair_config()};
};

TEST_F(RealWorldTest, JobsRunInOrderOffTheLoopAndFinishOnIt) {
  const auto loop = std::this_thread::get_id();
  std::vector<int> ran;
  std::vector<int> finished;
  for (int i = 0; i < 100; ++i) {
    const auto job = [&, i] {
      EXPECT_NE(std::this_thread::get_id(), loop);
      ran.push_back(i);
    };
    world.work(Workers::log, job, [&, i] {
      EXPECT_EQ(std::this_thread::get_id(), loop);
      finished.push_back(i);
      if (i == 99) world.stop();
    });
  }
  world.run();
  std::vector<int> expected(100);
  std::iota(expected.begin(), expected.end(), 0);
  EXPECT_EQ(ran, expected);
  EXPECT_EQ(finished, expected);
}

TEST_F(RealWorldTest, TheMixingPoolFollowsItsSetting) {
  std::latch all_at_once(3);
  int open = 4;
  const auto done = [&] {
    if (--open == 0) world.stop();
  };
  world.work(
      Workers::mixing, [] {}, done);
  world.node().change_fleet(make_fleet({.relays = 2, .settings = {.mixer_threads = 3}}));
  for (int i = 0; i < 3; ++i)
    world.work(
        Workers::mixing, [&] { all_at_once.arrive_and_wait(); }, done);
  world.run();
  EXPECT_EQ(open, 0);
}

TEST_F(RealWorldTest, ABriefMixRunsOnTheLoopAfterTheCallHasReturned) {
  const auto loop = std::this_thread::get_id();
  std::optional<std::thread::id> ran_on;
  world.mix_briefly([&] { ran_on = std::this_thread::get_id(); }, [&] { world.stop(); });
  EXPECT_FALSE(ran_on);
  world.run();
  EXPECT_EQ(ran_on, loop);
}

TEST_F(RealWorldTest, ATimerNeverFiresEarly) {
  const Time due = world.now() + 20ms;
  Timer timer(world.node(), [&] { world.stop(); });
  timer.set(due);
  world.run();
  EXPECT_GE(world.now(), due);
}

TEST_F(RealWorldTest, EndlessInputDoesNotStarveTimers) {
  size_t handled = 0;
  const std::function<void()> flood = [&] {
    ++handled;
    net::asio::post(world.io(), flood);
  };
  flood();
  Timer timer(world.node(), [&] {
    if (handled > 1) return world.stop();
    timer.set_in(5ms);
  });
  timer.set_in(5ms);
  world.run();
  EXPECT_GT(handled, 1);
}

TEST_F(RealWorldTest, AMessageToItselfComesAfterTheSendHasReturned) {
  std::string heard;
  world.node().on<Note>([&](NodeId from, const Note& note) {
    EXPECT_EQ(from, kAna);
    heard = note.text;
    world.stop();
  });
  world.node().send(kAna, Note{"me"});
  EXPECT_EQ(heard, "");
  world.run();
  EXPECT_EQ(heard, "me");
}

TEST_F(RealWorldTest, RandomNumbersDoNotRepeat) {
  std::set<uint64_t> drawn;
  for (int i = 0; i < 1000; ++i) drawn.insert(world.random());
  EXPECT_EQ(drawn.size(), 1000);
}

}  // namespace
}  // namespace duelcast::test
