// What `duelcast status` tells an operator whose machines differ.
#include <sys/resource.h>

#include <fstream>
#include <thread>

#include "base/files.h"
#include "fleet/admin_client.h"
#include "server/cluster.h"

namespace duelcast::test {
namespace {

using testing::AllOf;
using testing::ContainsRegex;
using testing::HasSubstr;
using testing::Not;

class Operator : public ClusterTest {
 protected:
  void expect_status(const std::string& arguments, int exit_status, const auto& matcher) {
    Ran ran;
    EXPECT_TRUE(eventually(
        [&] {
          ran = command("status " + arguments);
          return ran.status == exit_status && testing::Value(ran.output, matcher);
        },
        20s))
        << ran.output;
  }

  // Each member's folder from before is kept as NAME.old.
  void found_the_stage_anew() {
    const std::array<std::string, 3> members = {"stage0", "stage1", "stage2"};
    for (const std::string& name : members) {
      cluster->kill(name);
      rename(cluster->data_folder(name), cluster->data_folder(name + ".old"));
    }
    for (const std::string& name : members) cluster->start(name);
    expect_status("", 1, ContainsRegex("cell 1 is not founded.*bring back its folders.*NO DATA"));
    ASSERT_EQ(command("found 1").status, 0);
    cluster->wait_until_ready();
  }

