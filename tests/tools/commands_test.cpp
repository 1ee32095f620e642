#include <future>

#include "base/files.h"
#include "server/cluster.h"

namespace duelcast::test {
namespace {

using testing::ContainsRegex;
using testing::HasSubstr;

class Commands : public ClusterTest {
 protected:
  void create(const std::string& codec) {
    start();
    id = insist("POST", "/v1/battle-ids").at("id").as_string();
    insist(
        "PUT", "/v1/battles/" + id,
        R"({"hosts": [{"id": "ana", "name": "Ana\u001b[2J", "room": "r1"}, {"id": "bo", "name": "Bo", "room": "r2"}],
               "result_s": 1, "media": {"fps": 8, "codec": ")" +
            codec + "\"}}");
  }

  // Its output goes to NAME.txt.
  std::future<Ran> in_background(const std::string& name, const std::string& arguments) {
    return std::async(std::launch::async,
                      [=, this] { return command(fmt::format("{} > {}.txt 2>&1", arguments, name)); });
  }

  std::string output_of(const std::string& name) {
    return shell("cat " + (folder / (name + ".txt")).string()).output;
  }

  void wait_for(const std::string& name, const std::string& pattern) {
    EXPECT_TRUE(eventually([&] { return testing::Value(output_of(name), ContainsRegex(pattern)); }))
        << pattern << " is not in " << output_of(name);
  }

  void end_battle() { insist("POST", "/v1/battles/" + id + "/end"); }

  std::string id;
};

TEST_F(Commands, AViewerSeesAHostSwitchesAndVotesByKeyAndGetsTheResult) {
  create("synthetic");
  shell("printf 1b > " + (folder / "keys").string());
  auto host = in_background("host", "host " + id + " --as ana");
  auto viewer = in_background("viewer", "watch " + id + " < keys");
  wait_for("viewer", R"(seat1.portrait1 [0-9:]+ \| Bo 1 \(no video\) \| Ana\[2J 0 \(live [0-9]+\))");
  EXPECT_THAT(command("vote " + id + " ana --points 1500").output, HasSubstr("counted for ana"));
  end_battle();
  EXPECT_EQ(viewer.get().status, 0);
  EXPECT_EQ(host.get().status, 0);
  EXPECT_THAT(output_of("viewer"), HasSubstr("Vote for Bo: counted"));
  EXPECT_THAT(output_of("viewer"), HasSubstr("Winner: Ana[2J | Bo 1 (no video) | Ana[2J 1,500"));
  EXPECT_THAT(output_of("host"), ContainsRegex("ended. [1-9][0-9]* chunks were taken"));
}

TEST_F(Commands, FieldCaseANameWhoseFirstAddressIsDeadIsReachedAtItsSecond) {
  create("synthetic");
  const NodeEntry edge = cluster->file().node("edge0");
  const std::string url = fmt::format("http://edges.test:{}", edge.client_port);
  // The edge names itself by another, so that WebSockets learn nothing from the HTTP calls.
  FleetFile edited = cluster->file();
  edited.nodes.at(0).member.url = fmt::format("http://sockets.test:{}", edge.client_port);
  edited.save(cluster->fleet_path());
  ASSERT_TRUE(eventually([&] {
    return call("GET", "/v1/battles/" + id + "/edges")["edges"] ==
           boost::json::array{edited.nodes[0].member.url};
  }));
  replace_file(folder / "hosts",
               fmt::format("127.0.0.2 edges.test sockets.test\n{} edges.test sockets.test\n", edge.address));

  // Only the command sees those names.
  auto viewer = std::async(std::launch::async, [&] {
    return shell(
        fmt::format("cd '{}' && RESOLV_MULTI=on unshare -rm sh -c 'mount --bind hosts /etc/hosts && "
                    "exec \"$0\" watch {} --edge {}' '{}' </dev/null >viewer.txt 2>&1",
                    folder.path().string(), id, url, DUELCAST_BINARY));
  });
  wait_for("viewer", R"(Bo 0 \(no video\))");
  end_battle();
  EXPECT_EQ(viewer.get().status, 0);
}

TEST_F(Commands, AHostsVideoFileFillsItsTile) {
  create("h264");
  ASSERT_EQ(
      shell("ffmpeg -v error -f lavfi -i color=white:s=1918x1078:r=50:d=1 " + (folder / "white.mkv").string())
          .status,
      0);
  auto host = in_background("host", "host " + id + " --as bo --video white.mkv");
  const std::string look = fmt::format(
      "ffmpeg -v quiet -nostdin -i '{}/v1/battles/{}/hls/seat1.portrait0.m3u8?token={}' -frames:v 1 "
      "-vf crop=2:2:40:200 -f rawvideo -pix_fmt gray -",
      cluster->file().edge_urls()[0], id, cluster->file().secrets.keys.platform[0]);
  EXPECT_TRUE(eventually([&] {
    const Ran pixels = shell(look);
    return pixels.status == 0 && !pixels.output.empty() && static_cast<uint8_t>(pixels.output[0]) > 240;
  }));
  end_battle();
  EXPECT_EQ(host.get().status, 0) << output_of("host");
}

TEST_F(Commands, AVoteCountsOnceForItsFirstChoiceAndNotAfterTheClose) {
  create("synthetic");
  const std::string same = " --id 0F8FAD5B-D9CB-469F-A165-70867728950E";
  EXPECT_THAT(command("vote " + id + " ana" + same).output, HasSubstr(": counted for ana"));
  EXPECT_THAT(command("vote " + id + " bo" + same).output, HasSubstr(": already_counted for ana"));
  EXPECT_EQ(final_points("/v1/battles/" + id), 1);
  const Ran late = command("vote " + id + " bo");
  EXPECT_THAT(late.output, HasSubstr(": closed"));
  EXPECT_EQ(late.status, 1);
}

TEST_F(Commands, AGiftIsDecimalAndSucceedsOnlyIfItIsInTheTally) {
  create("synthetic");
  const std::string gift = "vote " + id + " --id " + std::string(32, '7');
  EXPECT_THAT(command(gift + " ana --points 0100").output, HasSubstr(": counted for ana, with points 100\n"));
  EXPECT_EQ(command(gift + " ana --points 100").status, 0);
  EXPECT_EQ(command(gift + " ana --points 500").status, 1);
  EXPECT_EQ(command(gift + " bo --points 100").status, 1);
  EXPECT_EQ(command(gift + " ana --points 0x64").status, 2);
  EXPECT_EQ(command("vote " + id + " ana --id ''").status, 2);
  EXPECT_EQ(final_points("/v1/battles/" + id), 100);
}

TEST_F(Commands, AnInterruptedVoteGivesItsId) {
  create("synthetic");
  cluster->pause("edge0");
  const Ran ran = shell(fmt::format("cd '{}' && timeout 3 '{}' vote {} ana --points 5",
                                    folder.path().string(), DUELCAST_BINARY, id));
  EXPECT_THAT(ran.output, ContainsRegex("interrupted.*--id [0-9a-f]{32}"));
  cluster->pause("edge0", false);
}

TEST_F(Commands, ANameThatIsNotFoundStopsNothingWhileAnotherEdgeWorks) {
  create("synthetic");
  // No name server is asked for a name with an empty label.
  const std::string lost = " --edge http://no..such:7000";
  EXPECT_EQ(command("vote " + id + " ana" + lost + " --edge " + cluster->file().edge_urls()[0]).status, 0);
  EXPECT_THAT(command("vote " + id + " ana" + lost).output,
              testing::AllOf(HasSubstr("cannot resolve"), testing::Not(HasSubstr("may be saved"))));
}

TEST_F(Commands, WatchFollowsToABattleWithOtherHostsAndSizes) {
  create("synthetic");
  const std::string next(insist("POST", "/v1/battle-ids").at("id").as_string());
  insist("PUT", "/v1/battles/" + next,
         R"({"hosts": [{"id": "di", "name": "Di"}, {"id": "ana", "name": "Ana", "room": "r1"}],
                                          "sizes": ["portrait2", "landscape1"]})");
  const std::string token = " --token $('" DUELCAST_BINARY "' token viewer --room r1)";
  auto own = in_background("own", "watch " + id + " < /dev/null");
  auto room = in_background("room", "watch " + id + token + " < /dev/null");
  for (const char* name : {"own", "room"}) wait_for(name, "Bo 0");
  insist("POST", "/v1/battles/" + id + "/end", R"({"next": ")" + next + "\"}");
  for (const char* name : {"own", "room"}) wait_for(name, "portrait2[^\n]* Di 0");
  insist("POST", "/v1/battles/" + next + "/end");
  EXPECT_EQ(own.get().status, 0) << output_of("own");
  EXPECT_EQ(room.get().status, 0) << output_of("room");
}

TEST_F(Commands, WatchSaysThatALapsedTokenCastsNoVote) {
  create("synthetic");
  auto viewer = in_background("viewer", "watch " + id + " <> keys");
  wait_for("viewer", "Bo 0");
  FleetFile edited = cluster->file();
  edited.secrets.keys.tokens = Secrets::generate().keys.tokens;
  edited.save(cluster->fleet_path());
  ASSERT_TRUE(eventually([&] { return command("status").status == 0; }));
  shell("printf a >> " + (folder / "keys").string());
  wait_for("viewer", "token has expired.*may not have counted");
  end_battle();
  viewer.wait();
}

TEST_F(Commands, AHostOutlastsAnOutageBetweenTwoBattles) {
  options.shape.cell_size = 1;
  create("synthetic");
  const std::string next(insist("POST", "/v1/battle-ids").at("id").as_string());
  auto host = in_background("host", "host " + id + " --as ana");
  wait_for("host", "Feeding");
  insist("POST", "/v1/battles/" + id + "/end", R"({"next": ")" + next + "\"}");
  ASSERT_TRUE(eventually([&] { return call("GET", "/v1/battles/" + id)["phase"] == "ended"; }));
  cluster->pause("stage0");
  // Longer than one call's patience.
  EXPECT_EQ(host.wait_for(14s), std::future_status::timeout) << output_of("host");
  cluster->pause("stage0", false);
  insist("PUT", "/v1/battles/" + next, R"({"hosts": [{"id": "di"}, {"id": "ana"}]})");
  wait_for("host", "Feeding as host 1");
  insist("POST", "/v1/battles/" + next + "/end");
  EXPECT_EQ(host.get().status, 0);
}

TEST_F(Commands, AHostWhoseTokenHasExpiredBeforeTheNextBattleFails) {
  options.shape.cell_size = 1;
  create("synthetic");
  const std::string next(insist("POST", "/v1/battle-ids").at("id").as_string());
  insist("PUT", "/v1/battles/" + next, R"({"hosts": [{"id": "di"}, {"id": "ana", "room": "r1"}]})");
  const std::string token = command("token host --room r1 --host ana --seconds 4").output;
  auto host = in_background("host", "host " + id + " --token " + token.substr(0, token.find('\n')));
  wait_for("host", "Feeding");
  std::this_thread::sleep_for(4s);
  insist("POST", "/v1/battles/" + id + "/end", R"({"next": ")" + next + "\"}");
  EXPECT_EQ(host.get().status, 1);
  EXPECT_THAT(output_of("host"), HasSubstr("expired"));
}

