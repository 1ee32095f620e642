// Only a voter's own word clears it, and a result says what its close could not know.
#include "sim/contest.h"
#include "support/fleet_draft.h"
#include "support/known_bug.h"

namespace duelcast::test {
namespace {

class OwnWord : public testing::Test {
 protected:
  static constexpr Duration kZero = 20s;

  OwnWord() : contest(1, 0s, kSmallCluster, kZero, 0) {}

  std::vector<SimViewer*> join(
      size_t count, const std::function<void(Line&)>& prepare = [](Line&) {}) {
    std::vector<SimViewer*> viewers;
    while (viewers.size() < count) {
      SimViewer* viewer = viewers.emplace_back(&cluster.add_viewer());
      prepare(viewer->line());
      viewer->join(battle, {});
    }
    cluster.run_for(1s);
    return viewers;
  }
  // It lasts for 12 s from just before zero. With `ending`, their edges see the sockets end.
  void vote_in_an_outage(const std::vector<SimViewer*>& viewers, std::optional<Socket::Ending> ending = {}) {
    contest.run_to(kZero - 500ms);
    for (SimViewer* viewer : viewers) {
      viewer->line().offline = true;
      if (ending) viewer->line().reset_at_edges(*ending);
      viewer->vote(0);
    }
    cluster.run_for(12s);
    for (SimViewer* viewer : viewers) viewer->go_offline(false);
  }
  // In a new battle of 5 s.
  void allow_overtime() {
    BattleSpec spec = thin_battle(2, 5s, 600s);
    spec.overtime_ms = 5000;
    battle = cluster.create(spec);
  }
  static NodeId edge_node(client::EdgeNumber edge) { return node_id("edge" + std::to_string(edge)); }
  client::EdgeNumber edge_without_battle() {
    client::EdgeNumber edge = 0;
    while (cluster.edge(edge_node(edge))->edge.copy_of(battle) != nullptr) ++edge;
    return edge;
  }
  BattlePtr final() {
    for (int second = 0; second < 120; ++second, cluster.run_for(1s)) {
      BattlePtr read = *cluster.command(battle, command::Read{});
      if (read->outcome != Outcome::pending) return read;
    }
    throw NoProgress("the battle has no final");
  }

  Contest contest;
  Cluster& cluster = contest.cluster;
  BattleId battle = contest.battle;
};

TEST_F(OwnWord, IsNotAProxysCloseCode) {
  for (SimViewer* viewer : join(3)) {
    viewer->line().offline = true;
    viewer->line().reset_at_edges(Socket::Ending::going_away);
  }
  EXPECT_EQ(final()->voter_count, (VoterCount{3, 3, 3}));
}

TEST_F(OwnWord, IsNotAGatewaysPong) {
  vote_in_an_outage(join(6, [](Line& line) { line.gateway = line.proxied = true; }));
  EXPECT_EQ(final()->points.at(0).total(), 6);
}

TEST_F(OwnWord, OfAClientWithoutAVisitIsNotAGatewaysPong) {
  vote_in_an_outage(join(6, [](Line& line) {
    line.gateway = line.proxied = true;
    line.shows_visit = false;
  }));
  EXPECT_EQ(final()->points.at(0).total(), 6);
}

// Each edge has room for one viewer, and has it. A further one gets in only for its vote.
class TurnedAway : public OwnWord {
 protected:
  TurnedAway() {
    cluster.sim().change_fleet(
        edited(cluster.sim().fleet(), [](Draft& draft) { draft.settings.edge_viewers = 1; }));
    for (client::EdgeNumber edge = 0; edge < kSmallCluster.edges; ++edge) cluster.join(battle, {}, edge);
    voter.join(battle, {});
    const VoteId vote = voter.vote(0);
    cluster.await("its answer", [&] { return voter.answers.contains(vote); });
    EXPECT_TRUE(voter.segments.empty());
  }

  SimViewer& voter = cluster.add_viewer();
};

TEST_F(TurnedAway, AVoterWhoThenLeavesIsHeard) {
  voter.close();
  EXPECT_EQ(final()->points.at(0).total(), 1);
  EXPECT_EQ(final()->voter_count.value().unheard, 0);
}

// Its edge sees the same as above.
TEST_F(TurnedAway, AVoterWhoseNextVoteReachesNoEdgeIsUnheard) {
  cluster.run_for(10ms);
  voter.go_offline(true);
  voter.vote(0);
  EXPECT_EQ(final()->points.at(0).total(), 1);
  EXPECT_EQ(final()->voter_count.value().unheard, 1);
}

class BehindAProxy : public OwnWord {
 protected:
  BehindAProxy() {
    cluster.sim().change_fleet(edited(cluster.sim().fleet(), [](Draft& draft) {
      for (Member& member : draft.members) member.proxied = true;
    }));
  }

