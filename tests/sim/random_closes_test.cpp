// Plays random battles and prints how each closed, to compare rules for the wait: see journal/roster.md.
#include <fmt/format.h>

#include <cmath>
#include <random>

#include "sim/contest.h"
#include "sim/raw_viewer.h"

namespace duelcast::test {
namespace {

// Its story follows from its seed alone, so other releases can play it too. Times count from zero.
class RandomClose {
 public:
  // Outages end at `back`.
  explicit RandomClose(uint64_t seed, Duration back = 12s) : seed_(seed), back_(back), random_(seed) {}

  // Each later group is up to 20 times as large, so that edges list only a sample. Some voters move, and some
  // use HTTP.
  void plan_crowds() {
    most_times_ = 20;
    add_group(Fate::moves, draw(1, 4), -20s, 2s);
    for (int64_t voters = draw(0, 10); voters > 0; --voters) add_http_voter();
  }

  // One group is cut off across the close, while others stay, leave or vanish.
  void plan_outage() {
    add_group(Fate::cut_off, draw(1, 12), -14s, -500ms);
    for (int64_t groups = draw(0, 3); groups > 0; --groups)
      add_group(static_cast<Fate>(draw(0, 2)), draw(1, 12), -20s, 4s);
    if (draw(0, 2) != 0) return;
    const int64_t edge = draw(0, 3);
    const Duration when = between(-15s, 4s);
    loses_an_edge_ = edge < 3;
    story_ +=
        fmt::format(" {} dies at {};", edge < 3 ? fmt::format("edge{}", edge) : "the leader", when / 1ms);
    at(when, [=, this] {
      cluster_.crash(edge < 3 ? node_id(fmt::format("edge{}", edge))
                              : cluster_.stage_leader(contest_.battle));
    });
  }

  // Nothing fails, and everybody goes sooner or later.
  void plan_drain() {
    const Duration last = std::array<Duration, 3>{0s, 4s, 60s}[draw(0, 2)];
    for (int64_t viewers = draw(3, 25); viewers > 0; --viewers)
      add_group(draw(0, 9) < 3 ? Fate::vanishes : Fate::leaves, 1, -27s, last);
  }

  // The same, but a phone hides its page a second before it falls silent.
  void plan_drain_into_pockets() {
    hides_ = true;
    plan_drain();
  }

  // It watches to the end. If it is `wild`, it also has 15 sockets that send whatever is valid.
  void add_one_token(bool wild) {
    const Grant grant{.battle = contest_.battle, .token = 1};
    at(-kZero + 1s, [=, this] { cluster_.add_viewer(0, grant).join(contest_.battle, {}); });
    for (Duration when = -15s; wild && when < 5s; when += 5ms) at(when, [=, this] { misbehave(grant); });
  }

  bool loses_an_edge() const { return loses_an_edge_; }
  Duration closed() const { return closed_; }

  Outcome play() {
    BattlePtr final;
    for (Duration age = kZero + 6s; !final || final->phase == Phase::voting; age += 2s) {
      contest_.run_to(age);
      final = *cluster_.command(contest_.battle, command::Read{});
    }
    closed_ = 1ms * static_cast<int64_t>(final->closed_ms - final->created_ms);
    const uint64_t lacking = taps_ - final->points.at(0).total();
    EXPECT_GE(final->voter_count.value().unheard, lacking) << seed_;
    fmt::print("seed {} unheard {} lacking {} forced {} closed {}:{}\n", seed_, final->voter_count->unheard,
               lacking, final->outcome == Outcome::forced, final->closed_ms - final->created_ms - kZero / 1ms,
               story_);
    return final->outcome;
  }

 private:
  enum class Fate : uint8_t { stays, leaves, vanishes, cut_off, moves };
  static constexpr Duration kZero = 40s;

  int64_t draw(int64_t least, int64_t most) {
    return least + static_cast<int64_t>(random_() % (most - least + 1));
  }
  Duration between(Duration from, Duration to) { return 1ms * draw(from / 1ms, to / 1ms); }
  void at(Duration when, std::function<void()> action) {
    cluster_.sim().after(contest_.created + kZero + when - cluster_.now(), std::move(action));
  }
  void tap(SimViewer& viewer) { viewer.resend({.battle = contest_.battle, .vote = {{++taps_, 1}, 0}}); }

