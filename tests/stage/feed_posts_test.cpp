// What `feeds_url` hears.
#include "stage/rig.h"

namespace duelcast::test {
namespace {

using testing::ElementsAre;

class FeedPosts : public StageTest {
 protected:
  FeedPosts() {
    for (const NodeId id : sim.fleet().with_role(Role::stage)) {
      sim.crash(id);
      sim.start<Stage>(id, disks[id], stores[id], notifier).announce(true, true);
    }
    sim.run_for(3s);
  }

  void take(const Battle& battle, const std::function<void(bool)>& done) {
    std::vector<std::string>& names = feeding[battle.id] = {};
    for (const Host& host : battle.hosts) {
      if (host.seat && (battle.on_air.feeding >> *host.seat & 1U) != 0) names.push_back(host.spec.id);
    }
    ++posts;
    sim.after(5ms, leader(battle.id), [done, taken = !refused.contains(battle.id)] { done(taken); });
  }

  void start_refused(const LogId& shard, uint64_t battles) {
    for (uint64_t nonce = 1; nonce <= battles; ++nonce) {
      refused.insert(must({shard, nonce}, command::Create{small_spec()}).id);
      stream(connect({shard, nonce}, "host0"));
    }
  }
  void expect_prompt_post(const BattleId& id) {
    stream(connect(id, "host1"));
    sim.run_for(1s);
    EXPECT_THAT(feeding[id], ElementsAre("host1"));
  }

  Notifier notifier = [this](const Battle& battle, const std::function<void(bool)>& done) {
    take(battle, done);
  };
  // As last posted.
  std::map<BattleId, std::vector<std::string>> feeding;
  std::set<BattleId> refused;
  size_t posts = 0;
};

TEST_F(FeedPosts, ASwapBetweenTwoCutsIsPosted) {
  const BattleId id = create();
  stream(connect(id, "host0"));
  sim.run_for(2s);
  EXPECT_THAT(feeding[id], ElementsAre("host0"));
  const size_t before = cuts(id).size();
  wait_for([&] { return cuts(id).size() > before; });
  must(id, command::UnseatHost{"host0"});
  EXPECT_EQ(must(id, command::SeatHost{{"guest"}}).on_air.feeding, 0);
  stream(connect(id, "guest"));
  sim.run_for(2s);
  EXPECT_THAT(feeding[id], ElementsAre("guest"));
}

TEST_F(FeedPosts, BattlesWhosePostsAreRefusedDelayNoOther) {
  const BattleId id = create();
  start_refused(id.shard, 8);
  sim.run_for(30s);
  EXPECT_LE(posts, 8 * 15);
  expect_prompt_post(id);
}

TEST_F(FeedPosts, AShardRepeatsAtMostTwentyRefusedPostsASecond) {
  const BattleId id = create();
  start_refused(id.shard, 200);
  wait_for([&] { return feeding.size() == refused.size(); });
  feeding.clear();
  for (int second = 0; second < 15; ++second) {
    posts = 0;
    sim.run_for(1s);
    EXPECT_LE(posts, 20U) << "in second " << second;
  }
  EXPECT_EQ(feeding.size(), refused.size()) << "each has its turn";
  expect_prompt_post(id);
}

}  // namespace
}  // namespace duelcast::test