TEST_F(Commands, MistakesAreNamed) {
  create("synthetic");
  ASSERT_EQ(shell("ffmpeg -v error -f lavfi -i testsrc=d=0.1 " + (folder / "clip.mkv").string()).status, 0);
  const std::pair<std::string, std::string> mistakes[] = {
      {"watch 12", "32 hex digits"},
      {"watch " + id + " --layout big", "FOCUS.SIZE"},
      {"watch " + id + " --layout seat4.portrait0", "unknown_layout"},
      {"watch " + id + " --token wrong", "JWT"},
      {"watch " + id + " --fleet none.toml", "give --edge or --fleet"},
      {"vote " + id + " nobody", "host"},
      {"host " + id, "--as"},
      {"host " + id + " --as nobody", "host"},
      {"host " + id + " --as ana --listen srt://127.0.0.1:9000 --key base64+has+plus", "letters, digits"},
      {"host " + id + " --as ana --listen srt://127.0.0.1:99999 --key 0123456789", "srt://ADDRESS:PORT"},
      {"host 12 --as ana --listen srt://127.0.0.1:9000 --key 0123456789", "32 hex digits"},
      {"vote " + id + " ana --points 0", "1 to 4294967295"},
      {"fleet new.toml --machines a=127.0.0.1 --cell-size 1 --viewers nan", "nan is not a number"},
      {"host " + id + " --as ana --video none.mp4", "cannot open none.mp4"},
      {"host " + id + " --as ana --video clip.mkv", "codec is h264"}};
  for (const auto& [arguments, cause] : mistakes) {
    const Ran ran = command(arguments + " < /dev/null");
    EXPECT_NE(ran.status, 0) << arguments;
    EXPECT_THAT(ran.output, HasSubstr(cause)) << arguments;
  }
}

TEST(Demo, AllBattlesEndExactlyAndNothingIsLeftBehind) {
  const TempFolder folder;
  const Ran ran =
      shell(fmt::format("TMPDIR='{}' '{}' demo --seconds 4", folder.path().string(), DUELCAST_BINARY));
  EXPECT_EQ(ran.status, 0) << ran.output;
  EXPECT_THAT(ran.output, ContainsRegex("Killed mixer.*The result is exact.*/player/#battle=.*The result is "
                                        "exact.*A rematch.*Next battle.*The result is exact"));
  EXPECT_TRUE(is_empty(folder.path()));
}

}  // namespace
}  // namespace duelcast::test
