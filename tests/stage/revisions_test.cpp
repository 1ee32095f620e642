#include "stage/state/revisions.h"

#include "stage/rig.h"

namespace duelcast::test {
namespace {

using command::Tag;
using Ruling = StageClient::Ruling;

const command::BlankHost kBlank{"host0", true};
const command::BlankHost kUnblank{"host0", false};

class Conditional : public StageTest {
 protected:
  Ruling ask(const command::Command& command, const std::optional<Tag>& seen = {}) {
    std::optional<Ruling> ruling;
    edges[1]->client.run(id, command, seen, [&](const Ruling& given) { ruling = given; });
    wait_for([&] { return ruling.has_value(); });
    return *ruling;
  }
  Code code(const command::Command& command, const std::optional<Tag>& seen = {}) {
    return ask(command, seen).error.code;
  }
  Tag tag() { return ask(command::Read{}).tag; }
  Battle read() { return must(id, command::Read{}); }

  // The first edge's links hold the command up, and its caller gives up.
  void abandon(const command::Command& command) {
    const Tag seen = tag();
    read();
    cut_first_edge(true);
    edges[0]->client.run(id, command, seen, [this](const Ruling& ruling) { late_ = ruling; });
  }
  Code let_it_through() {
    cut_first_edge(false);
    wait_for([&] { return late_.has_value(); });
    return late_->error.code;
  }

  const BattleId id = create();

 private:
  void cut_first_edge(bool cut) {
    for (const NodeId member : sim.fleet().with_role(Role::stage)) sim.block(node_id("edge0"), member, cut);
  }

