// The order in which a mixer of one thread does its work.
#include "mixer/mix_queue.h"

#include "support/sim.h"
#include "video.h"

namespace duelcast::delivery {
namespace {

using testing::ElementsAre;

// It notes its work under its name.
struct NotedScene : Scene {
  NotedScene(std::string own_name, bool is_cold, std::vector<std::string>& notes)
      : name(std::move(own_name)), cold(is_cold), done(notes) {}

  std::vector<Chore> chores() override {
    return {{[this] { done.push_back("decode " + name); }, 10ms, cold}};
  }
  std::vector<Track> mix(Layout /*layout*/, size_t /*budget*/) override {
    done.push_back("mix " + name);
    return {};
  }

  std::string name;
  bool cold;
  std::vector<std::string>& done;
};

class MixOrder : public testing::Test {
 protected:
  MixOrder() {
    sim.work_time = [](NodeId /*id*/, Workers workers) { return workers == Workers::spare ? 1000ms : 10ms; };
  }

  MixInput cut(const std::string& name, bool cold) {
    return {.cut = std::make_shared<Cut>(cut_of(h264::kVideo, {})),
            .scene = std::make_shared<NotedScene>(name, cold, done),
            .preparation = std::make_shared<Preparation>()};
  }
  void push(uint64_t battle, const MixInput& input, MixQueue::Urgency urgency = MixQueue::Urgency::live) {
    queue.push(urgency,
               {{.nonce = battle}, input, {}, 10ms, [] { return true; }, [](const Result<Bytes>&) {}});
  }

  test::Sim sim{test::make_fleet({.mixers = 1})};
  MixQueue& queue = sim.start<MixQueue>(sim.fleet().with_role(Role::mixer)[0]);
  std::vector<std::string> done;
};

TEST_F(MixOrder, ABattleThatCatchesUpHoldsUpNoOtherAndIsNoSignOfSlowness) {
  const MixInput first = cut("a1", true);
  push(1, first);
  push(1, first);
  push(1, cut("a2", false));
  push(2, cut("b", false));
  sim.run_for(2s);
  EXPECT_THAT(done, ElementsAre("decode b", "mix b", "decode a1", "mix a1", "mix a1", "decode a2", "mix a2"));
  EXPECT_NEAR(queue.slowdown(), 1, 0.01);
}

TEST_F(MixOrder, AnOldCutThatCatchesUpHoldsUpNoLiveOne) {
  push(1, cut("old", true), MixQueue::Urgency::backlog);
  sim.run_for(20ms);
  push(1, cut("live", false));
  sim.run_for(2s);
  EXPECT_THAT(done, ElementsAre("decode live", "mix live", "decode old", "mix old"));
}

TEST_F(MixOrder, OnlyAColdBattleIsDecodedBeforeASegmentIsWanted) {
  const MixInput cold = cut("cold", true);
  queue.catch_up({.nonce = 1}, cold);
  queue.catch_up({.nonce = 2}, cut("warm", false));
  sim.run_for(2s);
  EXPECT_THAT(done, ElementsAre("decode cold"));
  push(1, cold);
  sim.run_for(1s);
  EXPECT_THAT(done, ElementsAre("decode cold", "mix cold"));
}

}  // namespace
}  // namespace duelcast::delivery
