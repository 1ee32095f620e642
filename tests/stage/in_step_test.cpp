// Hosts that follow the stage's advice on when to end their chunks.
#include <random>

#include "contracts/protocol/stepping.h"
#include "stage/rig.h"
#include "support/known_bug.h"

namespace duelcast::test {
namespace {

class InStep : public StageTest {
 protected:
  using Delay = std::function<Duration(std::mt19937&)>;
  struct Camera {
    TestHost& host;
    bool heeds;
    Delay delay;
    std::mt19937 random;
    Time ends;
    protocol::Stepping stepping{};
  };

  // The battle's two hosts are alike, except that only the first heeds the advice. Gives that one.
  const TestHost& film(const BattleId& id, const Delay& delay, uint32_t seed) {
    TestHost& host = connect(id, "host0");
    TestHost& twin = connect(id, "host1");
    std::mt19937 random(seed);
    const Time ends = sim.now() + random() % 500 * 1ms;
    send_next(cameras.emplace_back(Camera{host, true, delay, random, ends}));
    send_next(cameras.emplace_back(Camera{twin, false, delay, random, ends}));
    return host;
  }
  void send_next(Camera& camera) {
    sim.after(std::max<Duration>(camera.ends + camera.delay(camera.random) - sim.now(), 0us),
              [this, &camera] {
                if (camera.host.closed) return;
                camera.host.send_chunk();
                if (camera.heeds && !camera.host.answers.empty())
                  camera.stepping.advise(sim.now(), camera.host.answers.back().spare_ms * 1ms);
                camera.ends += camera.host.started->media.segment() + camera.stepping.take(sim.now());
                send_next(camera);
              });
  }
  // Of the newest cut's chunk.
  Duration wait_of(const BattleId& id, const TestHost& host) {
    const auto place = std::ranges::find(host.sent, newest(id).tiles[0].chunk) - host.sent.begin();
    return cuts(id).back().when - host.sent_at.at(place);
  }
  void expect_no_more_holds(const Delay& uplink, uint32_t pairs) {
    std::vector<BattleId> ids;
    BattleSpec spec = small_spec();
    spec.media.segment_ms = 250;
    for (uint32_t seed = 0; seed < pairs; ++seed) {
      ids.push_back(create(spec));
      film(ids.back(), uplink, seed);
    }
    sim.run_for(60s);
    std::array<int64_t, 2> held{};
    for (const BattleId& id : ids) {
      for (const Seat seat : {0, 1}) held[seat] += std::ranges::count(states(id, seat), 'H');
    }
    EXPECT_LE(held[0], held[1]);
    for (Camera& camera : cameras) camera.host.closed = true;
  }

  std::deque<Camera> cameras;
};

TEST_F(InStep, AHostLearnsWhichSegmentShowsHerChunkIfSegmentsDifferInFrames) {
  for (uint32_t seed = 0; seed < 6; ++seed) {
    BattleSpec spec = small_spec();
    spec.media.fps = 4 + seed % 2;
    const BattleId id = create(spec);
    const TestHost& host = film(
        id, [](auto&) { return 0us; }, seed);
    sim.run_for(5s);
    const auto number = std::ranges::find(host.sent, newest(id).tiles[0].chunk) - host.sent.begin();
    EXPECT_EQ(host.answers.at(number).index,
              spec.media.frames_vary() ? std::optional(newest(id).header.index) : std::nullopt);
  }
}

TEST_F(InStep, ASteadyHostEndsItsChunksJustBeforeTheCutsAndIsNeverHeld) {
  for (uint32_t seed = 0; seed < 12; ++seed) {
    BattleSpec spec = small_spec();
    spec.media.segment_ms = 250 << seed % 3;
    const BattleId id = create(spec);
    const TestHost& host = film(
        id, [](auto&) { return 0us; }, seed);
    sim.run_for(30 * spec.media.segment());
    EXPECT_LT(wait_of(id, host), 200ms) << seed;
    EXPECT_THAT(states(id, 0), testing::MatchesRegex("P+L+")) << seed;
  }
}

TEST_F(InStep, AHostWithJitterIsHeldNoMoreOften) {
  const std::vector<Delay> uplinks = {
      [](auto& random) { return random() % 40 * 1ms; },
      [](auto& random) { return random() % 120 * 1ms; },
      [](auto& random) { return random() % 300 * 1ms; },
      // A lost packet is sent again in every third chunk, or in one of thirty.
      [](auto& random) { return random() % 20 * 1ms + (random() % 3 == 0 ? 100ms : 0ms); },
      [](auto& random) { return random() % 20 * 1ms + (random() % 30 == 0 ? 100ms : 0ms); },
  };
  for (const Delay& uplink : uplinks) {
    SCOPED_TRACE(&uplink - uplinks.data());
    expect_no_more_holds(uplink, 20);
  }
}

// The advice gives up room before the first such delay has shown that it is needed. Among 20 pairs, luck
// decides which host is held more.
TEST_F(InStep, AHostWithRareLongDelaysIsHeldNoMoreOften) {
  const Delay uplink = [](auto& random) { return random() % 20 * 1ms + (random() % 30 == 0 ? 220ms : 0ms); };
  EXPECT_KNOWN_BUG(expect_no_more_holds(uplink, 160), "held[0]");
}

}  // namespace
}  // namespace duelcast::test