  void add_group(Fate fate, int64_t count, Duration earliest, Duration latest) {
    if (most_times_ > 1) count *= draw(1, most_times_);
    const bool watching = draw(0, 3) != 0;
    const bool reset = draw(0, 1) != 0;
    const int64_t edge = draw(0, 2);
    const Duration first = between(earliest, latest);
    const Duration last = count > 1 && draw(0, 1) != 0 ? std::min(latest, first + between(0s, 5s)) : first;
    story_ +=
        fmt::format(" {} {} at edge{} {}{} {}..{};", count, watching ? "watching" : "blind", edge,
                    std::array{"stay", "leave", "vanish", "are cut off", "move"}[static_cast<size_t>(fate)],
                    reset && fate >= Fate::vanishes ? " by reset" : "", first / 1ms, last / 1ms);
    for (; count > 0; --count) {
      const Duration end = between(first, last);
      at(between(-kZero + 1s, -kZero + 11s), [=, this] {
        SimViewer* viewer = &cluster_.add_viewer(edge, {.battle = contest_.battle});
        watching ? viewer->join(contest_.battle, {}) : tap(*viewer);
        if (fate == Fate::leaves) at(end, [=] { viewer->close(); });
        if (fate == Fate::moves) at(end, [=] { viewer->line().lose_address(); });
        if (fate < Fate::vanishes || fate == Fate::moves) return;
        if (hides_) at(end - 1s, [=] { viewer->set_hidden(true); });
        at(end, [=] {
          viewer->line().offline = true;
          if (reset) viewer->line().reset_at_edges();
        });
        if (fate != Fate::cut_off) return;
        at(-200ms, [=, this] { tap(*viewer); });
        at(back_, [=] { viewer->go_offline(false); });
      });
    }
  }

  void misbehave(const Grant& grant) {
    auto& socket = sockets_.at(mischief_() % sockets_.size());
    if (!socket || socket->closed() || mischief_() % 100 == 0)
      socket = std::make_unique<RawViewer>(cluster_, mischief_() % kSmallCluster.edges, grant);
    const protocol::Visit visit = 1 + mischief_() % 100;
    switch (mischief_() % 5) {
      case 0:
        return socket->join(contest_.battle, visit, static_cast<protocol::Join::Stance>(mischief_() % 3));
      case 1:
        return socket->say(protocol::Leave{static_cast<protocol::Leave::Votes>(mischief_() % 3)});
      case 2:
        return socket->show_token(grant);
      default:
        const RawViewer* other = sockets_.at(mischief_() % sockets_.size()).get();
        socket->say(protocol::CastVotes{{{0, contest_.battle, {0, 2}, 1}},
                                        mischief_() % 2 == 0,
                                        visit,
                                        other != nullptr ? other->pass : ""});
    }
  }

  // It votes at one edge and signs off at another, or else its last vote reaches none.
  void add_http_voter() {
    const Grant grant{.battle = contest_.battle, .token = random_(), .visit = random_() >> 16U};
    const auto at_edge = [this](Duration when, std::function<void(Edge&)> use) {
      at(when, [this, edge = node_id(fmt::format("edge{}", draw(0, 2))), use = std::move(use)] {
        if (auto* running = cluster_.edge(edge)) use(running->edge);
      });
    };
    at_edge(between(-30s, -16s), [=, this](Edge& edge) {
      edge.vote(
          contest_.battle, {{++taps_, 1}, 0}, [](VoteAnswer) {}, &grant);
    });
    if (draw(0, 1) == 0) return at(-200ms, [this] { ++taps_; });
    at_edge(between(0s, 4s),
            [=, this](Edge& edge) { edge.note_use(contest_.battle, grant, HttpUse::leave, [](bool) {}); });
  }

