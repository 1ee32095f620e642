// Votes that an edge keeps while it is cut off, and whose retries another edge may refuse meanwhile.
#include "sim/contest.h"

namespace duelcast::test {
namespace {

class AKeptVote : public testing::Test {
 protected:
  void create(bool in_lobby) {
    BattleSpec spec = thin_battle();
    spec.manual_start = in_lobby;
    battle = cluster.create(spec);
    cluster.join(battle, {}, 0);
  }
  void cut_off(bool apart) {
    for (const Role role : kAllRoles) contest.part({node_id("edge0")}, cluster.with_role(role), apart);
    cluster.run_for(apart ? 2s : 6s);
  }
  Verdict vote(const char* edge, uint64_t person, HostNumber host = 0) {
    return vote(edge, Grant{.battle = battle, .token = person, .person = person}, host);
  }
  Verdict vote(const char* edge, const Grant& grant, HostNumber host) {
    std::optional<Verdict> verdict;
    cluster.sim().after(1ms, node_id(edge), [&] {
      cluster.edge(node_id(edge))
          ->edge.vote(
              battle, {{grant.person, grant.person}, host},
              [&](VoteAnswer answer) { verdict = answer.verdict; }, &grant);
    });
    cluster.await("an answer", [&] { return verdict.has_value(); });
    return verdict.value();
  }
  uint64_t points(HostNumber host) {
    return (*cluster.command(battle, command::Read{}))->points.at(host).total();
  }

