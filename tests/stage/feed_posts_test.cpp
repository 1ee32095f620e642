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
  for (uint64_t nonce = 1; nonce <= 8; ++nonce) {
    refused.insert(must({id.shard, nonce}, command::Create{small_spec()}).id);
    stream(connect({id.shard, nonce}, "host0"));
  }
  sim.run_for(30s);
  EXPECT_LE(posts, 8 * 15);
  stream(connect(id, "host1"));
  sim.run_for(1s);
  EXPECT_THAT(feeding[id], ElementsAre("host1"));
}

}  // namespace
}  // namespace duelcast::test