  std::optional<Ruling> late_;
};

TEST_F(Conditional, AHeldUpCommandLosesEvenToOneThatChangedNothing) {
  must(id, kBlank);
  abandon(kUnblank);
  ASSERT_EQ(code(kBlank), Code::ok);
  EXPECT_EQ(let_it_through(), Code::precondition_failed);
  EXPECT_TRUE(read().hosts[0].blanked);
}

TEST_F(Conditional, AHeldUpCommandLosesUnderANewLeader) {
  abandon(command::UnseatHost{"host1"});
  ASSERT_EQ(code(command::SeatHost{small_spec().hosts[1]}), Code::ok);
  kill_leader(id);
  ASSERT_EQ(code(command::Read{}), Code::ok);
  EXPECT_EQ(let_it_through(), Code::precondition_failed);
  EXPECT_TRUE(read().hosts[1].seat);
}

TEST_F(Conditional, AHeldUpRemovalLosesToASeating) {
  abandon(command::UnseatHost{"host1", true});
  ASSERT_EQ(code(command::SeatHost{small_spec().hosts[1]}), Code::ok);
  EXPECT_EQ(let_it_through(), Code::precondition_failed);
  EXPECT_TRUE(read().hosts[1].seat);
}

TEST_F(Conditional, AHeldUpSeatingLosesToARemovalThatDidNotFindHer) {
  abandon(command::SeatHost{{.id = "cy"}});
  ASSERT_EQ(code(command::UnseatHost{"cy", true}), Code::unknown_host);
  EXPECT_EQ(let_it_through(), Code::precondition_failed);
  EXPECT_EQ(read().hosts.size(), 2);
}

TEST_F(Conditional, AHeldUpSeatingLosesToItsRefusedRepeat) {
  for (const char* guest : {"c", "d", "e", "f"}) must(id, command::SeatHost{{.id = guest}});
  const command::SeatHost seventh{{.id = "g"}};
  abandon(seventh);
  const Ruling refused = ask(seventh, tag());
  ASSERT_EQ(refused.error.code, Code::conflict);
  EXPECT_EQ(code(seventh), Code::conflict);
  const Ruling left = ask(command::UnseatHost{"f"}, refused.tag);
  EXPECT_EQ(let_it_through(), Code::precondition_failed);
  EXPECT_EQ(code(seventh), Code::precondition_required);
  EXPECT_EQ(code(seventh, left.tag), Code::ok);
}

TEST_F(Conditional, OnlyTheCommandsOwnThingMakesItsTagOld) {
  const std::vector<std::pair<command::Command, command::Command>> opposites = {
      {kBlank, kUnblank},
      {command::BlankHost{"host1", true}, command::BlankHost{"host1", false}},
      {command::MuteHost{"host0", true}, command::MuteHost{"host0", false}},
      {command::UnseatHost{"host0"}, command::SeatHost{small_spec().hosts[0]}},
      {command::NameNext{mint()}, command::NameNext{}}};
  const Tag created = tag();
  for (const auto& [first, second] : opposites) EXPECT_EQ(code(first), Code::ok);
  const Tag changed = tag();
  for (const auto& [first, second] : opposites) {
    EXPECT_EQ(code(second), Code::precondition_required);
    EXPECT_EQ(code(second, created), Code::precondition_failed);
    EXPECT_EQ(code(second, changed), Code::ok);
    // Its wish holds by now.
    EXPECT_EQ(code(second, created), Code::ok);
    EXPECT_EQ(code(second), Code::ok);
    EXPECT_EQ(code(first, changed), Code::precondition_failed);
  }
}

TEST_F(Conditional, ARefusalChangesNothingAndBringsTheTagThatWillDo) {
  const Ruling blanked = ask(kBlank);
  const Ruling refused = ask(kUnblank);
  EXPECT_EQ(refused.tag, blanked.tag);
  EXPECT_EQ(refused.battle->version, blanked.battle->version);
  EXPECT_FALSE(ask(kUnblank, refused.tag).battle->hosts[0].blanked);
}

TEST_F(Conditional, AnEndWhoseNextIsRefusedClosesNothing) {
  const BattleId next = mint();
  must(id, command::NameNext{next});
  EXPECT_EQ(code(command::End{mint()}), Code::precondition_required);
  EXPECT_EQ(read().phase, Phase::voting);
  EXPECT_EQ(code(command::End{next}), Code::ok);
  EXPECT_NE(read().phase, Phase::voting);
}

TEST_F(Conditional, ATagOutlastsLeadersAndARestartOfAll) {
  const Tag seen = ask(kBlank).tag;
  kill_leader(id);
  must(id, command::MuteHost{"host0"});
  for (const NodeId member : sim.fleet().with_role(Role::stage)) sim.crash(member);
  for (const NodeId member : sim.fleet().with_role(Role::stage)) start_stage(member);
  sim.run_for(5s);
  EXPECT_EQ(code(kUnblank), Code::precondition_required);
  EXPECT_EQ(code(kUnblank, seen), Code::ok);
}

TEST_F(Conditional, AnotherBattlesTagIsRefused) {
  const BattleId other = create();
  std::optional<Tag> foreign;
  edges[0]->client.run(other, kBlank, {}, [&](const Ruling& ruling) { foreign = ruling.tag; });
  wait_for([&] { return foreign.has_value(); });
  must(id, kBlank);
  EXPECT_EQ(code(kUnblank, foreign), Code::precondition_failed);
}

TEST_F(Conditional, ManyCallersAboutTheirOwnThingsAllGetThrough) {
  size_t done = 0;
  for (size_t call = 0; call < 400; ++call) {
    sim.after(call * 100us, [&, call] {
      const std::string host = "host" + std::to_string(call / 2 % 2);
      edges[call % 2]->client.run(
          id, call % 3 == 0 ? command::Command(command::MuteHost{host}) : command::BlankHost{host},
          [&](const Result<BattlePtr>& answer) { done += answer ? 1 : 0; });
    });
  }
  sim.run_for(1s);
  EXPECT_EQ(done, 400);
}

const stage::Thing kPicture{stage::Thing::Kind::picture, "host0"};

TEST(Revisions, ATagOfAHistoryThatWasGivenUpNeverPasses) {
  stage::Revisions revisions;
  revisions.raise({}, kPicture, 1);
  const Tag kept = revisions.tag({});
  const stage::Revisions backup = revisions;
  std::vector<Tag> lost;
  for (const uint64_t leader : {1, 1, 2, 3}) {
    revisions.raise({}, kPicture, leader);
    lost.push_back(revisions.tag({}));
  }

  revisions = backup;
  EXPECT_TRUE(revisions.is_current({}, kPicture, kept));
  revisions.raise({}, kPicture, 4);
  // The numbers of the lost tags come round again.
  for (int command = 0; command < 8; ++command) {
    for (const Tag& tag : lost) EXPECT_FALSE(revisions.is_current({}, kPicture, tag));
    EXPECT_TRUE(revisions.is_current({}, kPicture, revisions.tag({})));
    revisions.raise({}, {stage::Thing::Kind::next}, 4);
  }
}

TEST(Revisions, AreBoundedAndLetNoOldTagPassForThat) {
  stage::Revisions revisions;
  revisions.raise({}, kPicture, 1);
  const Tag old = revisions.tag({});
  revisions.raise({}, kPicture, 1);
  for (uint64_t guest = 0; guest < 2000; ++guest) {
    revisions.raise({}, {stage::Thing::Kind::seat, std::to_string(guest)}, 1 + guest / 4);
    ASSERT_FALSE(revisions.is_current({}, kPicture, old));
    ASSERT_FALSE(revisions.is_current({}, kPicture, {}));
    ASSERT_TRUE(revisions.is_current({}, kPicture, revisions.tag({})));
  }
  EXPECT_EQ(revisions.things.size(), stage::Revisions::kMostThings);
  EXPECT_EQ(revisions.last_tags.size(), stage::Revisions::kMostLeaders);
}

}  // namespace
}  // namespace duelcast::test