  Contest contest{1, 0s, kSmallCluster, kVoting, 0};
  Cluster& cluster = contest.cluster;
  BattleId battle;
};

TEST_F(AKeptVote, FromTheLobbyDoesNotCountAfterTheStart) {
  create(true);
  cut_off(true);
  EXPECT_EQ(vote("edge0", 1), Verdict::retry);
  EXPECT_EQ(vote("edge1", 1), Verdict::forbidden);
  ASSERT_TRUE(cluster.command(battle, command::Start{}));
  cluster.run_for(3s);
  EXPECT_EQ(vote("edge0", 2, 1), Verdict::retry);
  cut_off(false);
  EXPECT_EQ(points(0), 0);
  EXPECT_EQ(points(1), 1);
}

// The pause holds the vote's arrival back, as it does a socket's bytes.
TEST_F(AKeptVote, ThatLayUnreadAtAPausedEdgeDoesNotCountAfterTheStart) {
  create(true);
  const NodeId paused = node_id("edge0");
  const Grant grant{.battle = battle, .token = 1};
  cluster.sim().pause(paused, true);
  cluster.run_for(1s);
  std::optional<Verdict> late;
  cluster.sim().after(1ms, paused, [&] {
    cluster.edge(paused)->edge.vote(
        battle, {{1, 1}, 0}, [&](VoteAnswer answer) { late = answer.verdict; }, &grant);
  });
  EXPECT_EQ(vote("edge1", 1), Verdict::forbidden);
  ASSERT_TRUE(cluster.command(battle, command::Start{}));
  cluster.run_for(2s);
  ASSERT_FALSE(late);
  cluster.sim().pause(paused, false);
  cluster.run_for(4s);
  EXPECT_EQ(late, Verdict::forbidden);
  EXPECT_EQ(vote("edge0", 2, 1), Verdict::counted);
  EXPECT_EQ(points(0), 0);
}

TEST_F(AKeptVote, ForAGuestDoesNotCountOnceSheIsSeated) {
  create(false);
  cut_off(true);
  EXPECT_EQ(vote("edge0", 1, 2), Verdict::retry);
  EXPECT_EQ(vote("edge1", 1, 2), Verdict::unknown_host);
  ASSERT_TRUE(cluster.command(battle, command::SeatHost{{"guest", "Guest", "guest"}}));
  cut_off(false);
  EXPECT_EQ(points(2), 0);
}

TEST_F(AKeptVote, FromAGuestsRoomDoesNotCountOnceSheIsSeated) {
  create(false);
  cut_off(true);
  const Grant early{.room = "guest", .token = 1, .person = 1};
  EXPECT_EQ(vote("edge0", early, 0), Verdict::retry);
  EXPECT_EQ(vote("edge1", early, 0), Verdict::forbidden);
  ASSERT_TRUE(cluster.command(battle, command::SeatHost{{"guest", "Guest", "guest"}}));
  cluster.run_for(1s);
  EXPECT_EQ(vote("edge0", {.room = "guest", .token = 2, .person = 2}, 1), Verdict::retry);
  cut_off(false);
  EXPECT_EQ(points(0), 0);
  EXPECT_EQ(points(1), 1);
}

// A client shows its earlier token again if a vote is `forbidden` under a new one.
TEST_F(AKeptVote, ThatAnotherRoomsTokenHasSentStillCountsUnderItsOwn) {
  create(false);
  const Grant foreign{.room = "elsewhere", .token = 9, .person = 1};
  EXPECT_EQ(vote("edge1", foreign, 0), Verdict::forbidden);
  EXPECT_EQ(vote("edge1", 1), Verdict::counted);
  EXPECT_EQ(vote("edge1", foreign, 0), Verdict::forbidden);
}

TEST_F(AKeptVote, ThatCameJustAfterTheStartToAPausedEdgeCountsWithoutARetry) {
  create(true);
  cluster.run_for(1s);
  const NodeId paused = node_id("edge0");
  const Grant grant{.battle = battle, .token = 1, .person = 1};
  cluster.sim().pause(paused, true);
  cluster.run_for(1s);
  ASSERT_TRUE(cluster.command(battle, command::Start{}));
  cluster.sim().after(1ms, paused, [&] {
    cluster.edge(paused)->edge.vote(
        battle, {{1, 1}, 0}, [](VoteAnswer) {}, &grant);
  });
  cluster.run_for(1s);
  cluster.sim().pause(paused, false);
  cluster.run_for(4s);
  EXPECT_EQ(points(0), 1);
}

TEST_F(AKeptVote, IsNotToldToRetryIfItsEdgeOnlyDoubtsItsBans) {
  create(false);
  cluster.sim().pause(node_id("edge0"), true);
  cluster.run_for(600ms);
  cluster.sim().pause(node_id("edge0"), false);
  EXPECT_EQ(vote("edge0", 1), Verdict::counted);
}

TEST_F(AKeptVote, ThatHasCountedIsNotRefusedAfterABan) {
  create(false);
  EXPECT_EQ(vote("edge0", 1), Verdict::counted);
  ASSERT_TRUE(cluster.command(battle, command::Ban{{1}}));
  EXPECT_EQ(vote("edge1", 1), Verdict::already_counted);
  ASSERT_TRUE(cluster.command(battle, command::Close{}));
  cluster.run_for(2s);
  EXPECT_EQ(vote("edge1", 1), Verdict::already_counted);
}

TEST_F(AKeptVote, DoesNotCountIfItsVoterWasBannedMeanwhile) {
  create(false);
  cut_off(true);
  ASSERT_TRUE(cluster.command(battle, command::Ban{{1}}));
  EXPECT_EQ(vote("edge0", 1), Verdict::retry);
  EXPECT_EQ(vote("edge0", 2, 1), Verdict::retry);
  EXPECT_EQ(vote("edge1", 1), Verdict::forbidden);
  cut_off(false);
  EXPECT_EQ(points(0), 0);
  EXPECT_EQ(points(1), 1);
}

TEST_F(AKeptVote, ThatLayUnreadAtAPausedEdgeDoesNotCountAfterABan) {
  create(false);
  cluster.run_for(3s);
  const NodeId paused = node_id("edge0");
  const Grant grant{.battle = battle, .token = 1, .person = 1};
  cluster.sim().pause(paused, true);
  cluster.sim().after(1ms, paused, [&] {
    cluster.edge(paused)->edge.vote(
        battle, {{1, 1}, 0}, [](VoteAnswer) {}, &grant);
  });
  cluster.run_for(1s);
  ASSERT_TRUE(cluster.command(battle, command::Ban{{1}}));
  EXPECT_EQ(vote("edge1", 1), Verdict::forbidden);
  cluster.sim().pause(paused, false);
  cluster.run_for(4s);
  EXPECT_EQ(points(0), 0);
}

// The edge has yet to notice the cut, so the vote is on its way.
TEST_F(AKeptVote, FromTheFirstMomentOfACutIsNotBothRefusedAndCounted) {
  create(false);
  for (const Role role : kAllRoles) contest.part({node_id("edge0")}, cluster.with_role(role));
  EXPECT_EQ(vote("edge0", 1), Verdict::retry);
  ASSERT_TRUE(cluster.command(battle, command::Ban{{1}}));
  EXPECT_EQ(vote("edge1", 1), Verdict::forbidden);
  cut_off(false);
  EXPECT_EQ(points(0), 0);
}

// Its edge has never had the battle.
class AFirstVote : public AKeptVote {
 protected:
  AFirstVote() {
    battle = cluster.create(thin_battle(2, 45s));
    cluster.run_for(Battles::kKeep + 2s);
  }
  void pause_stage(bool paused) {
    for (const NodeId id : cluster.with_role(Role::stage)) cluster.sim().pause(id, paused);
    cluster.run_for(paused ? 1s : 6s);
  }
  // More than an edge has room for.
  void flood(const BattleId& id) {
    const Grant greedy{.room = "host0", .token = 666, .person = 666};
    for (uint64_t round = 0; round < 5; ++round) {
      cluster.sim().after(1ms, edge, [&] {
        for (uint64_t number = 0; number < 20'000; ++number)
          cluster.edge(edge)->edge.vote(
              id, {{number, round}}, [](VoteAnswer) {}, &greedy, "host0");
      });
      cluster.run_for(10ms);
    }
    // They are kept once they have waited for the stage.
    cluster.run_for(3s);
  }
  // In battles that do not exist, and that come before this one in any order of IDs.
  void vote_astray(const Grant& grant, uint64_t battles) {
    cluster.sim().after(1ms, edge, [=, this] {
      for (uint64_t nonce = 1; nonce <= battles; ++nonce)
        cluster.edge(edge)->edge.vote(
            {battle.shard, nonce}, {{1, 1}}, [](VoteAnswer) {}, &grant);
    });
    cluster.run_for(2ms);
  }
  static Grant in_room(uint64_t person, const char* room = "host0") {
    return {.room = room, .token = person, .person = person};
  }
  Verdict gift() {
    std::optional<Verdict> verdict;
    cluster.sim().after(1ms, edge, [&] {
      cluster.edge(edge)->edge.vote(battle, {{1, 1}, 0, 100},
                                    [&](VoteAnswer answer) { verdict = answer.verdict; });
    });
    cluster.await("an answer", [&] { return verdict.has_value(); });
    return verdict.value();
  }

  const NodeId edge = node_id("edge0");
};

TEST_F(AFirstVote, ForAGuestCountsOnlyIfSheWasSeatedBeforeIt) {
  cut_off(true);
  EXPECT_EQ(vote("edge0", 1, 2), Verdict::retry);
  EXPECT_EQ(vote("edge1", 1, 2), Verdict::unknown_host);
  EXPECT_EQ(vote("edge0", 2), Verdict::retry);
  ASSERT_TRUE(cluster.command(battle, command::SeatHost{{"guest", "Guest", "guest"}}));
  cluster.run_for(1s);
  EXPECT_EQ(vote("edge0", 3, 2), Verdict::retry);
  cut_off(false);
  EXPECT_EQ(points(0), 1);
  EXPECT_EQ(points(2), 1);
}

TEST_F(AFirstVote, ForAGuestCountsThoughTheBattleChangesAgain) {
  ASSERT_TRUE(cluster.command(battle, command::SeatHost{{"guest", "Guest", "guest"}}));
  cut_off(true);
  EXPECT_EQ(vote("edge0", 1, 2), Verdict::retry);
  ASSERT_TRUE(cluster.command(battle, command::Ban{{2}}));
  cut_off(false);
  EXPECT_EQ(points(2), 1);
}

TEST_F(AFirstVote, IsKeptThoughItsRoomNamesTooManyUnknownBattles) {
  const Grant guesser{.room = "host0", .token = 666, .person = 666};
  const Grant voter{.room = "host0", .token = 1, .person = 1};
  BattleId guess = battle;
  for (int round = 0; round < 300; ++round) {
    cluster.sim().after(1ms, edge, [&] {
      for (int number = 0; number < 20; ++number) {
        --guess.nonce;
        cluster.edge(edge)->edge.battle(guess, &guesser, {}, [](const auto&) {});
      }
      if (round == 0)
        cluster.edge(edge)->edge.vote(
            battle, {{1, 1}, 0}, [](VoteAnswer) {}, &voter);
    });
    cluster.run_for(10ms);
  }
  cluster.run_for(3s);
  EXPECT_EQ(points(0), 1);
}

TEST_F(AFirstVote, CountsAtOnceThoughAnotherTokenOfItsRoomNamesTooManyUnknownBattles) {
  vote_astray(in_room(666), 100);
  EXPECT_EQ(vote("edge0", in_room(1), 0), Verdict::counted);
}

TEST_F(AFirstVote, ThatWasRateLimitedDoesNotCount) {
  vote_astray(in_room(666), 20);
  EXPECT_EQ(vote("edge0", in_room(666), 0), Verdict::rate_limited);
  cluster.run_for(5s);
  EXPECT_EQ(points(0), 0);
  EXPECT_EQ(vote("edge0", in_room(666), 0), Verdict::counted);
}

TEST_F(AFirstVote, DoesNotWaitBehindTheStrayVotesThatAnotherTokenLeftInAnOutage) {
  cut_off(true);
  vote_astray(in_room(666), 1000);
  EXPECT_EQ(vote("edge0", in_room(667), 0), Verdict::retry);
  cut_off(false);
  EXPECT_EQ(points(0), 1);
}

TEST_F(AFirstVote, IsKeptBesideACopyUnderAnotherRoomsTokenOrForAWrongHost) {
  cut_off(true);
  EXPECT_EQ(vote("edge0", in_room(1, "elsewhere"), 0), Verdict::retry);
  EXPECT_EQ(vote("edge0", in_room(1), 0), Verdict::retry);
  EXPECT_EQ(vote("edge0", in_room(2), 5), Verdict::retry);
  EXPECT_EQ(vote("edge0", in_room(2), 1), Verdict::retry);
  cut_off(false);
  EXPECT_EQ(points(0), 1);
  EXPECT_EQ(points(1), 1);
}

TEST_F(AFirstVote, CountsForTheFirstHostThatItNamed) {
  cut_off(true);
  for (const uint64_t person : {1, 2, 3}) {
    for (const uint64_t turn : {0, 1}) EXPECT_EQ(vote("edge0", person, (person + turn) % 2), Verdict::retry);
  }
  cut_off(false);
  EXPECT_EQ(points(0), 1);
  EXPECT_EQ(points(1), 2);
}

TEST_F(AFirstVote, CountsAfterAFloodForALogThatTheStageLacks) {
  BattleId stray = battle;
  stray.shard.log = 200;
  flood(stray);
  EXPECT_EQ(gift(), Verdict::counted);
}

TEST_F(AFirstVote, IsKeptThoughAnotherViewerFloodsItsEdgeInAnOutage) {
  pause_stage(true);
  flood({battle.shard, battle.nonce + 1});
  EXPECT_EQ(vote("edge0", 1), Verdict::retry);
  pause_stage(false);
  EXPECT_EQ(points(0), 1);
}

TEST_F(AFirstVote, IsKeptThoughHundredsOfViewersFloodItsEdgeInAnOutage) {
  cut_off(true);
  // Each sends a little more than its share of the room.
  for (uint64_t person = 100, votes = 5000; person < 300; ++person, votes -= votes / 18) {
    cluster.sim().after(1ms, edge, [&] {
      const Grant greedy = in_room(person);
      for (uint64_t number = 0; number < votes; ++number)
        cluster.edge(edge)->edge.vote(
            {battle.shard, battle.nonce + 1}, {{0, number}}, [](VoteAnswer) {}, &greedy);
    });
    cluster.run_for(60ms);
  }
  cluster.run_for(2s);
  ASSERT_EQ(cluster.edge(edge)->edge.copy_of(battle), nullptr);
  EXPECT_EQ(vote("edge0", 1), Verdict::retry);
  cut_off(false);
  EXPECT_EQ(points(0), 1);
}

// Its votes and requests fill all the rooms in which an edge keeps those for battles that it lacks.
TEST(ADeadStageCell, ShutsOutNoFirstVoteOrGiftOfAnother) {
  Shape shape = kSmallCluster;
  shape.stage_cells = 2;
  Cluster cluster(shape);
  const BattleId battle = cluster.create();
  cluster.run_for(Battles::kKeep + 2s);
  const auto edges = cluster.with_role(Role::edge);
  const NodeId id = *std::ranges::find_if(
      edges, [&](NodeId each) { return cluster.edge(each)->edge.copy_of(battle) == nullptr; });
  Edge& edge = cluster.edge(id)->edge;
  const auto pause = [&](CellNumber cell, bool paused) {
    for (const NodeId member : cluster.sim().fleet().find_cell(cell)->members)
      cluster.sim().pause(member, paused);
  };
  const auto at_edge = [&](const std::function<void()>& action) {
    cluster.sim().after(1ms, id, action);
    cluster.run_for(2ms);
  };
  const auto dead = [&](uint64_t number) {
    return BattleId{{battle.shard.epoch, static_cast<CellNumber>(3 - battle.shard.cell), 0},
                    1 + number % 200};
  };
  pause(dead(0).shard.cell, true);
  at_edge([&] {
    for (uint64_t number = 0; number < 250'000; ++number) {
      const Grant grant{.battle = dead(number), .token = 1 + number, .person = 1 + number};
      edge.vote(
          dead(number), {{number, 1}}, [](VoteAnswer) {}, &grant);
      edge.battle(dead(number), nullptr, {}, [](const auto&) {});
    }
  });
  std::optional<Verdict> verdict;
  at_edge([&] { edge.vote(battle, {{1, 1}, 0, 100}, [&](VoteAnswer answer) { verdict = answer.verdict; }); });
  cluster.await("the gift's answer", [&] { return verdict.has_value(); });
  EXPECT_EQ(verdict, Verdict::counted);

  // The edge forgets the battle, and its own stage then has a hiccup.
  cluster.run_for(Battles::kKeep + 10s);
  ASSERT_EQ(edge.copy_of(battle), nullptr);
  pause(battle.shard.cell, true);
  const Grant voter{.battle = battle, .token = 1'000'000, .person = 1'000'000};
  at_edge([&] {
    edge.vote(
        battle, {{2, 2}, 1}, [](VoteAnswer) {}, &voter);
  });
  cluster.run_for(3s);
  pause(battle.shard.cell, false);
  cluster.run_for(6s);
  EXPECT_EQ((*cluster.command(battle, command::Read{}))->points.at(1).total(), 1);
}

// A back end floods an edge with batches for hundreds of their battles, none of which the edge knows.
class TwoDeadStageCells : public testing::Test, private Socket {
 protected:
  using Groups = std::vector<protocol::BulkVotes::Group>;