  void start_on_its_old_folder(const std::string& name) {
    cluster->kill(name);
    remove_all(cluster->data_folder(name));
    rename(cluster->data_folder(name + ".old"), cluster->data_folder(name));
    cluster->start(name);
  }
};

TEST_F(Operator, StatusAndAMetricNameANodeThatANeighbourLeavesNoCpu) {
  start();
  const pid_t mixer = cluster->pid("mixer0");
  cpu_set_t core{};
  CPU_SET(sched_getcpu(), &core);
  ASSERT_EQ(sched_setaffinity(mixer, sizeof core, &core), 0);
  const auto metrics = [&](size_t times) {
    const auto answer =
        ask_nodes(cluster->file(), std::vector<std::string>(times, "mixer0"), "/metrics").front();
    return answer ? answer->body : "";
  };
  const auto spin = [&](const std::stop_token& stop) {
    sched_setaffinity(0, sizeof core, &core);
    while (!stop.stop_requested()) {
    }
  };
  // Being asked is its only work.
  const auto ask = [&](const std::stop_token& stop) {
    while (!stop.stop_requested()) metrics(32);
  };
  const std::string machine = cluster->file().node("mixer0").address;
  {
    const std::array load = {std::jthread(spin), std::jthread(ask), std::jthread(ask), std::jthread(ask)};
    const std::string series = fmt::format(R"(cpu_short{{machine="{}"}} 1)", machine);
    ASSERT_TRUE(eventually([&] { return testing::Value(metrics(1), HasSubstr(series)); }, 20s)) << metrics(1);
  }
  expect_status("", 0, ContainsRegex(machine + R"( is short of CPU \([a-z0-9, ]*mixer0)"));
}

TEST_F(Operator, StatusNamesOnlyTheMemberWhoseEpochIsNotTheLeaders) {
  start();
  found_the_stage_anew();
  start_on_its_old_folder("stage2");
  expect_status("", 1,
                AllOf(HasSubstr("stage2 has the data of another epoch"), HasSubstr("; without stage2\n"),
                      HasSubstr("stage0 is in another epoch than this member"),
                      Not(ContainsRegex("stage[01] has the data"))));

  // Now the only good folder is outnumbered.
  start_on_its_old_folder("stage1");
  expect_status("", 1,
                AllOf(HasSubstr("from different foundings"), HasSubstr("; stage1, stage2 on epoch"),
                      Not(HasSubstr("has the data"))));
}

TEST_F(Operator, StatusFailsWhileANodeRunsOnAnotherFleetFile) {
  start();
  create_directory(folder / "desk");
  replace_file(folder / "desk/fleet.toml", "# A copy.\n" + read_whole_file(cluster->fleet_path()));
  expect_status("--fleet desk/fleet.toml", 0, Not(HasSubstr("ANOTHER")));

  FleetFile rotated = cluster->file();
  rotated.secrets.keys.platform = Secrets::generate().keys.platform;
  rotated.save(folder / "desk/fleet.toml");
  expect_status("--fleet desk/fleet.toml", 1, ContainsRegex("edge0 [^\n]* ANOTHER fleet file"));
  rotated.save(cluster->fleet_path());
  expect_status("--fleet desk/fleet.toml", 0, Not(HasSubstr("ANOTHER")));
}

TEST_F(Operator, AnIdleMemberIsNotReadyOnceItsFolderIsSwapped) {
  start();
  rename(cluster->data_folder("tally1"), cluster->data_folder("tally1.old"));
  create_directory(cluster->data_folder("tally1"));
  expect_status("", 1, ContainsRegex("tally1 [^\n]*replaced or emptied"));
  cluster->kill("tally1");
  cluster->start("tally1");
  expect_status("", 0, Not(HasSubstr("replaced or emptied")));
}

TEST_F(Operator, ACellMayBeRemovedOnlyOnceItHoldsNoBattle) {
  options.settings.keep_vote_ids = 1s;
  options.settings.cut_window = 3s;
  start();
  const std::string battle = create_battle();
  send_gift(battle, 7);
  const std::string edit = "fleet duelcast-data/fleet.toml ";
  EXPECT_THAT(
      command(edit + "--drain 1 --remove 1 --stage-cells 1 --cell-size 1 --machines m9=127.9.9.9").output,
      HasSubstr("LOSE data of cell 1: it still takes new battles"));
  ASSERT_EQ(command(edit + "--drain 1,2").status, 0);
  expect_status("", 1,
                AllOf(HasSubstr("UNSAFE to remove: it has battles that are running"),
                      ContainsRegex("UNSAFE to remove: it has [^\n]*vote IDs")));
  EXPECT_THAT(command(edit + "--remove 1 --stage-cells 1 --cell-size 1 --machines m9=127.9.9.9").output,
              HasSubstr("LOSE data of cell 1: it has battles"));
  insist("POST", battle + "/end");
  expect_status("", 1, AllOf(HasSubstr("may be removed"), Not(HasSubstr("UNSAFE to remove"))));
}

TEST_F(Operator, ASecondMachineIsNotReplacedBeforeTheFirstHasCaughtUp) {
  options.planned = LocalCluster::plan(options);
  for (NodeEntry& node : options.planned->nodes) node.machine = "m-" + node.member.name;
  start();
  for (const std::string& address : {std::string("127.9.9.8"), cluster->file().node("stage0").address}) {
    cluster->file().save(folder / "desk.toml");
    Ran first;
    EXPECT_TRUE(eventually([&] {
      first = command("fleet desk.toml --replace m-stage0 m8=" + address);
      return first.status == 0;
    })) << first.output;
    const std::string second = "fleet desk.toml --replace m-stage1 m9=127.9.9.9";
    EXPECT_THAT(command(second).output, ContainsRegex("LOSE data of cell 1: only [01] of its 3 members"));
    EXPECT_EQ(FleetFile::load(folder / "desk.toml").node("stage1").machine, "m-stage1");
    EXPECT_EQ(command(second + " --unchecked").status, 0);
  }
}

TEST_F(Operator, AnEditTurnsOnTheGuardAgainstRevertedMachines) {
  start();
  const std::string battle = create_battle();
  FleetFile file = cluster->file();
  file.vm_generation_file = folder / "generation";
  file.save(cluster->fleet_path());
  expect_status("", 1, ContainsRegex("tally0 [^\n]*refused the fleet file: cannot open"));
  replace_file(file.vm_generation_file, "first");
  file.save(cluster->fleet_path());
  expect_status("", 0, Not(HasSubstr("refused")));

  const auto noticed = [&](const std::string& name) {
    return testing::Value(read_whole_file(cluster->log_path(name)), HasSubstr("back in time"));
  };
  send_gift(battle, 1);
  EXPECT_FALSE(noticed("stage0") || noticed("tally0"));
  std::ofstream(file.vm_generation_file, std::ios::app) << "second";
  send_gift(battle, 2);
  EXPECT_TRUE(eventually([&] { return noticed("stage0") && noticed("tally0"); }));
}

TEST_F(Operator, AnEditThatFindsNoFreeDescriptorIsTakenUpLater) {
  start();
  const pid_t edge = cluster->pid("edge0");
  rlimit usual{};
  ASSERT_EQ(prlimit(edge, RLIMIT_NOFILE, nullptr, &usual), 0);
  const rlimit none = {3, usual.rlim_max};
  ASSERT_EQ(prlimit(edge, RLIMIT_NOFILE, &none, nullptr), 0);
  FleetFile rotated = cluster->file();
  rotated.secrets.keys = Secrets::generate().keys;
  rotated.save(cluster->fleet_path());
  ASSERT_TRUE(eventually([&] {
    return testing::Value(read_whole_file(cluster->log_path("edge0")), HasSubstr("keeps its fleet"));
  }));
  ASSERT_EQ(prlimit(edge, RLIMIT_NOFILE, &usual, nullptr), 0);
  EXPECT_TRUE(eventually([&] { return call("POST", "/v1/battle-ids")["status"] == 401; }, 30s));
}

TEST_F(Operator, AKeyWithAPassphraseIsRefusedWithoutAPrompt) {
  const SelfSigned files = make_self_signed(folder, "node");
  options.link_tls = {files.cert, files.key, files.cert};
  start();
  const std::string plain = read_whole_file(files.key);
  replace_file(files.key,
               shell("openssl pkey -aes128 -passout pass:secret -in " + files.key.string()).output);
  expect_status("", 1, HasSubstr("it has a passphrase"));
  EXPECT_THAT(read_whole_file(cluster->log_path("edge0")), Not(HasSubstr("Enter PEM")));
  replace_file(files.key, plain);
  expect_status("", 0, HasSubstr("ready"));
}

}  // namespace
}  // namespace duelcast::test
