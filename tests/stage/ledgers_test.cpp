// A final's gifts can be listed for as long as it is kept, whatever fails meanwhile.
#include "contracts/messages/gifts.h"
#include "stage/rig.h"
#include "support/insist.h"
#include "tally/tally.h"

namespace duelcast::test {
namespace {

class GiftLedgers : public StageTest {
 protected:
  explicit GiftLedgers(uint64_t seed = 1, Duration keep_ids = 3s)
      : StageTest({.cut_window = 2s, .keep_vote_ids = keep_ids, .keep_results = 200s}, seed) {}

  // Every third vote is a free one.
  void send(const BattleId& id, size_t gifts) {
    const Ballot ballot = must(id, command::Read{}).ballot;
    std::vector<Vote> votes;
    for (size_t number = 0; number < gifts * 3 / 2; ++number) {
      const Vote vote{{sim.rng()(), sim.rng()()},
                      static_cast<HostNumber>(number % 2),
                      static_cast<uint32_t>(number % 3 == 2 ? 0 : number + 1)};
      if (vote.gift != 0) sent[id].push_back({vote.id, vote.host, vote.gift});
      votes.push_back(vote);
    }
    std::ranges::sort(sent[id], comes_before, &Gift::id);
    bool answered = false;
    edges[0]->votes.cast(ballot, votes, [&](std::span<const VoteAnswer> answers) {
      EXPECT_TRUE(std::ranges::all_of(answers, &VoteAnswer::saved));
      answered = true;
    });
    wait_for([&] { return answered; });
  }
  BattleId start(size_t gifts) {
    const BattleId id = must(mint(), command::Create{small_spec()}).id;
    send(id, gifts);
    return id;
  }
  Result<GiftPage> read(const BattleId& id, stage::GiftQuery query) {
    std::optional<Result<GiftPage>> result;
    edges[0]->client.read_gifts(id, std::move(query), [&](const Result<StageClient::Gifts>& gifts) {
      result = gifts ? Result<GiftPage>(gifts->page) : gifts.error();
    });
    wait_for([&] { return result.has_value(); });
    return *result;
  }
  void expect_listed(const BattleId& id) {
    std::vector<Gift> all;
    for (std::optional<VoteId> from = VoteId{}; from;) {
      const GiftPage page = read(id, {.from = *from, .limit = 700}).value();
      all.insert(all.end(), page.gifts.begin(), page.gifts.end());
      from = page.next;
    }
    EXPECT_TRUE(all == sent[id]) << all.size() << " of " << sent[id].size();
  }
  double held(Role role, const std::string& metric) {
    double sum = 0;
    for (const NodeId id : sim.fleet().with_role(role))
      sum += sim.running(id) ? sim.node(id).metrics().value(metric) : 0;
    return sum;
  }
  void wait_until_forgotten() {
    wait_for([&] { return held(Role::stage, "stage_battles") + held(Role::tally, "tally_vote_ids") == 0; },
             30s);
  }
  void stop_tally() {
    for (const NodeId id : sim.fleet().with_role(Role::tally)) sim.crash(id);
  }
  bool ready(NodeId member) {
    return std::ranges::all_of(sim.node(member).parts(),
                               [](const Part* part) { return part->waiting_for().empty(); });
  }
  void empty_store(NodeId member) {
    sim.crash(member);
    stores[member] = ResultStore();
    start_stage(member);
  }
  // How long each call to a result store takes, on those members.
  void slow_down(std::vector<NodeId> slow, Duration each) {
    sim.work_time = [slow = std::move(slow), each](NodeId id, Workers workers) -> Duration {
      return workers == Workers::bulk && std::ranges::count(slow, id) > 0 ? each : 200us;
    };
  }