  void SetUp() override {
    battle = cluster.create();
    cluster.run_for(Battles::kKeep + 2s);
    const auto edges = cluster.with_role(Role::edge);
    edge_ = *std::ranges::find_if(
        edges, [this](NodeId each) { return cluster.edge(each)->edge.copy_of(battle) == nullptr; });
    session_ = cluster.edge(edge_)->edge.open_bulk(*this);
    for (const NodeId member : cluster.with_role(Role::stage))
      cluster.sim().pause(member, cluster.sim().fleet().find(member)->cell != battle.shard.cell);
  }
  protocol::BulkVotes::Group dead(uint64_t number, size_t votes) const {
    const auto cell = static_cast<CellNumber>(1 + (battle.shard.cell + number % 2) % 3);
    return {{{battle.shard.epoch, cell, 0}, 1 + number}, std::vector<VoteId>(votes), Hosts(votes)};
  }
  protocol::BulkVotes::Group gift(uint64_t id) const { return {battle, {{id, 1}}, {0}, {100}}; }
  void flood() {
    for (uint64_t number = 0; number < 800; number += 2) cast({dead(number, 500), dead(number + 1, 500)});
  }
  std::vector<Verdict> verdicts_on(Groups groups) {
    const uint32_t batch = cast(std::move(groups));
    cluster.await("its answers", [&] { return verdicts_.contains(batch); });
    return verdicts_[batch];
  }