  std::vector<SimViewer*> join_without_visits(size_t count) {
    return join(count, [](Line& line) { line.shows_visit = false; });
  }
  // From a second after zero. Gives how late the close is.
  Duration close_tabs(std::span<SimViewer* const> viewers) {
    contest.run_to(kZero + 1s);
    for (SimViewer* viewer : viewers) {
      viewer->line().offline = true;
      viewer->line().reset_at_edges(Socket::Ending::going_away);
      cluster.run_for(300ms);
    }
    const BattlePtr result = final();
    return 1ms * static_cast<int64_t>(result->closed_ms - result->created_ms) - kZero - deadline::kGrace;
  }
};

TEST_F(BehindAProxy, ACloseFrameWithoutLeaveIsAnOutage) {
  vote_in_an_outage(join(6), Socket::Ending::close_frame);
  EXPECT_EQ(final()->points.at(0).total(), 6);
}

TEST_F(BehindAProxy, ClientsWithoutVisitsAreAwaitedIfItStops) {
  vote_in_an_outage(join_without_visits(6), Socket::Ending::going_away);
  EXPECT_EQ(final()->points.at(0).total(), 6);
}

TEST_F(BehindAProxy, ClientsWithoutVisitsAreAwaitedIfItStopsWithTheirOwnCode) {
  vote_in_an_outage(join_without_visits(6), Socket::Ending::close_frame);
  EXPECT_EQ(final()->points.at(0).total(), 6);
}

TEST_F(BehindAProxy, ClosedTabsWithoutVisitsAreNotAwaitedIfOthersStay) {
  const auto viewers = join_without_visits(10);
  const Duration late = close_tabs(std::span(viewers).first(6));
  EXPECT_EQ(final()->voter_count, (VoterCount{10, 10, 10}));
  EXPECT_LE(late / 1ms, 1000);
}

TEST_F(BehindAProxy, ClosedTabsWithoutVisitsAreNotAwaitedIfNobodyStays) {
  const Duration late = close_tabs(join_without_visits(6));
  EXPECT_LE(late / 1ms, 1000);
}

TEST_F(BehindAProxy, APongClearsNobody) {
  vote_in_an_outage(join(6, [](Line& line) {
    line.gateway = line.proxied = true;
    line.shows_visit = line.reports = false;
  }));
  EXPECT_EQ(final()->voter_count, (VoterCount{6, 6, 6}));
}

TEST_F(OwnWord, ComesFromASocketThatOnlyVotesAndHasMoved) {
  cluster.add_viewer(0, {.battle = battle}).resend({.battle = battle, .vote = {{1, 1}, 0}});
  cluster.run_for(2s);
  cluster.crash(node_id("edge0"));
  EXPECT_EQ(final()->voter_count, (VoterCount{1, 0, 0}));
}

TEST_F(OwnWord, IsNotAwaitedFromViewersWhoAreBannedAsTheirEdgeDies) {
  for (uint64_t person = 1; person <= 5; ++person)
    cluster.add_viewer(1, {.battle = battle, .token = person, .person = person}).join(battle, {});
  contest.run_to(kZero - 8s);
  cluster.pause(node_id("edge1"));
  ASSERT_TRUE(cluster.command(battle, command::Ban{{1, 2, 3, 4, 5}}));
  cluster.crash(node_id("edge1"));
  EXPECT_EQ(final()->outcome, Outcome::exact);
}

TEST_F(OwnWord, IsNotNeededFromBannedViewersWhoOnlyVote) {
  for (uint64_t person = 1; person <= 5; ++person) {
    cluster.add_viewer(0, {.battle = battle, .person = person})
        .resend({.battle = battle, .vote = {{person, 1}, 0}});
    cluster.run_for(500ms);
    ASSERT_TRUE(cluster.command(battle, command::Ban{{person}}));
  }
  contest.run_to(kZero - 5s);
  cluster.crash(node_id("edge0"));
  cluster.restart(node_id("edge0"));
  EXPECT_EQ(final()->outcome, Outcome::exact);
  EXPECT_EQ(final()->voter_count, (VoterCount{5, 0, 0}));
}

TEST_F(OwnWord, IsLackingFromAClientWithoutAVisitWhichHoldsNoClose) {
  const auto viewers = join(5, [](Line& line) { line.shows_visit = false; });
  viewers[0]->close();
  viewers[1]->line().lose_address();
  const BattlePtr result = final();
  // The one who has moved counts for each connection.
  EXPECT_EQ(result->voter_count, (VoterCount{6, 6, 6}));
  EXPECT_LE(result->closed_ms - result->created_ms, (kZero + deadline::kGrace + 1s) / 1ms);
}

// Its edge has not heard of the guest, so the vote waits for the stage in vain.
TEST_F(OwnWord, ClearsNoVoterWhoseLastVoteIsThenHandedBack) {
  SimViewer& viewer = cluster.join(battle, {}, 2);
  const auto cut_off = [this](bool apart) {
    for (const Role role : kAllRoles) contest.part({node_id("edge2")}, cluster.with_role(role), apart);
  };
  cut_off(true);
  ASSERT_TRUE(cluster.command(battle, command::SeatHost{{"guest", "Guest", "guest"}}));
  viewer.vote(2);
  cluster.run_for(100ms);
  viewer.close();
  cluster.run_for(5s);
  cut_off(false);
  const BattlePtr result = final();
  EXPECT_GE(result->points.at(2).total() + result->voter_count.value().unheard, 1);
  EXPECT_EQ(result->points.at(2).total(), 1);
}

TEST_F(OwnWord, ComesWithFirstVotesAtAnEdgeThatLacksTheBattle) {
  const client::EdgeNumber edge = edge_without_battle();
  SimViewer& viewer = cluster.join(cluster.create(), {}, edge);
  for (uint64_t id = 1; id <= 2; ++id) viewer.resend({.battle = battle, .vote = {{id, 1}, 0}});
  viewer.close();
  EXPECT_EQ(final()->voter_count, (VoterCount{1, 0, 0}));
  EXPECT_EQ(final()->points.at(0).total(), 2);
}

// The edge's first copy of the battle lacks the guest, so each second vote sets out later than the first.
TEST_F(OwnWord, ThatCameWithFirstVotesAwaitsTheLastOfThem) {
  const client::EdgeNumber edge = edge_without_battle();
  const BattleId other = cluster.create();
  uint64_t id = 0;
  for (SimViewer* viewer : {&cluster.join(other, {}, edge), &cluster.join(other, {}, edge)}) {
    for (const HostNumber host : {0, 2}) viewer->resend({.battle = battle, .vote = {{++id, 1}, host}});
    viewer->close();
  }
  cluster.run_for(50ms);
  for (const NodeId id : cluster.with_role(Role::tally)) cluster.crash(id);
  ASSERT_TRUE(cluster.command(battle, command::SeatHost{{"guest", "Guest", "guest"}}));
  cluster.run_for(900ms);
  for (const Role role : {Role::edge, Role::relay, Role::stage}) {
    for (const NodeId id : cluster.with_role(role)) cluster.crash(id);
  }
  for (const Role role : {Role::edge, Role::relay, Role::stage, Role::tally}) {
    for (const NodeId id : cluster.with_role(role)) cluster.restart(id);
  }
  const BattlePtr result = final();
  EXPECT_EQ(result->points.at(0).total(), 2);
  EXPECT_GE(result->points.at(2).total() + result->voter_count.value().unheard, 2);
}

TEST_F(OwnWord, IsNotNeededFromABannedViewer) {
  cluster.add_viewer(0, {.battle = battle, .person = 7}).join(battle, {});
  join(1);
  ASSERT_TRUE(cluster.command(battle, command::Ban{{7}}));
  EXPECT_EQ(final()->voter_count, (VoterCount{2, 0, 0}));
}

// No other node knows that this edge has a voter of the battle. The voter has enrolled at another.
TEST_F(OwnWord, IsMissingFromOneWhoseFirstVoteReachesOnlyASilentEdge) {
  join(3);
  const Grant voter{.battle = battle, .token = 1, .visit = 2};
  cluster.edge(node_id("edge0"))->edge.note_use(battle, voter, HttpUse::watch, [](bool) {});
  contest.run_to(kZero - 6s);
  const NodeId silent = node_id("edge2");
  cluster.cut(silent);
  cluster.run_for(2s);
  cluster.edge(silent)->edge.vote(
      battle, {{1, 1}, 1}, [](VoteAnswer) {}, &voter);
  cluster.run_for(14s);
  cluster.cut(silent, false);
  const BattlePtr result = final();
  EXPECT_EQ(result->voter_count, (VoterCount{4, 1, 1}));
}

// The same, but its app offers votes without enrolling. The stage sees just what it would without that
// viewer.
TEST_F(OwnWord, IsMissingFromOneWhoVotesWithoutEnrolling) {
  join(3);
  contest.run_to(kZero - 6s);
  const NodeId silent = node_id("edge2");
  cluster.cut(silent);
  const Grant voter{.battle = battle, .token = 1, .visit = 2};
  cluster.edge(silent)->edge.vote(
      battle, {{1, 1}, 1}, [](VoteAnswer) {}, &voter);
  const BattlePtr result = final();
  EXPECT_KNOWN_BUG(EXPECT_EQ(result->points.at(1).total() + result->voter_count.value().unheard, 1),
                   "unheard");
}

TEST_F(OwnWord, CannotBeMissingFromOneWhomASilentEdgeCouldNotEnrol) {
  cluster.join(battle, {}, 2);
  contest.run_to(kZero - 6s);
  cluster.cut(node_id("edge2"));
  std::optional<bool> enrolled;
  cluster.edge(node_id("edge2"))
      ->edge.note_use(battle, {.battle = battle, .token = 1, .visit = 2}, HttpUse::watch,
                      [&](bool saved) { enrolled = saved; });
  EXPECT_EQ(final()->voter_count, (VoterCount{1, 0, 0}));
  EXPECT_EQ(enrolled, false);
}

// The edges restart too, so none can tell the stage that its log has gone back.
class OwnWordAfterARestart : public OwnWord {
 protected:
  // A fourth voter joins after the backup, and loses its vote.
  std::optional<VoterCount> count_after(
      DiskState stage_disks, const std::function<void()>& meanwhile = [] {}) {
    join(3);
    for (const NodeId id : stage) cluster.back_up(id);
    const std::vector<SimViewer*> later = join(1);
    later.front()->go_offline(true);
    for (const NodeId id : stage) cluster.crash(id);
    restart(Role::edge);
    meanwhile();
    for (const NodeId id : stage) cluster.restart(id, stage_disks);
    later.front()->vote(0);
    const BattlePtr result = final();
    EXPECT_EQ(result->points.at(0).total(), 0);
    return result->voter_count;
  }
  void restart(Role role) {
    for (const NodeId id : cluster.with_role(role)) cluster.crash(id);
    for (const NodeId id : cluster.with_role(role)) cluster.restart(id);
  }

