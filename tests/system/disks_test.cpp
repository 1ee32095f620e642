// Real files that fill up, rot or vanish under real processes.
#include <fmt/format.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/resource.h>

#include <fstream>

#include "base/files.h"
#include "base/wire.h"
#include "stage/results/results.h"
#include "system/fleet.h"

namespace duelcast::test {
namespace {

namespace fs = std::filesystem;

class RealDisks : public RealFleet {
 protected:
  RealDisks() {
    options.shape.shards = 1;
    options.settings.cut_window = 5s;
    options.settings.keep_vote_ids = 5s;
  }

  // With a limit of 0 bytes, every write of the node fails with EFBIG.
  void fail_writes(const std::string& node, bool failing) {
    const rlimit limit{failing ? 0 : RLIM_INFINITY, RLIM_INFINITY};
    const pid_t pid = cluster->pid(node);
    ASSERT_NE(pid, 0) << node << " has died";
    ASSERT_EQ(prlimit(pid, RLIMIT_FSIZE, &limit, nullptr), 0);
  }
  void send_gifts(const BattleId& battle, int first, int last) {
    for (int points = first; points <= last; ++points) send_gift(battle, points);
  }
  // Until the battle is only in the result stores.
  void await_retirement() {
    for (const std::string& node : names(Role::stage)) {
      ASSERT_TRUE(await([&] { return metric(node, "stage_battles") == 0; })) << node;
    }
  }
  std::string stage_leader() {
    std::string leader;
    EXPECT_TRUE(await([&] {
      return std::ranges::any_of(names(Role::stage), [&](const std::string& node) {
        return metric(leader = node, "log_leading") == 1;
      });
    }));
    return leader;
  }
  // A member that has come back twice is handed no log for a minute, unless the others have forgotten it.
  bool regains_lead(const std::string& node) {
    cluster->wait_until_ready();
    for (const std::string& other : names(Role::stage)) {
      if (other == node) continue;
      cluster->kill(other);
      cluster->start(other);
      cluster->wait_until_ready();
    }
    return await([&] { return stage_leader() == node; });
  }
  // Flips a bit in the first copy of `text` in each of the folder's files that has one.
  static size_t flip_bits(const fs::path& folder, const std::string& text) {
    size_t flipped = 0;
    for (const fs::directory_entry& file : fs::directory_iterator(folder)) {
      if (!file.is_regular_file()) continue;
      std::string bytes = read_whole_file(file);
      const size_t at = bytes.find(text);
      if (at == std::string::npos) continue;
      bytes[at] ^= 1;
      replace_file(file, bytes);
      ++flipped;
    }
    return flipped;
  }
};

TEST_F(RealDisks, VotingOutlivesOneFailingDiskAndWaitsForAMajority) {
  start();
  const BattleId battle = create_battle();
  fail_writes("tally0", true);
  send_gifts(battle, 1, 20);
  ASSERT_TRUE(await([&] { return metric("tally0", "log_disk_failing") == 1; }));

  fail_writes("tally1", true);
  const auto newest = [&] { return call("GET", tools::battle_path(battle)).at("newest_index").as_int64(); };
  const int64_t before = newest();
  EXPECT_THROW(gateway.call(gift(battle, 21)), Refusal);
  EXPECT_TRUE(await([&] { return newest() > before + 2; }));

  for (const std::string node : {"tally0", "tally1"}) fail_writes(node, false);
  cluster->wait_until_ready();
  cluster->kill("tally2");
  send_gifts(battle, 1, 30);
  EXPECT_EQ(final_points(battle), 30 * 31 / 2);
}

// Gives each stage node a small file system of its own, which only this process and its children see.
class FullDisks : public RealDisks {
 protected:
  void SetUp() override {
    enter_namespace(CLONE_NEWNS);
    ASSERT_EQ(mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr), 0) << std::strerror(errno);
    for (const char* node : kNodes) {
      create_directory(folder / node);
      ASSERT_EQ(mount("tmpfs", (folder / node).c_str(), "tmpfs", 0, "size=8m"), 0) << std::strerror(errno);
    }
  }
  void TearDown() override {
    cluster.reset();
    for (const char* node : kNodes) umount((folder / node).c_str());
  }

  void fill(const std::string& node) { std::ofstream(folder / node / "filler") << std::string(8 << 20, 'x'); }
  void free(const std::string& node) { remove(folder / node / "filler"); }