  Cluster cluster{[] {
    Shape shape = kSmallCluster;
    shape.stage_cells = 3;
    return shape;
  }()};
  BattleId battle;

 private:
  using Hosts = decltype(protocol::BulkVotes::Group::hosts);

  uint32_t cast(Groups groups) {
    const auto message = protocol::encode(protocol::BulkVotes{++batches_, std::move(groups)});
    cluster.sim().after(1us, edge_, [this, message] { session_->on_message(message); });
    cluster.run_for(2us);
    return batches_;
  }
  // The flood's answers have longer heads.
  void send(std::string_view frame, const SharedFrame* /*shared*/) override {
    if (frame.size() > 100 || frame[2] != protocol::BulkAnswers::kType) return;
    const auto given = wire::decode<protocol::BulkAnswers>(frame.substr(3));
    for (const VoteAnswer& answer : given.answers) verdicts_[given.batch].push_back(answer.verdict);
  }
  size_t unsent() override { return 0; }
  void close() override {}

  NodeId edge_ = NodeId::none;
  uint32_t batches_ = 0;
  std::map<uint32_t, std::vector<Verdict>> verdicts_;
  std::unique_ptr<Session> session_;
};

TEST_F(TwoDeadStageCells, ShutOutNoFirstBatchForAnother) {
  flood();
  EXPECT_EQ(verdicts_on({gift(1)}), std::vector{Verdict::counted});
}

TEST_F(TwoDeadStageCells, CostOnlyTheirOwnPartsOfABatch) {
  ASSERT_EQ(verdicts_on({gift(1)}), std::vector{Verdict::counted});
  flood();
  EXPECT_EQ(verdicts_on({dead(0, 1), gift(2), dead(1, 1)}),
            (std::vector{Verdict::retry, Verdict::counted, Verdict::retry}));
}

}  // namespace
}  // namespace duelcast::test