  const std::vector<NodeId> members = sim.fleet().find_cell(kStageCell)->members;
  std::map<BattleId, std::vector<Gift>> sent;
};

// Each of those makes its stage go through all the shard's battles.
TEST_F(GiftLedgers, OfBattlesThatEndTogetherTakeFewReportsOfAWholeShard) {
  const LogId shard = mint().shard;
  std::vector<BattleId> battles;
  while (battles.size() < 60) {
    if (const BattleId id = mint(); id.shard == shard)
      send(battles.emplace_back(must(id, command::Create{small_spec()}).id), 2);
  }
  // So the gifts are asked for before their lanes are sealed.
  sim.work_time = [this](NodeId id, Workers workers) -> Duration {
    return workers == Workers::log && sim.fleet().find(id)->role == Role::tally ? 150ms : 200us;
  };
  std::map<std::pair<NodeId, LogId>, int> whole_reports;
  sim.tap = [&](NodeId from, NodeId /*to*/, const Bytes& message) {
    wire::Reader reader(message);
    if (take_type(reader) != tally::Counts::kType) return;
    for (const auto& group : reader.get<tally::Counts>().groups)
      whole_reports[{from, group.reach.pair.lane}] += group.obeyed ? 1 : 0;
  };
  for (const BattleId& id : battles) insist(edges[0]->client, id, command::End{}, [](const auto&) {});
  sim.run_for(2s);
  for (const BattleId& id : battles) expect_listed(id);
  sim.tap = {};
  EXPECT_THAT(whole_reports, testing::Each(testing::Pair(testing::_, testing::Le(3))));
}

TEST_F(GiftLedgers, AreListedAndSearchedUntilTheResultIsDropped) {
  std::vector<BattleId> battles;
  for (const size_t gifts : {2, 512, 514, 1024, 20'000}) battles.push_back(start(gifts));
  EXPECT_EQ(read(battles[0], {.limit = 1}).error().code, Code::conflict);
  for (const BattleId& id : battles) must(id, command::End{});
  for (const BattleId& id : battles) expect_listed(id);

  wait_until_forgotten();
  for (const BattleId& id : battles) {
    expect_listed(id);
    const Gift first = sent[id].front();
    const Gift last = sent[id].back();
    EXPECT_THAT(read(id, {.ids = {last.id, {}, {7, 7}, first.id, {UINT64_MAX, UINT64_MAX}}}).value().gifts,
                testing::ElementsAre(first, last));
  }
  sim.run_for(215s);
  EXPECT_EQ(read(battles[0], {.limit = 1}).error().code, Code::unknown_battle);
  for (const auto& [member, store] : stores) {
    EXPECT_FALSE(store.page_at(battles.back(), {}));
    for (const BattleId& id : battles) EXPECT_FALSE(store.find(id));
    EXPECT_FALSE(store.copy().prune({}, INT64_MAX, 10)) << "a ledger is left";
  }
}

TEST_F(GiftLedgers, LeaveOutWhatALaneTookAfterTheClose) {
  const BattleId id = start(100);
  const Ballot ballot = must(id, command::Read{}).ballot;
  edges[0]->client.run(id, command::Close{}, [](auto /*closed*/) {});
  const Vote late{{1, 2}, 0, 5};
  std::optional<Verdict> verdict;
  edges[0]->votes.cast(ballot, {&late, 1}, [&](auto answers) { verdict = answers[0].verdict; });
  wait_for([&] { return verdict.has_value(); });
  EXPECT_EQ(verdict, Verdict::closed);
  expect_listed(id);
}

TEST_F(GiftLedgers, WaitForATallyThatIsDownAndHoldUpNoOtherResult) {
  const BattleId id = start(1000);
  const BattleId plain = must({id.shard, 1}, command::Create{small_spec()}).id;
  stop_tally();
  for (const BattleId& each : {id, plain}) must(each, command::End{});
  sim.run_for(40s);
  EXPECT_EQ(read(id, {.limit = 1}).error().code, Code::unavailable);
  EXPECT_EQ(held(Role::stage, "stage_battles"), 3);
  boot_cell<Tally>(sim, kTallyCell, disks);
  wait_until_forgotten();
  expect_listed(id);
}

TEST_F(GiftLedgers, AreSaidToBeMissingIfTheTallyLostThem) {
  const BattleId id = start(1000);
  stop_tally();
  must(id, command::End{});
  sim.run_for(1s);
  for (const NodeId member : sim.fleet().with_role(Role::tally)) disks[member].wipe();
  boot_cell<Tally>(sim, kTallyCell, disks);
  wait_until_forgotten();
  EXPECT_EQ(must(id, command::Read{}).outcome, Outcome::exact);
  EXPECT_EQ(read(id, {.ids = {sent[id][0].id}}).error().code, Code::out_of_window);
}

TEST_F(GiftLedgers, OutliveEveryDiskOfTheStage) {
  const std::array battles = {start(10), start(10'000), start(20)};
  for (const BattleId& id : battles) must(id, command::End{});
  wait_until_forgotten();
  for (const NodeId member : sim.fleet().with_role(Role::stage)) {
    sim.crash(member);
    stores[member] = ResultStore();
    start_stage(member);
    wait_for([&] {
      return settled(sim, kStageCell) && stores[member].marks() == stores[leader(battles[0])].marks();
    });
    sim.run_for(3s);
  }
  for (const BattleId& id : battles) expect_listed(id);
}

TEST_F(GiftLedgers, OfManyBattlesThatEndTogetherAreListedInASecond) {
  std::vector<BattleId> battles;
  while (battles.size() < 400) battles.push_back(start(2));
  slow_down(members, 300us);
  sim.latency = [](NodeId, NodeId) { return 10ms; };
  for (const BattleId& id : battles) edges[0]->client.run(id, command::End{}, [](auto /*ended*/) {});
  sim.run_for(1s);
  EXPECT_EQ(held(Role::stage, "stage_ledgers_wanted"), 0);
  expect_listed(battles.back());
}

TEST_F(GiftLedgers, AreListedThoughAFollowersDiskHangs) {
  const BattleId id = start(20'000);
  sim.run_for(1s);
  stop_tally();
  slow_down({members[members[0] == leader(id) ? 1 : 0]}, 1h);
  must(id, command::End{});
  sim.run_for(5s);
  boot_cell<Tally>(sim, kTallyCell, disks);
  sim.run_for(5s);
  expect_listed(id);
}

TEST_F(GiftLedgers, ALeaderWhoseStoreHangsHandsOverAndIsNotReady) {
  const BattleId id = start(100);
  const NodeId hung = leader(id);
  slow_down({hung}, 1h);
  must(id, command::End{});
  sim.run_for(5s);
  EXPECT_NE(leader(id), hung);
  EXPECT_FALSE(ready(hung));
  expect_listed(id);
  must({id.shard, 1}, command::Create{small_spec()});
}

TEST_F(GiftLedgers, AreListedThoughTheLeaderIsCutFromALanesLeader) {
  const BattleId id = start(1000);
  const NodeId lane_leader = leader_of(sim, kTallyCell, must(id, command::Read{}).ballot.lanes[0].log);
  sim.block(leader(id), lane_leader, true);
  sim.block(lane_leader, leader(id), true);
  sim.run_for(3s);
  must(id, command::End{});
  expect_listed(id);
}

TEST_F(GiftLedgers, ThatAreAwaitedHoldUpNoSnapshot) {
  const BattleId id = start(10);
  const BattleId running = must({id.shard, 1}, command::Create{small_spec()}).id;
  stop_tally();
  must(id, command::End{});
  const auto log_bytes_after_reads = [&] {
    for (int read = 0; read < 2000; ++read) {
      must(running, command::Read{});
      sim.run_for(10ms);
    }
    return disks[leader(id)].bytes();
  };
  const size_t before = log_bytes_after_reads();
  EXPECT_LT(log_bytes_after_reads(), before * 3 / 2);
}

TEST_F(GiftLedgers, ABacklogOfLongSearchesIsAnsweredAndHoldsUpNoNewBattle) {
  const BattleId id = start(100);
  must(id, command::End{});
  expect_listed(id);
  slow_down(members, 50ms);
  int answered = 0;
  for (int search = 0; search < 200; ++search) {
    edges[1]->client.read_gifts(id, {.ids = std::vector<VoteId>(1000)},
                                [&](const auto& gifts) { answered += gifts.has_value(); });
  }
  sim.run_for(500ms);
  const Time began = sim.now();
  must({id.shard, 1}, command::Create{small_spec()});
  EXPECT_LT(sim.now() - began, 500ms);
  wait_for([&] { return answered == 200; }, 20s);
}

// A member is away while results are dropped and their IDs are used again. Then it hears every log but the
// first, which has the drop.
class ReusedIds : public GiftLedgers {
 protected:
  void SetUp() override {
    while (battles.size() < 12) battles.push_back(start(2));
    for (const BattleId& id : battles) must(id, command::End{});
    wait_until_forgotten();
    first_leader = leader_of(sim, kStageCell, 0);
    away = members[(std::ranges::find(members, first_leader) - members.begin() + 2) % 3];
    sim.run_for(15s);
    for (const NodeId member : members) cut(member, true);
    sim.run_for(215s);
    sent.clear();
  }
  void cut(NodeId member, bool blocked) {
    if (member == away) return;
    sim.block(away, member, blocked);
    sim.block(member, away, blocked);
  }
  void play_again(uint32_t result_ms) {
    BattleSpec spec = small_spec();
    spec.result_ms = result_ms;
    for (const BattleId& id : battles) {
      must(id, command::Create{spec});
      send(id, 4);
      must(id, command::Close{});
    }
  }
  void come_back_and_expect_new_lists() {
    for (const NodeId member : members) cut(member, member == first_leader);
    sim.run_for(10s);
    for (const BattleId& id : battles) expect_listed(id);
    cut(first_leader, false);
    sim.run_for(10s);
    for (const BattleId& id : battles) EXPECT_TRUE(stores[away].list_gifts(id, {}, 10).gifts == sent[id]);
  }

  std::vector<BattleId> battles;
  NodeId first_leader = NodeId::none;
  NodeId away = NodeId::none;
};

TEST_F(ReusedIds, AMemberThatMissedTheDropListsTheNewGifts) {
  play_again(100'000);
  come_back_and_expect_new_lists();
}

TEST_F(ReusedIds, AMemberThatMissedTheDropStoresTheNewResults) {
  play_again(0);
  sim.run_for(15s);
  come_back_and_expect_new_lists();
  for (const BattleId& id : battles)
    EXPECT_EQ(stores[away].find(id).value().battle.closed_ms, must(id, command::Read{}).closed_ms);
}

TEST_F(ReusedIds, AMemberThatMissedTheDropBringsNoResultBack) {
  sim.work_time = [this](NodeId id, Workers /*workers*/) { return id == away ? 100us : 5000us; };
  for (const NodeId member : members) cut(member, member == first_leader);
  sim.run_for(10s);
  for (const BattleId& id : battles) EXPECT_FALSE(run(id, command::Read{}));
}

// It hears of the drop from the first shard, while its other shards still have the battles in memory.
TEST_F(GiftLedgers, AMemberWithStaleShardsBringsNoDroppedResultBack) {
  std::vector<BattleId> battles(12);
  for (BattleId& id : battles) id = start(2);
  const NodeId first_leader = leader_of(sim, kStageCell, 0);
  const size_t place = std::ranges::find(members, first_leader) - members.begin();
  const NodeId other = members[(place + 1) % 3];
  const NodeId away = members[(place + 2) % 3];
  const auto cut = [&](NodeId member, bool blocked) {
    sim.block(away, member, blocked);
    sim.block(member, away, blocked);
  };
  for (const BattleId& id : battles) must(id, command::End{});
  wait_for([&] { return std::ranges::all_of(battles, [&](auto& id) { return !!stores[away].find(id); }); });
  for (const NodeId member : {first_leader, other}) cut(member, true);
  sim.run_for(230s);
  for (const NodeId member : {first_leader, other}) {
    cut(member, false);
    sim.run_for(3s);
  }
  sim.run_for(20s);
  sim.crash(other);
  start_stage(other);
  sim.run_for(10s);
  for (const BattleId& id : battles) EXPECT_FALSE(run(id, command::Read{}));
}

// A battle stays in memory for a minute after its final.
class RecentLedgers : public GiftLedgers {
 protected:
  RecentLedgers() : GiftLedgers(1, 60s) {}

  BattleId close(size_t gifts) {
    BattleSpec spec = small_spec();
    spec.result_ms = 30'000;
    const BattleId id = must(mint(), command::Create{spec}).id;
    send(id, gifts);
    must(id, command::Close{});
    expect_listed(id);
    wait_for([&] { return held(Role::stage, "stage_ledgers_wanted") == 0; });
    return id;
  }
  void lose_every_store() {
    for (const NodeId member : members) sim.crash(member);
    for (const NodeId member : members) {
      stores[member] = ResultStore();
      start_stage(member);
    }
  }
};

TEST_F(RecentLedgers, AreOnAMembersNewDiskBeforeItIsReady) {
  const BattleId id = close(20'000);
  slow_down(members, 50ms);
  for (const NodeId member : members) {
    empty_store(member);
    wait_for([&] { return ready(member); });
    ASSERT_EQ(stores[member].list_gifts(id, {}, SIZE_MAX / 2).gifts.size(), 20'000U);
  }
}

TEST_F(RecentLedgers, ThatNoMemberHasComeFromTheLanesAgain) {
  const BattleId id = close(2000);
  lose_every_store();
  sim.run_for(5s);
  expect_listed(id);
}

TEST_F(RecentLedgers, ThatAreLostEverywhereHoldUpNoLaterResult) {
  const BattleId id = close(2000);
  stop_tally();
  for (const NodeId member : sim.fleet().with_role(Role::tally)) disks[member].wipe();
  boot_cell<Tally>(sim, kTallyCell, disks);
  lose_every_store();
  sim.run_for(60s);
  wait_until_forgotten();
  EXPECT_EQ(read(id, {.limit = 1}).error().code, Code::out_of_window);
  for (const NodeId member : members) EXPECT_TRUE(ready(member));
}

TEST_F(RecentLedgers, OutliveAMembersSlowClock) {
  for (const NodeId member : members) {
    sim.step_wall_clock(member, -std::chrono::days(60));
    const BattleId id = close(2000);
    sim.run_for(20s);
    EXPECT_TRUE(stores[member].page_at(id, {}));
    sim.step_wall_clock(member, std::chrono::days(60));
  }
}

TEST_F(RecentLedgers, OutliveAStopThatIsLongerThanResultsAreKept) {
  const BattleId id = close(2000);
  for (const NodeId member : members) sim.crash(member);
  stop_tally();
  for (const NodeId member : members) {
    start_stage(member);
    sim.step_wall_clock(member, std::chrono::days(2));
  }
  sim.run_for(90s);
  expect_listed(id);
}

class LedgerFaults : public GiftLedgers, public testing::WithParamInterface<uint64_t> {
 protected:
  LedgerFaults() : GiftLedgers(GetParam()) {}
};

TEST_P(LedgerFaults, NodesThatFailWhileALedgerIsCopiedLoseNoGift) {
  const BattleId id = start(20'000);
  size_t pages = 0;
  sim.tap = [&](NodeId /*from*/, NodeId /*to*/, const Bytes& message) {
    pages += type_in(message) == GiftsSent::kType;
  };
  must(id, command::End{});
  wait_for([&] { return pages >= GetParam() * 2; });
  const NodeId stage = kill_leader(id);
  const NodeId tally = leader_of(sim, kTallyCell, 0);
  sim.crash(tally, GetParam() % 2 == 0);
  wait_until_forgotten();
  sim.tap = {};
  expect_listed(id);
  start_stage(stage);
  wait_for([&] { return stores[stage].find(id).has_value(); });
  EXPECT_TRUE(stores[stage].list_gifts(id, {}, SIZE_MAX / 2).gifts == sent[id]);
}
INSTANTIATE_TEST_SUITE_P(Seed, LedgerFaults, testing::Range<uint64_t>(1, 9));

using GiftTimes = StageTest;

TEST_F(GiftTimes, OutliveARestartOfTheTally) {
  const BattleId id = create();
  std::vector<WallMs> times{sim.wall_ms()};
  for (uint32_t points = 1; points <= 20; ++points) {
    vote(id, 0, 300);
    vote(id, 1, 1, points);
    times.push_back(sim.wall_ms());
  }
  for (const NodeId member : sim.fleet().with_role(Role::tally)) sim.crash(member);
  for (const NodeId member : sim.fleet().with_role(Role::tally)) sim.start<Tally>(member, disks[member]);
  must(id, command::Close{});
  sim.run_for(10s);
  const std::vector<Gift> gifts = stores.at(leader(id)).list_gifts(id, {}, 100).gifts;
  EXPECT_EQ(gifts.size(), 20);
  for (const Gift& gift : gifts) {
    EXPECT_GT(gift.counted_ms, times[gift.points - 1]);
    EXPECT_LE(gift.counted_ms, times[gift.points]);
  }
}

}  // namespace
}  // namespace duelcast::test
