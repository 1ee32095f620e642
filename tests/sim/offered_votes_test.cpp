// A voter who was offered a vote is in the count, whatever its client has sent before it is cut off.
#include <random>

#include "sim/contest.h"
#include "sim/raw_viewer.h"
#include "support/fleet_draft.h"

namespace duelcast::test {
namespace {

enum class Act : uint8_t {
  show_visit,
  join,
  join_on_second,
  join_and_drop,
  stand_by,
  vote,
  vote_on_second,
  new_token,
  leave,
  move,
  enrol_over_http,
};
constexpr size_t kActs = 11;
using Order = std::vector<Act>;

// One client with two sockets, which notes whether it has been told that it is enrolled.
class Actor {
 public:
  Actor(Cluster& cluster, const BattleId& battle, uint64_t number, bool spectates)
      : cluster_(cluster),
        battle_(battle),
        grant_{.battle = battle, .token = number << 8U, .only_watches = spectates},
        visit_(number << 8U) {
    for (auto& socket : sockets_) open(socket);
  }

  void take(Act act) {
    auto& [first, second] = sockets_;
    switch (act) {
      case Act::show_visit:
        return first->say(protocol::CastVotes{.visit = visit_, .pass = pass_});
      case Act::join:
        watches_ = true;
        return first->join(battle_, visit_);
      case Act::join_on_second:
        return second->join(battle_, visit_);
      case Act::join_and_drop:
        first->join(battle_, visit_);
        return open(first);
      case Act::stand_by:
        leave();
        return first->join(battle_, visit_, protocol::Join::Stance::stands_by);
      case Act::vote:
        return vote(*first, false);
      case Act::vote_on_second:
        return vote(*second, true);
      case Act::new_token:
        ++grant_.token;
        grant_.only_watches = false;
        for (const auto& socket : sockets_) socket->show_token(grant_);
        return;
      case Act::leave:
        return leave();
      case Act::move:
        edge_ = (edge_ + 1) % kSmallCluster.edges;
        open(first);
        return take(Act::show_visit);
      case Act::enrol_over_http:
        return call(HttpUse::watch);
    }
  }

  // One who was offered no vote says Leave, so that it cannot make up for one who is not counted.
  bool cut_off() {
    if (!offered_) leave();
    sockets_ = {};
    return offered_;
  }

 private:
  void open(std::unique_ptr<RawViewer>& socket) {
    const bool is_first = &socket == sockets_.data();
    if (is_first) watches_ = false;
    socket = std::make_unique<RawViewer>(cluster_, edge_, grant_);
    socket->on_message = [this, is_first](uint8_t type, std::string_view fields) {
      if (type == protocol::Pass::kType) pass_ = wire::decode<protocol::Pass>(fields).bytes;
      const bool is_yes = type == protocol::Joined::kType || type == protocol::TokenAnswer::kType;
      offered_ |= type == protocol::Pass::kType || (is_yes && is_first && watches_ && !grant_.only_watches);
      if (type != protocol::VoteAnswers::kType) return;
      for (const auto& [tag, answer] : wire::decode<protocol::VoteAnswers>(fields).items)
        offered_ |= tag >= first_tag_ && answer.saved();
    };
  }
  void vote(RawViewer& socket, bool doubled) {
    const uint16_t tag = next_tag_++;
    socket.say(protocol::CastVotes{{{tag, battle_, {visit_, tag}, 0}}, doubled, visit_});
  }
  void leave() {
    for (const auto& socket : sockets_) socket->say(protocol::Leave{});
    call(HttpUse::leave);
    ++visit_;
    offered_ = watches_ = false;
    first_tag_ = next_tag_;
    pass_.clear();
  }
  void call(HttpUse use) {
    Grant grant = grant_;
    grant.visit = visit_ << 1U;
    Edge& edge = cluster_.edge(node_id("edge0"))->edge;
    edge.note_use(battle_, grant, use, [this, use, visit = visit_, votes = !grant.only_watches](bool saved) {
      offered_ |= saved && votes && use == HttpUse::watch && visit == visit_;
    });
  }

