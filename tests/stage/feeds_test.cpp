#include "common/media/synthetic/frames.h"
#include "contracts/messages/stage.h"
#include "stage/rig.h"

namespace duelcast::test {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::MatchesRegex;
using testing::Not;
using Feeds = StageTest;

TEST_F(Feeds, AHostThatRestartsItsClockHoldsAndResumes) {
  const BattleId id = create();
  std::vector<Bytes> sent;
  for (int visit = 0; visit < 4; ++visit) {
    TestHost& host = connect(id, "host0", visit % 2);
    stream(host);
    sim.run_for(2900ms);
    host.streaming = false;
    host.session.reset();
    sent.insert(sent.end(), host.sent.begin(), host.sent.end());
    sim.run_for(1900ms);
  }
  EXPECT_THAT(states(id, 0), MatchesRegex("P+(L{6}H{2,4}){4}"));
  EXPECT_EQ(live_chunks(id, 0), sent);
}

TEST_F(Feeds, AConnectionThatStartsNoFeedIsClosedAfterTwoMinutes) {
  TestHost& idle = hosts.emplace_back();
  idle.sim = &sim;
  idle.session = edges[0]->feeds.open(idle, Grant{{}, "room0", "host0"});
  sim.run_for(119s);
  EXPECT_FALSE(idle.closed);
  sim.run_for(2s);
  EXPECT_EQ(idle.goodbye.value().code, Code::timeout);
  EXPECT_TRUE(idle.closed);
}

TEST_F(Feeds, ANewConnectionTakesOverAndAWrongTokenDisplacesNobody) {
  const BattleId id = create();
  TestHost& old = connect(id, "host0");
  // The old edge hears nothing of the takeover for a while, so it still forwards.
  sim.block(leader(id), sim.fleet().with_role(Role::edge)[0], true);
  TestHost& fresh = connect(id, "host0", 1);
  old.send_chunk();
  sim.run_for(200ms);
  sim.block(leader(id), sim.fleet().with_role(Role::edge)[0], false);
  stream(fresh);
  for (const Grant& wrong : {Grant{mint(), "", "host0"}, Grant{id, "", "stranger"},
                             Grant{{}, "elsewhere", "host0"}, Grant{{}, "room1", "host0"}}) {
    EXPECT_EQ(connect(id, "host0", 0, wrong).goodbye.value().code, Code::forbidden);
  }
  sim.run_for(3s);
  EXPECT_EQ(old.goodbye.value().code, Code::displaced);
  EXPECT_FALSE(fresh.closed);
  EXPECT_THAT(states(id, 0), MatchesRegex("P+L{5,}"));
  EXPECT_THAT(live_chunks(id, 0), Not(Contains(old.sent[0])));
}

TEST_F(Feeds, AnOpeningThatArrivesLateDisplacesNobody) {
  const BattleId id = create();
  const NodeId slow_edge = sim.fleet().with_role(Role::edge)[0];
  const NodeId stage = leader(id);
  sim.tap = [&](NodeId /*from*/, NodeId to, const Bytes& message) {
    if (to == slow_edge && type_in(message) == stage::FeedReplies::kType) {
      sim.block(slow_edge, stage, true);
    }
  };
  TestHost& abandoned = hosts.emplace_back();
  abandoned.sim = &sim;
  abandoned.session = edges[0]->feeds.open(abandoned, {id, "", "host0"});
  abandoned.session->on_message(protocol::encode(protocol::StartFeed{id}));
  sim.run_for(100ms);
  sim.tap = {};
  ASSERT_FALSE(abandoned.started);
  TestHost& fresh = connect(id, "host0", 1);
  sim.block(slow_edge, stage, false);
  sim.run_for(1s);
  EXPECT_EQ(abandoned.goodbye.value().code, Code::displaced);
  EXPECT_FALSE(fresh.closed);
}

TEST_F(Feeds, AChunkFromBeforeAHostLeftIsNotShownOnceSheIsSeatedAgain) {
  const BattleId id = create();
  const NodeId slow_edge = sim.fleet().with_role(Role::edge)[1];
  TestHost& host = connect(id, "host0", 1);
  sim.isolate(slow_edge, true);
  host.send_chunk();
  must(id, command::UnseatHost{"host0"});
  must(id, command::SeatHost{small_spec().hosts[0]});
  sim.isolate(slow_edge, false);
  sim.run_for(2s);
  EXPECT_EQ(live_chunks(id, 0).size(), 0);
  EXPECT_EQ(host.goodbye.value().code, Code::forbidden);
  connect(id, "host0", 1).send_chunk();
  wait_for([&] { return live_chunks(id, 0).size() == 1; });
}

TEST_F(Feeds, AHostThatLeavesIsHeldThenAPlaceholderForEveryMixerAndKeepsItsVotes) {
  const BattleId id = create();
  TestHost& host = connect(id, "host0");
  stream(host);
  vote(id, 0, 3);
  sim.run_for(2s);
  host.streaming = false;
  sim.run_for(1200ms);
  mixers[1]->source.follow(id);
  sim.run_for(8800ms);
  host.streaming = true;
  sim.run_for(2s);
  must(id, command::UnseatHost{"host0"});
  sim.run_for(2s);
  EXPECT_THAT(states(id, 0), MatchesRegex("P+L+HHHHP+L+P+"));
  EXPECT_EQ(host.goodbye.value().code, Code::forbidden);
  EXPECT_EQ(newest(id).header.seating[0], kNoHost);
  EXPECT_THAT(newest(id).header.counts, ElementsAre(3, 0));
  const auto& replacement = mixers[1]->live[id];
  EXPECT_EQ(replacement[0].cut->tiles[0].state, TileState::held);
  EXPECT_THAT(host.sent, Contains(replacement[0].cut->tiles[0].chunk));
  for (const auto& [when, cut, cut_at] : replacement) {
    EXPECT_EQ(wire::encode(*cut), wire::encode(*cuts(id).at(cut->header.index).cut));
  }
}

TEST_F(Feeds, AHeldChunkTravelsToAMixerOnce) {
  const BattleId id = create();
  TestHost& host = connect(id, "host0");
  host.send_chunk();
  size_t copies = 0;
  sim.tap = [&](NodeId /*from*/, NodeId to, const Bytes& message) {
    copies += to == mixers[0]->node.id() && message.view().find(host.sent[0].view()) != std::string::npos;
  };
  sim.run_for(4s);
  EXPECT_THAT(states(id, 0), MatchesRegex("P+LHHHHP+"));
  EXPECT_EQ(copies, 1U);
}

TEST_F(Feeds, ADamagedChunkIsRefusedAndTheFeedGoesOn) {
  const BattleId id = create();
  TestHost& host = connect(id, "host0");
  const Media& media = host.started->media;
  host.send_chunk([](std::string& bytes) { bytes[bytes.size() / 3] ^= 1; });
  host.send_chunk([&](std::string& bytes) { bytes.resize(media.max_chunk_bytes() + 1); });
  host.send_chunk([&](std::string& bytes) { bytes = synthetic::make_chunk(media, 1, 0, 2, 0).chunk.view(); });
  host.send_chunk();
  sim.run_for(1s);
  std::vector<Code> codes;
  for (const auto& answer : host.answers) {
    codes.push_back(answer.code);
    EXPECT_EQ(answer.message.empty(), answer.code == Code::ok);
  }
  EXPECT_THAT(codes, ElementsAre(Code::bad_chunk, Code::too_large, Code::bad_chunk, Code::ok));
  EXPECT_THAT(live_chunks(id, 0), ElementsAre(host.sent[3]));
  EXPECT_EQ(sim.node(sim.fleet().with_role(Role::edge)[0]).metrics().value("chunks_refused_total"), 3);
}

TEST_F(Feeds, AChunkMayComeInPartsWhichHaveABound) {
  const BattleId id = create();
  TestHost& host = connect(id, "host0");
  const Bytes chunk = synthetic::make_chunk(host.started->media, 0, 0, 2, 0).chunk;
  const auto send = [&](const auto& message) { host.session->on_message(protocol::encode(message)); };
  send(protocol::ChunkPart{chunk.slice(0, 10)});
  send(protocol::ChunkPart{chunk.slice(10, 20)});
  send(protocol::Chunk{0, chunk.slice(30)});
  host.send_chunk();
  sim.run_for(2s);
  EXPECT_THAT(live_chunks(id, 0), ElementsAre(chunk, host.sent[0]));
  const auto send_too_many = [&] {
    for (size_t bytes = 0; bytes <= host.session->max_message_bytes(); bytes += chunk.size())
      send(protocol::ChunkPart{chunk});
  };
  EXPECT_THROW(send_too_many(), Refusal);
}

TEST_F(Feeds, AFloodIsLimitedAndEveryChunkIsAnswered) {
  TestHost& host = connect(create(), "host0");
  for (int chunk = 0; chunk < 100; ++chunk) host.send_chunk();
  sim.run_for(1s);
  ASSERT_EQ(host.answers.size(), 100U);
  EXPECT_GT(std::ranges::count(host.answers, Code::rate_limited, &protocol::ChunkAnswer::code), 80);
}

TEST_F(Feeds, ABlankedHostsChunksNeverAppear) {
  const BattleId id = create();
  stream(connect(id, "host1"));
  sim.run_for(2s);
  // Just after a cut, so that exactly four fall between the two commands.
  wait_for([&, seen = cuts(id).size()] { return cuts(id).size() > seen; });
  must(id, command::BlankHost{"host1"});
  sim.run_for(2s);
  EXPECT_TRUE(newest(id).tiles[1].chunk.empty());
  must(id, command::BlankHost{"host1", false});
  sim.run_for(2s);
  EXPECT_THAT(states(id, 1), MatchesRegex("P+L+BBBBP?L+"));
}

TEST_F(Feeds, AcrossFailoversEachChunkIsAnsweredOnceAndShownAtMostOnce) {
  const BattleId id = create();
  TestHost& host = connect(id, "host0");
  stream(host);
  for (int round = 0; round < 12; ++round) {
    const size_t before = host.sent.size();
    wait_for([&] { return host.sent.size() > before; });
    sim.run_for(round * 3ms);
    const NodeId dead = kill_leader(id);
    sim.run_for(2s);
    start_stage(dead);
    wait_for([&] { return settled(sim, kStageCell); });
  }
  host.streaming = false;
  sim.run_for(2s);
  ASSERT_EQ(host.answers.size(), host.sent.size());
  EXPECT_TRUE(shown_in_order(id, host));
  EXPECT_EQ(live_chunks(id, 0).back(), host.sent.back());
  EXPECT_EQ(host.terms, protocol::Terms{900});
  for (size_t i = 1; i < host.heard_at.size(); ++i) EXPECT_LE(host.heard_at[i] - host.heard_at[i - 1], 650ms);
}

// Hosts at every phase of the period, so that some arrive right around the cut.
TEST_F(Feeds, JitterHoldsFewTilesAndTheQueueStaysShort) {
  std::vector<BattleId> ids;
  for (int phase = 0; phase < 20; ++phase) {
    ids.push_back(create());
    stream(connect(ids.back(), "host0"), 100ms);
  }
  sim.run_for(60s);
  size_t held = 0;
  std::vector<Duration> waits;
  for (size_t i = 0; i < ids.size(); ++i) {
    held += std::ranges::count(states(ids[i], 0), 'H');
    for (const auto& [when, cut, cut_at] : cuts(ids[i])) {
      if (cut->tiles[0].state != TileState::live) continue;
      waits.push_back(
          when -
          hosts[i].sent_at[std::ranges::find(hosts[i].sent, cut->tiles[0].chunk) - hosts[i].sent.begin()]);
    }
  }
  std::ranges::sort(waits);
  RecordProperty("held", held);
  RecordProperty("live", waits.size());
  RecordProperty("wait_p50_ms", waits[waits.size() / 2] / 1ms);
  RecordProperty("wait_max_ms", waits.back() / 1ms);
  EXPECT_LE(held, ids.size());
  EXPECT_LE(waits.back(), 700ms);
}

TEST_F(Feeds, AChunkToSpareIsDroppedSoThatThePictureCatchesUp) {
  const BattleId id = create();
  TestHost& host = connect(id, "host0");
  const size_t before = cuts(id).size();
  wait_for([&] { return cuts(id).size() > before; });
  sim.run_for(100ms);
  host.send_chunk();
  stream(host);
  sim.run_for(4450ms);
  EXPECT_THAT(states(id, 0), MatchesRegex("P+L+"));
  EXPECT_EQ(live_chunks(id, 0).back(), host.sent.back());
}

TEST_F(Feeds, ADeviceThatReconnectsDoesNotDisplaceOneThatWentLiveLater) {
  const BattleId id = create();
  const uint64_t since = connect(id, "host0").started.value().since;
  EXPECT_EQ(connect(id, "host0", 1, {}, since).started.value().since, since);
  const TestHost& second = connect(id, "host0");
  kill_leader(id);
  EXPECT_EQ(connect(id, "host0", 1, {}, since).goodbye.value().code, Code::displaced);
  EXPECT_FALSE(second.closed);

  // A number that no stage gave out keeps nobody away.
  EXPECT_TRUE(connect(id, "host0", 0, {}, UINT64_MAX).started);
  EXPECT_TRUE(connect(id, "host0").started);
}

TEST_F(Feeds, ADeviceThatTheHostHasLeftIsNotSentOnAfterTheEnd) {
  const BattleId id = create();
  const uint64_t left = connect(id, "host0").started.value().since;
  const uint64_t chosen = connect(id, "host0").started.value().since;
  const auto answer = [&](uint64_t since) { return connect(id, "host0", 1, {}, since).goodbye.value().code; };
  must(id, command::UnseatHost{"host0"});
  must(id, command::SeatHost{small_spec().hosts[0]});
  EXPECT_EQ(answer(left), Code::displaced);
  must(id, command::End{});
  // Ended, and then only stored.
  for (const Duration later : {5s, 300s}) {
    start_stage(kill_leader(id));
    sim.run_for(later);
    EXPECT_EQ(answer(left), Code::displaced);
    EXPECT_EQ(connect(id, "host0", 1, {}, 0, 3600).goodbye.value().code, Code::displaced);
    EXPECT_EQ(answer(chosen), Code::ended);
    EXPECT_EQ(answer(0), Code::ended);
  }
}

TEST_F(Feeds, AFirstStartThatComesLateRanksByTheTimeOfItsChoice) {
  const BattleId id = create();
  const TestHost& other = connect(id, "host0");
  sim.run_for(20s);
  for (const uint64_t waited_s : {uint64_t{30}, UINT64_MAX})
    EXPECT_EQ(connect(id, "host0", 1, {}, 0, waited_s).goodbye.value().code, Code::displaced);
  EXPECT_FALSE(other.closed);
  EXPECT_TRUE(connect(id, "host0", 1, {}, 0, 10).started);
}

TEST_F(Feeds, AFirstStartThatWasHeldUpRanksByTheTimeOfItsWelcome) {
  const BattleId id = create();
  TestHost& left = hosts.emplace_back();
  left.sim = &sim;
  left.session = edges[0]->feeds.open(left, {id, "", "host0"});
  sim.run_for(10s);
  const TestHost& chosen = connect(id, "host0", 1);
  left.session->on_message(protocol::encode(protocol::StartFeed{id}));
  sim.run_for(1s);
  EXPECT_FALSE(chosen.closed);
  EXPECT_EQ(left.goodbye.value().code, Code::displaced);
}

TEST_F(Feeds, ADeviceThatWaitedALittleOutranksAGoneOneThoughTheStagesClockWasAhead) {
  const BattleId id = create();
  sim.step_wall_clock(leader(id), 10min);
  must(id, command::Read{});
  sim.step_wall_clock(leader(id), -10min);
  connect(id, "host0").session.reset();
  sim.run_for(20s);
  EXPECT_EQ(connect(id, "host0", 1, {}, 0, 30).goodbye.value().code, Code::displaced);
  EXPECT_TRUE(connect(id, "host0", 1, {}, 0, 2).started);
}

TEST_F(Feeds, WhatAStalledPathHasKeptIsShownOnlyIfTheHostHasNotStopped) {
  const BattleId id = create();
  for (const bool stopped : {true, false}) {
    TestHost& host = connect(id, "host0");
    sim.run_for(6s);
    host.send_chunk();
    host.send_chunk();
    sim.run_for(20ms);
    if (stopped) host.session.reset();
    sim.run_for(2s);
    EXPECT_EQ(live_chunks(id, 0), std::vector(stopped ? 0 : 1, host.sent.back()));
  }
}

// Her pong would come behind what the path has kept, and behind her connection's end.
TEST_F(Feeds, WhatAStalledPathGivesOutSlowlyIsNotShownOnceTheHostHasStopped) {
  const BattleId id = create();
  for (const bool stopped : {true, false}) {
    TestHost& host = connect(id, "host0");
    host.answers_pings = false;
    sim.run_for(6s);
    for (int chunk = 0; chunk < 4; ++chunk) {
      host.send_chunk();
      sim.run_for(300ms);
    }
    stopped ? host.session.reset() : host.session->on_pong(host.last_ping);
    sim.run_for(2s);
    EXPECT_EQ(live_chunks(id, 0), std::vector(stopped ? 0 : 1, host.sent.back()));
  }
}

// A battle shows its result, and its rematch waits in a lobby.
class Rematch : public StageTest {
 protected:
  Rematch() {
    BattleSpec spec = small_spec();
    spec.result_ms = 60'000;
    first = create(spec);
    spec.manual_start = true;
    next = create(spec);
    must(first, command::NameNext{next});
    must(first, command::Close{});
  }