  std::vector<NodeId> stage = cluster.with_role(Role::stage);
};

TEST_F(OwnWordAfterARestart, IsMissingFromOneWhoHasGone) {
  EXPECT_EQ(count_after(DiskState::intact), (VoterCount{4, 1, 1}));
}

TEST_F(OwnWordAfterARestart, IsNotCountedIfTheTallyRemembersMoreVoters) {
  EXPECT_EQ(count_after(DiskState::old), std::nullopt);
}

TEST_F(OwnWordAfterARestart, IsNotCountedIfTheTallyTellsThatOnlyAfterTheClose) {
  const auto tally = cluster.with_role(Role::tally);
  Timer back(cluster.sim().node(tally.front()), [&] { contest.part(stage, tally, false); });
  back.set_in(95s);
  EXPECT_EQ(count_after(DiskState::old, [&] { contest.part(stage, tally); }), std::nullopt);
}

TEST_F(OwnWordAfterARestart, IsNotCountedIfTheFoldersAreCopiesThoughTheTallyHasRestarted) {
  EXPECT_EQ(count_after(DiskState::unpacked, [&] { restart(Role::tally); }), std::nullopt);
}

TEST_F(OwnWord, OnASocketAlsoEndsAFetchWithItsToken) {
  const Grant voter{.battle = battle, .token = 1};
  cluster.add_viewer(0, voter).join(battle, {});
  cluster.run_for(1s);
  cluster.edge(node_id("edge0"))->edge.note_use(battle, voter, HttpUse::watch, [](bool) {});
  EXPECT_EQ(final()->voter_count, (VoterCount{1, 0, 0}));
}

TEST_F(OwnWord, OnASocketSaysNothingOfALaterFetch) {
  const Grant voter{.battle = battle, .token = 1};
  SimViewer& viewer = cluster.add_viewer(0, voter);
  viewer.join(battle, {});
  cluster.run_for(2s);
  viewer.close();
  cluster.run_for(100ms);
  cluster.edge(node_id("edge0"))->edge.note_use(battle, voter, HttpUse::watch, [](bool) {});
  EXPECT_EQ(final()->voter_count, (VoterCount{2, 1, 1}));
}

TEST_F(OwnWord, OnASocketSaysNothingOfADeviceThatWatchesOverHttp) {
  const Grant voter{.battle = battle, .token = 1};
  cluster.add_viewer(0, voter).join(battle, {});
  for (int segment = 0; segment < 8; ++segment) {
    cluster.run_for(250ms);
    cluster.edge(node_id("edge0"))->edge.note_use(battle, voter, HttpUse::watch, [](bool) {});
  }
  EXPECT_EQ(final()->voter_count, (VoterCount{2, 1, 1}));
}

TEST_F(OwnWord, IsMissedAsRecentAfterALongOutage) {
  const auto viewers = join(6);
  contest.run_to(kZero - 8s);
  viewers[0]->line().offline = true;
  for (const NodeId id : cluster.with_role(Role::tally)) cluster.pause(id);
  cluster.run_for(55s);
  for (const NodeId id : cluster.with_role(Role::tally)) cluster.pause(id, false);
  EXPECT_EQ(final()->voter_count, (VoterCount{6, 1, 1}));
}

TEST_F(OwnWord, IsAskedForThoughTheStageWasOutForOverAMinute) {
  battle = cluster.create(thin_battle(2, 50s, 600s));
  join(5);
  for (const NodeId id : cluster.with_role(Role::stage)) cluster.pause(id);
  cluster.run_for(70s);
  for (const NodeId id : cluster.with_role(Role::stage)) cluster.pause(id, false);
  EXPECT_EQ(final()->outcome, Outcome::exact);
  EXPECT_EQ(final()->voter_count, (VoterCount{5, 0, 0}));
}

TEST_F(OwnWord, ThatItLeavesOutlastsOvertimeThoughItComesAfterTheLastPing) {
  allow_overtime();
  const auto viewers = join(3);
  cluster.run_for(8500ms);
  viewers[0]->close();
  EXPECT_TRUE(final()->overtime);
  EXPECT_EQ(final()->voter_count, (VoterCount{3, 0, 0}));
}

TEST_F(OwnWord, IsNotNeededFromThoseWhoJoinAtACloseThatBringsNoOvertime) {
  allow_overtime();
  join(1)[0]->vote(0);
  cluster.run_for(8s);
  for (int more = 0; more < 100; ++more, cluster.run_for(30ms)) {
    SimViewer& viewer = cluster.add_viewer();
    viewer.line().latency = 50ms;
    viewer.join(battle, {});
  }
  EXPECT_EQ(final()->voter_count.value().unheard, 0);
}

TEST_F(OwnWord, ComesFromASocketThatHasNotVotedForMinutes) {
  battle = cluster.create(thin_battle(2, 140s, 600s));
  cluster.add_viewer(0, {.battle = battle}).resend({.battle = battle, .vote = {{1, 1}, 0}});
  cluster.run_for(130s);
  EXPECT_EQ(final()->voter_count, (VoterCount{1, 0, 0}));
}

TEST_F(OwnWord, OfThePlatformIsAwaitedFor65SecondsInAllThoughOvertimeComes) {
  BattleSpec spec = thin_battle(2, 5s, 600s);
  spec.overtime_ms = 5000;
  spec.await_sign_off = true;
  battle = cluster.create(spec);
  cluster.run_for(60s);
  const BattlePtr result = final();
  ASSERT_TRUE(result->overtime);
  const Duration late =
      1ms * static_cast<int64_t>(result->closed_ms - result->created_ms) - 2 * (5s + deadline::kGrace);
  EXPECT_KNOWN_BUG(EXPECT_LE(late / 1ms, 65'000), "late");
}

TEST_F(OwnWord, OfTheLanesIsAwaitedBeforeATieIsJudged) {
  allow_overtime();
  cluster.gift(battle, 0, 100);
  cluster.gift(battle, 1, 100);
  cluster.run_for(2s);
  for (const Role role : {Role::stage, Role::tally}) {
    for (const NodeId id : cluster.with_role(role)) cluster.crash(id);
  }
  cluster.run_for(80s);
  for (const Role role : {Role::stage, Role::tally}) {
    for (const NodeId id : cluster.with_role(role)) cluster.restart(id);
    cluster.run_for(5s);
  }
  EXPECT_TRUE(final()->overtime);
}

}  // namespace
}  // namespace duelcast::test
