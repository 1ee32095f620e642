#include "server/cluster.h"

#include "base/files.h"

namespace duelcast::test {
namespace {

using testing::AllOf;
using testing::ContainsRegex;
using testing::HasSubstr;
using testing::Not;
using testing::ThrowsMessage;

TEST_F(ClusterTest, AVoteOutlivesTheDeathOfEveryNode) {
  start();
  const std::string battle = create_battle();
  send_gift(battle, 7);
  cluster.reset();
  start();
  send_gift(battle, 7);
  send_gift(battle, 30);
  EXPECT_EQ(final_points(battle), 37);
}

TEST_F(ClusterTest, EveryNodeDrainsAndRestartsInTurnOverTls) {
  const SelfSigned files = make_self_signed(folder, "fleet");
  options.link_tls = {files.cert, files.key, files.cert};
  start();
  const std::string battle = create_battle();
  int gifts = 0;
  for (const NodeEntry& node : cluster->file().nodes) {
    EXPECT_EQ(cluster->stop(node.member.name), 0);
    EXPECT_THAT(read_whole_file(cluster->log_path(node.member.name)), HasSubstr("] drained"));
    cluster->start(node.member.name);
    cluster->wait_until_ready();
    send_gift(battle, ++gifts);
  }
  EXPECT_EQ(final_points(battle), gifts * (gifts + 1) / 2);
}

TEST_F(ClusterTest, AFolderServesOneClusterAtATime) {
  start();
  const Ran second = command("up");
  EXPECT_EQ(second.status, 1);
  EXPECT_THAT(second.output, HasSubstr("another duelcast is running from"));
}

TEST_F(ClusterTest, ANodeThatCannotStartSaysWhy) {
  options.link_tls = {folder / "missing.crt", folder / "missing.key", folder / "missing.crt"};
  EXPECT_THAT([&] { start(); },
              ThrowsMessage<std::runtime_error>(HasSubstr("missing.crt: there is no such file")));
}

TEST_F(ClusterTest, StatusSaysWhichCellWaitsAndForWhom) {
  start();
  Ran status;
  ASSERT_TRUE(eventually([&] { return (status = command("status")).status == 0; }));
  EXPECT_THAT(status.output, AllOf(ContainsRegex("edge0 .* ready"), HasSubstr("tally cell 2 is led by")));

  cluster->kill("tally0");
  cluster->pause("tally2");
  // The first report can be from before tally1 has missed the paused member.
  const auto waits = AllOf(HasSubstr("tally cell 2 WAITS for tally0, tally2: 6 of 6"),
                           ContainsRegex("tally0 .* down"), ContainsRegex("tally1 .* waiting"));
  EXPECT_TRUE(eventually([&] { return testing::Value((status = command("status")).output, waits); }))
      << status.output;
  EXPECT_EQ(status.status, 1);
  EXPECT_THAT(cluster->admin_get("tally1", "/metrics"), HasSubstr("\nduelcast_ready 0\n"));
  EXPECT_EQ(cluster->admin_get("tally1", "/healthz"), "ok\n");

  cluster->pause("tally2", false);
  cluster->start("tally0");
  cluster->wait_until_ready();
}

TEST_F(ClusterTest, FieldCaseStatusSaysBeforehandThatAStopIsUnsafeWhileAZoneIsOut) {
  options.shape.cell_size = 5;
  start();
  FleetFile zoned = cluster->file();
  deal_to_zones(zoned, 3);
  for (NodeEntry& node : zoned.nodes) node.machine = "m-" + node.member.name;
  zoned.save(folder / "zoned.toml");
  const auto expect_status = [&](const auto& matcher) {
    std::string output;
    EXPECT_TRUE(eventually([&] {
      return testing::Value(output = command("status --fleet zoned.toml").output, matcher);
    })) << output;
  };
  const std::string version = DUELCAST_VERSION;
  EXPECT_THAT(command("--version").output, testing::StartsWith(version));
  expect_status(AllOf(ContainsRegex("tally4 +zone1/m-tally4 +[0-9.]+ +" + version + " +ready"),
                      Not(HasSubstr("UNSAFE"))));
  cluster->kill("tally0");
  expect_status(AllOf(HasSubstr("without tally0"), Not(HasSubstr("UNSAFE"))));
  cluster->kill("tally3");
  expect_status(AllOf(HasSubstr("UNSAFE to stop or restart tally1, tally2, tally4:"),
                      HasSubstr("tally cell 2 is led by")));

  EXPECT_EQ(cluster->stop("tally1"), 0);
  expect_status(HasSubstr("tally cell 2 WAITS"));
  cluster->start("tally1");
  expect_status(HasSubstr("tally cell 2 is led by"));

  cluster->kill("tally1");
  cluster->start("tally1");
  expect_status(AllOf(ContainsRegex("tally1 [^\n]*a leader of log"), HasSubstr("tally cell 2 WAITS")));
}

TEST_F(ClusterTest, FieldCaseADrainedMachineHandsOverItsLeaders) {
  start();
  const std::string battle = create_battle();
  FleetFile edited = cluster->file();
  for (NodeEntry& node : edited.nodes) {
    if (node.member.name == "stage1" || node.member.name == "tally1") node.machine = "m1";
  }
  edited.save(cluster->fleet_path());
  const auto leaders_after = [&](const std::string& change, const auto& matcher) {
    EXPECT_EQ(command("fleet duelcast-data/fleet.toml " + change).status, 0);
    Ran status;
    EXPECT_TRUE(eventually([&] {
      status = command("status");
      return status.status == 0 && testing::Value(status.output, AllOf(matcher, Not(HasSubstr("WAITS"))));
    })) << status.output;
  };
  leaders_after("--drain m1", Not(ContainsRegex("(stage|tally)1 x")));
  send_gift(battle, 7);
  leaders_after("--undrain m1", AllOf(HasSubstr("stage1 x"), HasSubstr("tally1 x")));
  EXPECT_EQ(final_points(battle), 7);
}

TEST_F(ClusterTest, ACellThatLostEveryDiskWaitsToBeFoundedWithTheSecret) {
  start();
  for (const std::string name : {"tally0", "tally1", "tally2"}) {
    cluster->kill(name);
    remove_all(cluster->data_folder(name));
  }
  for (const std::string name : {"tally0", "tally1", "tally2"}) cluster->start(name);
  ASSERT_TRUE(eventually(
      [&] { return command("status").output.find("cell 2 is not founded") != std::string::npos; }));

  FleetFile stranger = cluster->file();
  stranger.secrets = Secrets::generate();
  stranger.save(folder / "stranger.toml");
  EXPECT_THAT(command("found 2 --fleet stranger.toml").output,
              HasSubstr("founding needs the fleet's node secret"));
  EXPECT_THAT(command("status").output, HasSubstr("cell 2 is not founded"));

  const Ran founded = command("found");
  EXPECT_THAT(founded.output, HasSubstr("cell 2 is founded"));
  EXPECT_EQ(command("found").output, founded.output);
  cluster->wait_until_ready();
}

TEST_F(ClusterTest, KeysRotateByAnEditAndABadEditChangesNothing) {
  start();
  FleetFile edited = cluster->file();
  edited.secrets.keys = Secrets::generate().keys;
  edited.save(cluster->fleet_path());
  ASSERT_TRUE(eventually([&] { return call("POST", "/v1/battle-ids")["status"] == 401; }));
  key = edited.secrets.keys.platform[0];
  insist("POST", "/v1/battle-ids");

  replace_file(cluster->fleet_path(), "colour = 1\n" + read_whole_file(cluster->fleet_path()));
  ASSERT_TRUE(eventually([&] {
    return cluster->admin_get("edge0", "/status").find(":1: colour is not a known key") != std::string::npos;
  }));
  create_battle();
  for (const NodeEntry& node : edited.nodes) {
    EXPECT_THAT(read_whole_file(cluster->log_path(node.member.name)),
                AllOf(Not(HasSubstr(*key)), Not(HasSubstr(edited.secrets.node))));
  }
}

TEST_F(ClusterTest, InspectDecodesASegmentAndADataFolder) {
  start();
  const std::string battle = create_battle();
  ASSERT_TRUE(eventually([&] {
    return shell(fmt::format("curl -sf --noproxy '*' -o '{}' '{}{}/segments/seat1.portrait0/newest?token={}'",
                             (folder / "segment").string(), cluster->file().edge_urls()[0], battle,
                             cluster->file().secrets.keys.platform[0]))
               .status == 0;
  }));
  EXPECT_THAT(
      command("inspect segment").output,
      AllOf(HasSubstr("seat1.portrait0"), HasSubstr("frame 0: [host 1 "), HasSubstr("good checksums")));

  std::string damaged = read_whole_file(folder / "segment");
  damaged[damaged.size() / 2] ^= 1;
  replace_file(folder / "segment", damaged);
  const Ran refused = command("inspect segment");
  EXPECT_EQ(refused.status, 2);
  EXPECT_THAT(refused.output, HasSubstr("is not a sound segment"));

  const Ran logs = command("inspect duelcast-data/stage0");
  EXPECT_EQ(logs.status, 0);
  EXPECT_THAT(logs.output, HasSubstr("term"));
}

}  // namespace
}  // namespace duelcast::test
