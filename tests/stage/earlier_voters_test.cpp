// Whom the close awaits in a battle that runs across the upgrade from format 8.
#include "stage/close/attendance.h"
#include "stage/rig.h"
#include "stage/state/shard_state.h"

namespace duelcast::stage {
namespace {

using roster::Entry;

// The fleet stops at the age of 8 s, and is back at 10 s. The countdown ends then.
class EarlierVoters : public testing::TestWithParam<bool> {
 protected:
  static constexpr BattleId kId{{1, 1, 0}, 1};

  void upgrade(uint32_t on_sockets, uint32_t all) {
    const command::Create create{test::small_spec()};
    apply(8, step::RunCommand{.battle = kId, .command = create, .lanes = {{7, 101, 0}}, .window = 9});
    apply(8, step::NoteSocketVoters{staged().serial(), on_sockets});
    apply(8, step::NoteVoters{staged().serial(), all});
    apply(8, step::MakeCut{.serial = staged().serial(), .age_ms = 8000});
    if (GetParam()) {
      std::string snapshot = wire::encode(Format{8});
      wire::Writer writer(snapshot, 8);
      writer.put(shard.books());
      writer.put<BattleState>(staged());
      writer.put(std::pair(all, std::pair(on_sockets, uint64_t{0})));
      shard.restore({Bytes(std::move(snapshot))}, {});
    }
    for (const uint64_t age_ms : {10'000, 10'500})
      apply(kFormat, step::MakeCut{.serial = staged().serial(), .age_ms = age_ms});
    shard.restore(shard.snapshot(), {});
  }
  // Reports at the age of 20 s.
  void come_back(uint64_t voters, roster::Summary summary = {}) {
    roster::Report report{.battle = kId, .life = 9, .number = ++reports, .now = {20'000}, .summary = summary};
    for (roster::Name name = 1; name <= voters; ++name)
      report.entries.emplace_back(
          name, Entry{.state = Entry::State::answered, .came = {19'000}, .pictured = {8000}});
    apply(kFormat, step::NoteRoster{report, {20'000}});
  }
  bool waits() const {
    return !Attendance().heard(staged().roster, Fleet({}, {}),
                               {.now = 20s, .zero = 10s, .deadline = 15s, .due = true, .fed = true});
  }
  const Staged& staged() const { return *shard.find(kId); }
  void apply(Format format, const Step& step) {
    std::string entry = wire::encode(format, WallMs{1000});
    wire::Writer(entry, format).put(step);
    shard.apply(Bytes(std::move(entry)), {}, {});
  }

  ShardState shard;
  uint64_t reports = 0;
};

TEST_P(EarlierVoters, OnSocketsAreAwaitedUntilHalfAreBack) {
  upgrade(12, 8);
  EXPECT_TRUE(waits());
  come_back(5);
  EXPECT_TRUE(waits());
  come_back(6);
  EXPECT_FALSE(waits());
  EXPECT_EQ(staged().roster.count(10s), std::nullopt);
}

TEST_P(EarlierVoters, WhoPlayHlsAreAwaitedUntilAPlaylistIsAskedFor) {
  upgrade(0, 16);
  EXPECT_TRUE(waits());
  come_back(0, {.polled = {19'000}});
  EXPECT_FALSE(waits());
}

TEST_P(EarlierVoters, OfAHugeBattleAreSampled) {
  upgrade(3'000'000, 1U << 21U);
  EXPECT_TRUE(waits());
  EXPECT_LE(staged().roster.entries.size(), Roster::kMostNames / 2);
}

TEST_P(EarlierVoters, DelayNothingIfThereWereNone) {
  upgrade(0, 0);
  EXPECT_FALSE(waits());
}

INSTANTIATE_TEST_SUITE_P(FromASnapshot, EarlierVoters, testing::Bool());

}  // namespace
}  // namespace duelcast::stage