  uint64_t seed_;
  Duration back_;
  int64_t most_times_ = 1;
  bool hides_ = false;
  bool loses_an_edge_ = false;
  std::mt19937_64 random_;
  Contest contest_{seed_, 0s, kSmallCluster, kZero, 0};
  Cluster& cluster_ = contest_.cluster;
  std::string story_;
  uint64_t taps_ = 0;
  Duration closed_{};
  std::mt19937_64 mischief_{seed_};
  std::array<std::unique_ptr<RawViewer>, 15> sockets_;
};

TEST(CalmCloses, AreNotForcedByQuietVotersWhoGoOneByOne) {
  int forced = 0;
  for (uint64_t seed = 3000; seed < 3300; ++seed) {
    RandomClose battle(seed);
    battle.plan_drain();
    forced += battle.play() == Outcome::forced ? 1 : 0;
  }
  // Release 0.8.0 forced 38 of 600.
  EXPECT_LE(forced, 19);
}

// The parameter picks a slice of the 3,600 seeds.
class RandomCloses : public testing::TestWithParam<uint64_t> {};
constexpr uint64_t kSlices = 200;
INSTANTIATE_TEST_SUITE_P(Some, RandomCloses, testing::Range<uint64_t>(0, 6));
// These take six minutes.
INSTANTIATE_TEST_SUITE_P(DISABLED_TheRest, RandomCloses, testing::Range<uint64_t>(6, kSlices));

TEST_P(RandomCloses, CountEveryVoterWhoLacksAVote) {
  for (uint64_t seed = GetParam(); seed < 3600; seed += kSlices) {
    RandomClose battle(seed);
    seed < 3000 ? battle.plan_outage() : battle.plan_drain();
    battle.play();
  }
}

TEST_P(RandomCloses, AreNeverForcedByPhonesThatArePutAway) {
  for (uint64_t seed = 3000 + GetParam(); seed < 3600; seed += kSlices) {
    RandomClose battle(seed);
    battle.plan_drain_into_pockets();
    EXPECT_EQ(battle.play(), Outcome::exact) << seed;
  }
}

// A RawViewer cannot outlive its edge, so those stories are left out.
TEST_P(RandomCloses, EndAlikeWhateverOneTokenSends) {
  for (uint64_t seed = GetParam(); seed < 3600; seed += 3 * kSlices) {
    RandomClose tame(seed);
    RandomClose wild(seed);
    for (RandomClose* battle : {&tame, &wild}) {
      seed < 3000 ? battle->plan_outage() : battle->plan_drain();
      battle->add_one_token(battle == &wild);
    }
    if (tame.loses_an_edge()) continue;
    EXPECT_EQ(tame.play(), wild.play()) << seed;
    EXPECT_NEAR(to_seconds(tame.closed()), to_seconds(wild.closed()), 1) << seed;
  }
}

// It is 3 to 55 s after zero, evenly on a log scale.
Duration end_of_outage(uint64_t seed) {
  const double share = static_cast<double>(std::mt19937_64(~seed)() % 1000) / 1000;
  return from_seconds(3 * std::pow(55.0 / 3, share));
}

class FreshCloses : public testing::TestWithParam<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(DISABLED_All, FreshCloses, testing::Range<uint64_t>(20'000, 21'020));

TEST_P(FreshCloses, CountEveryVoterWhoLacksAVote) {
  RandomClose battle(GetParam(), end_of_outage(GetParam()));
  battle.plan_outage();
  battle.play();
}

// Every sixth has no outage.
class CrowdedCloses : public testing::TestWithParam<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Some, CrowdedCloses, testing::Range<uint64_t>(10'000, 10'006));
INSTANTIATE_TEST_SUITE_P(DISABLED_TheRest, CrowdedCloses, testing::Range<uint64_t>(10'006, 10'300));

TEST_P(CrowdedCloses, CountEveryVoterWhoLacksAVote) {
  RandomClose battle(GetParam(), end_of_outage(GetParam()));
  battle.plan_crowds();
  GetParam() % 6 != 0 ? battle.plan_outage() : battle.plan_drain();
  battle.play();
}

}  // namespace
}  // namespace duelcast::test
