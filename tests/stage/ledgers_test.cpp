// A final's gifts can be listed for as long as it is kept, whatever fails meanwhile.
#include "contracts/messages/gifts.h"
#include "stage/rig.h"
#include "tally/tally.h"

namespace duelcast::test {
namespace {

class GiftLedgers : public StageTest {
 protected:
  explicit GiftLedgers(uint64_t seed = 1)
      : StageTest({.cut_window = 2s, .keep_vote_ids = 3s, .keep_results = 200s}, seed) {}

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

  std::map<BattleId, std::vector<Gift>> sent;
};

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
    EXPECT_EQ(store.oldest(), UINT64_MAX);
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

class LedgerFaults : public GiftLedgers, public testing::WithParamInterface<uint64_t> {
 protected:
  LedgerFaults() : GiftLedgers(GetParam()) {}
};

TEST_P(LedgerFaults, NodesThatFailWhileALedgerIsCopiedLoseNoGift) {
  const BattleId id = start(20'000);
  size_t pages = 0;
  sim.tap = [&](NodeId /*from*/, NodeId /*to*/, const Bytes& message) {
    pages += wire::decode<uint16_t>(message) == GiftsSent::kType;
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

}  // namespace
}  // namespace duelcast::test