  static constexpr std::array kNodes = {"stage0", "stage1", "stage2"};
};

TEST_F(FullDisks, AnOldStoreIsNotWrittenAnewWithoutRoom) {
  const LogId shard{1, 2, 3};
  std::vector<StoredResult> results;
  for (uint64_t number = 1; number <= 1700; ++number)
    results.push_back(
        {number, {.id = {shard, number}, .spec = {.reference = std::string(3000, 'x')}}, number});
  ResultStore(folder / "old").add(shard, results, results.size());
  sqlite::Database(folder / "old").execute("PRAGMA auto_vacuum = NONE; VACUUM");
  copy_file(folder / "old", folder / "stage0" / "results");
  ResultStore store(folder / "stage0" / "results");
  for (bool more = true; more;) ASSERT_NO_THROW(more = store.prune(store.names(shard, 0, 999, 20), 0, 20));
}

TEST_F(FullDisks, AStageNodeStoresWhatItMissedOnceThereIsRoomEvenIfItRestartedMeanwhile) {
  start();
  const BattleId battle = create_battle();
  send_gift(battle, 7);
  const std::string full = stage_leader();
  ASSERT_EQ(final_points(battle), 7);
  fill(full);
  ASSERT_TRUE(await([&] {
    return metric(full, "stage_store_failures_total") > 0 || metric(full, "log_disk_failing") == 1;
  }));
  EXPECT_EQ(final_points(create_battle()), 0);

  cluster->kill(full);
  cluster->start(full);
  ASSERT_TRUE(await([&] { return metric(full, "log_disk_failing") == 1; }))
      << read_whole_file(cluster->log_path(full));
  free(full);
  cluster->wait_until_ready();
  await_retirement();
  const ResultStore store(cluster->data_folder(full) / "results" / "results.sqlite");
  ASSERT_TRUE(await([&] { return store.find(battle).has_value(); })) << "before any other member restarts";
  ASSERT_TRUE(regains_lead(full));
  EXPECT_EQ(final_points(battle), 7);
}

TEST_F(RealDisks, EachTallyNodeInTurnRepairsAFlippedBitInItsLog) {
  start();
  const BattleId battle = create_battle();
  int gifts = 0;
  for (const std::string& node : names(Role::tally)) {
    send_gifts(battle, gifts + 1, gifts + 20);
    const VoteId in_mid_log = parse_vote_id(fmt::format("{:032x}", gifts + 5));
    gifts += 20;
    ASSERT_TRUE(await([&] { return metric(node, "tally_vote_ids") == gifts; }));
    cluster->kill(node);
    ASSERT_GT(flip_bits(cluster->data_folder(node), wire::encode(in_mid_log)), 0);
    cluster->start(node);
    cluster->wait_until_ready();
    EXPECT_GT(metric(node, "log_damaged_files_total"), 0);
  }
  EXPECT_EQ(final_points(battle), gifts * (gifts + 1) / 2);
}

TEST_F(RealDisks, ADamagedResultIsMendedFromAnotherMember) {
  start();
  const BattleId battle = create_battle();
  send_gift(battle, 7);
  ASSERT_EQ(final_points(battle), 7);
  await_retirement();

  const std::string node = stage_leader();
  const fs::path results = cluster->data_folder(node) / "results";
  cluster->kill(node);
  // Opening and closing moves SQLite's own log, which has checksums, into the main file.
  std::ignore = ResultStore(results / "results.sqlite").marks();
  ASSERT_EQ(flip_bits(results, "ana"), 1);
  cluster->start(node);
  ASSERT_TRUE(regains_lead(node));
  EXPECT_EQ(final_points(battle), 7);
  EXPECT_THAT(read_whole_file(cluster->log_path(node)), testing::HasSubstr("results.sqlite is damaged"));
}

TEST_F(RealDisks, LateFollowersTakeSnapshotsUnderLoadAndThenCarryTheirCells) {
  options.shape.lanes = 1;
  options.settings.log_snapshot_bytes = 4096;
  start();
  const BattleId battle = create_battle();
  int gifts = 0;
  const auto vote_until = [&](const std::function<bool()>& condition) {
    EXPECT_TRUE(eventually([&] {
      send_gifts(battle, gifts + 1, gifts + 10);
      gifts += 10;
      return condition();
    }));
  };
  for (const std::string role : {"stage", "tally"}) {
    const std::string late = role + "0";
    cluster->kill(late);
    const double written = metric(role + "1", "log_written_bytes_total");
    vote_until([&] { return metric(role + "1", "log_written_bytes_total") > written + 16'384; });
    cluster->start(late);
    vote_until([&] { return metric(late, "ready") == 1; });
    EXPECT_GT(metric(late, "log_snapshots_installed_total"), 0);
    cluster->kill(role + "1");
  }
  send_gifts(battle, 1, 10);
  EXPECT_EQ(final_points(battle), gifts * (gifts + 1) / 2);
}

TEST_F(RealDisks, ATallyCellThatReturnsEmptyPublishesNoNumber) {
  start();
  const BattleId battle = create_battle();
  const std::string path = tools::battle_path(battle);
  send_gift(battle, 7);
  const BattleId closed_meanwhile = create_battle();
  send_gift(closed_meanwhile, 5);
  for (const std::string& node : names(Role::tally)) {
    cluster->kill(node);
    remove_all(cluster->data_folder(node));
  }
  for (const std::string& node : names(Role::tally)) cluster->start(node);
  EXPECT_THROW(gateway.call(gift(battle, 8)), Refusal);
  EXPECT_EQ(final_points(closed_meanwhile), 5);

  ASSERT_EQ(
      shell(fmt::format("'{}' found --fleet '{}'", DUELCAST_BINARY, cluster->fleet_path().string())).status,
      0);
  const BattleId next = create_battle();
  send_gift(next, 9);
  EXPECT_EQ(final_points(next), 9);

  call("POST", path + "/close");
  ASSERT_TRUE(await([&] { return call("GET", path).at("outcome") != "pending"; }));
  EXPECT_EQ(call("GET", path).at("outcome"), "lost");
}

}  // namespace
}  // namespace duelcast::test