  TestHost& go_live(const BattleId& id) {
    TestHost& host = connect(id, "host0", 0, Grant{{}, "room0", "host0"});
    stream(host);
    sim.run_for(3s);
    return host;
  }

  // Whether the rematch shows anything that she sends after that command in the first battle.
  bool copies_after(const TestHost& host, command::Command command) {
    must(first, std::move(command));
    const size_t before = host.sent.size();
    sim.run_for(3s);
    const std::vector<Bytes> shown = live_chunks(next, 0);
    return std::ranges::find_first_of(shown, std::span(host.sent).subspan(before)) != shown.end();
  }

  BattleId first;
  BattleId next;
};

TEST_F(Rematch, GetsACopyOnlyWhileItIsNextAndTheHostIsNeitherBlankedNorMuted) {
  const TestHost& host = go_live(first);
  EXPECT_FALSE(copies_after(host, command::BlankHost{"host0"}));
  EXPECT_TRUE(copies_after(host, command::BlankHost{"host0", false}));
  EXPECT_FALSE(copies_after(host, command::MuteHost{"host0"}));
  EXPECT_TRUE(copies_after(host, command::MuteHost{"host0", false}));
  EXPECT_FALSE(copies_after(host, command::NameNext{}));
}

TEST_F(Rematch, GetsACopyThoughTheHostHasTriedHerCameraThere) {
  connect(next, "host0").session.reset();
  sim.run_for(1s);
  EXPECT_TRUE(copies_after(go_live(first), command::Read{}));
}

TEST_F(Rematch, StopsNoDeviceForALaterOneThatHasGone) {
  TestHost& host = connect(first, "host0", 0, Grant{{}, "room0", "host0"});
  sim.run_for(1s);
  connect(next, "host0").session.reset();
  stream(host);
  sim.run_for(3s);
  EXPECT_FALSE(host.closed);
}

TEST_F(Rematch, SharesOneDeviceWithTheBattleBeforeIt) {
  const TestHost& oldest = go_live(first);
  const TestHost& newer = go_live(next);
  EXPECT_EQ(oldest.goodbye.value().code, Code::displaced);
  EXPECT_FALSE(newer.closed);
  const TestHost& newest = go_live(first);
  EXPECT_EQ(newer.goodbye.value().code, Code::displaced);
  EXPECT_FALSE(newest.closed);
}

TEST_F(Rematch, SharesOneDeviceThoughItHidesTheHost) {
  must(next, command::BlankHost{"host0"});
  const TestHost& older = go_live(first);
  EXPECT_FALSE(go_live(next).closed);
  EXPECT_TRUE(older.closed) << "both are live";
}

TEST_F(Rematch, StopsNoDeviceForASoundCheckThatItHidAndThatIsOver) {
  must(next, command::BlankHost{"host0"});
  TestHost& older = connect(first, "host0", 0, Grant{{}, "room0", "host0"});
  TestHost& check = go_live(next);
  check.streaming = false;
  sim.run_for(3s);
  stream(older);
  sim.run_for(3s);
  EXPECT_FALSE(older.closed);
}

TEST_F(Feeds, AHostThatIsSentAwayIsToldWhereToGo) {
  const TestHost& host = connect(create(), "host0");
  edges[0]->feeds.on_drain();
  EXPECT_THAT(host.goodbye.value().edges, ElementsAre("elsewhere"));
}

}  // namespace
}  // namespace duelcast::test