  Cluster& cluster_;
  BattleId battle_;
  Grant grant_;
  protocol::Visit visit_;
  std::string pass_;
  client::EdgeNumber edge_ = 0;
  uint16_t first_tag_ = 0;
  uint16_t next_tag_ = 0;
  bool watches_ = false;
  bool offered_ = false;
  std::array<std::unique_ptr<RawViewer>, 2> sockets_;
};

// All of up to three acts, and a hundred of six.
std::vector<Order> orders_after(Act first) {
  std::vector<Order> all{{first}};
  for (size_t at = 0; all[at].size() < 3; ++at) {
    const Order begun = all[at];
    for (size_t act = 0; act < kActs; ++act) all.emplace_back(begun).push_back(static_cast<Act>(act));
  }
  std::mt19937 random(static_cast<uint32_t>(first));
  for (int more = 0; more < 100; ++more) {
    Order& order = all.emplace_back(1, first);
    while (order.size() < 6) order.push_back(static_cast<Act>(random() % kActs));
  }
  return all;
}

// By the first act, and the milliseconds between two. A socket is idle after a second.
class OfferedVotes : public testing::TestWithParam<std::tuple<size_t, int>> {};
INSTANTIATE_TEST_SUITE_P(All, OfferedVotes,
                         testing::Combine(testing::Range<size_t>(0, kActs), testing::Values(1, 1200)));

TEST_P(OfferedVotes, AreInTheCountOfThoseWhoAreThenCutOff) {
  Contest contest(1, 0s, kSmallCluster, 12s, 0);
  Cluster& cluster = contest.cluster;
  cluster.edge(node_id("edge0"))->edge.battle(contest.battle, nullptr, {}, [](const auto& /*copy*/) {});
  cluster.run_for(500ms);
  std::deque<std::pair<Actor, Order>> actors;
  for (const Order& order : orders_after(static_cast<Act>(std::get<0>(GetParam())))) {
    for (const bool spectates : {false, true}) {
      actors.emplace_back(std::piecewise_construct,
                          std::forward_as_tuple(cluster, contest.battle, actors.size() + 1, spectates),
                          std::tuple(order));
    }
  }
  for (size_t step = 0; step < 6; ++step) {
    for (auto& [actor, order] : actors) {
      if (step < order.size()) actor.take(order[step]);
    }
    cluster.run_for(1ms * std::get<1>(GetParam()));
  }
  cluster.run_for(1500ms);
  uint64_t offered = 0;
  for (auto& [actor, order] : actors) offered += actor.cut_off() ? 1 : 0;
  EXPECT_GT(offered, actors.size() / 4);
  contest.run_to(85s);
  EXPECT_EQ((*cluster.command(contest.battle, command::Read{}))->voter_count.value().unheard, offered);
}

// The edge has no room, so the spectator waits in line with the countdown that it has had elsewhere.
TEST(ASignInInLine, IsInTheCountOnceItIsAnswered) {
  for (const bool resumes : {false, true}) {
    for (const Duration pause : {0s, 1s}) {
      Contest contest(1, 0s, kSmallCluster, 12s, 0);
      Cluster& cluster = contest.cluster;
      cluster.sim().change_fleet(
          edited(cluster.sim().fleet(), [](Draft& draft) { draft.settings.edge_viewers = 1; }));
      const Index next = cluster.join(contest.battle).segments.back().header.index;
      bool answered = false;
      {
        RawViewer socket(cluster, 0, {.battle = contest.battle, .token = 1, .only_watches = true});
        socket.on_message = [&](uint8_t type, std::string_view /*fields*/) {
          EXPECT_NE(type, protocol::Joined::kType);
          answered |= type == protocol::TokenAnswer::kType;
        };
        socket.say(protocol::Join{.battle = contest.battle,
                                  .next_index = resumes ? std::optional(next) : std::nullopt,
                                  .reports = true,
                                  .visit = 7,
                                  .takes_passes = true});
        cluster.run_for(pause);
        socket.show_token({.battle = contest.battle, .token = 2});
        while (!answered) cluster.run_for(100us);
      }
      contest.run_to(19s);
      EXPECT_EQ((*cluster.command(contest.battle, command::Read{}))->voter_count, (VoterCount{2, 1, 1}));
    }
  }
}

TEST(ABannedVisit, IsInTheCountAgainUnderAnotherSub) {
  Contest contest(1, 0s, kSmallCluster, 12s, 0);
  Cluster& cluster = contest.cluster;
  for (const uint64_t person : {5, 6}) {
    RawViewer socket(cluster, person % 2,
                     {.battle = contest.battle, .token = person, .subject = person, .person = person});
    socket.join(contest.battle, 7);
    cluster.run_for(1s);
    cluster.command(contest.battle, command::Ban{{5}});
    cluster.run_for(1s);
  }
  contest.run_to(19s);
  EXPECT_EQ((*cluster.command(contest.battle, command::Read{}))->voter_count.value().unheard, 1);
}

class LaggingScreen : public testing::Test {
 protected:
  static constexpr Duration kZero = 6s;

  uint64_t unheard() {
    contest.run_to(kZero + 7s);
    return (*contest.cluster.command(contest.battle, command::Read{}))->voter_count.value().unheard;
  }

  Contest contest{1, 0s, kSmallCluster, kZero, 0};
  SimViewer& viewer = contest.cluster.join(contest.battle);
};

TEST_F(LaggingScreen, IsUnheardIfItShowsTimeAtTheClose) {
  viewer.shows_time_until = contest.created + kZero + 6s;
  EXPECT_EQ(unheard(), 1);
  EXPECT_TRUE(viewer.client().enrolled());
}

TEST_F(LaggingScreen, IsHeardOnceItShowsNone) {
  viewer.shows_time_until = contest.created + kZero + 4200ms;
  EXPECT_EQ(unheard(), 0);
}

TEST_F(LaggingScreen, IsOfferedNoVoteAfterItsLastWord) {
  contest.run_to(kZero + 3900ms);
  EXPECT_TRUE(viewer.client().enrolled());
  contest.run_to(kZero + 4700ms);
  EXPECT_FALSE(viewer.client().enrolled());
}

}  // namespace
}  // namespace duelcast::test
