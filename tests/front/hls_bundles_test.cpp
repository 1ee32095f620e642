// HLS in bundles of about a second, with all sizes, and its audience.

#include <fstream>

#include "edge/api/hls/bundles.h"
#include "edge/api/hls/joined_mp4.h"
#include "front/hls.h"
#include "support/known_bug.h"

namespace duelcast::test {
namespace {

using testing::ElementsAre;
using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;

class HlsBundles : public Hls {
 protected:
  HlsBundles() : Hls(250) {}

  std::string got(const std::string& address) {
    const Response response = call("GET", address, "");
    EXPECT_EQ(response.result_int(), 200) << address << response.body();
    return response.body();
  }
  // The time, size, flags and checksum of each frame of the MP4's video ('v') or sound ('a').
  static std::string frames_in(const std::string& mp4, char track) {
    const TempFolder folder;
    std::ofstream(folder.path() / "in.mp4") << mp4;
    return shell(fmt::format("ffprobe -v error -select_streams {} -show_data_hash md5 -of csv -show_entries "
                             "packet=pts,dts,size,flags,data_hash '{}/in.mp4' 2>&1",
                             track, folder.path().string()))
        .output;
  }
  void expect_same_frames(const std::string& folder, Index bundle, Index segments) {
    std::string video = got(folder + "init.mp4");
    std::string sound = got(folder + "sound.mp4");
    for (Index index = 4 * bundle; index < 4 * bundle + segments; ++index) {
      video += got(fmt::format("{}{}.m4s", folder, index));
      sound += got(fmt::format("{}{}.m4a", folder, index));
    }
    const std::string joined = got(folder + "av.mp4") + got(fmt::format("{}av/{}.m4s", folder, bundle));
    EXPECT_THAT(frames_in(joined, 'v'), testing::AllOf(StartsWith("packet,"), frames_in(video, 'v')));
    EXPECT_THAT(frames_in(joined, 'a'), testing::AllOf(StartsWith("packet,"), frames_in(sound, 'a')));
  }
  std::string token_of(int number) {
    return sign_token(kTokenKey, {TokenRole::viewer,
                                  {id_of(battle), "", fmt::format("v{}", number)},
                                  static_cast<int64_t>(sim.wall_ms() / 1000 + 600)});
  }
  // Whether the rendition gets the high effort, while `turn` is taken each second.
  bool gets_high_effort(const std::function<void()>& turn) {
    const auto made = [&] {
      return sim.node(node_id("mixer0")).metrics().value("high_effort_mixed_total") +
             sim.node(node_id("mixer1")).metrics().value("high_effort_mixed_total");
    };
    for (int second = 0; second < 5; ++second, sim.run_for(1s)) turn();
    const double before = made();
    turn();
    sim.run_for(1s);
    return made() > before;
  }
  void set_crowd(uint32_t viewers) {
    sim.change_fleet(make_fleet({.edges = 1,
                                 .mixers = 2,
                                 .stage_cells = 1,
                                 .tally_cells = 1,
                                 .cell_size = 1,
                                 .settings = {.crowd_viewers = viewers}}));
  }
};

TEST_F(HlsBundles, HoldTheFramesOfFourSegmentsWithTheirSound) {
  const Peer host = feed_one_chunk();
  sim.run_for(4s);
  EXPECT_THAT(addresses_in(call("GET", entry(), viewer).body()), ElementsAre(EndsWith("/av.m3u8")));
  const std::string folder = signed_folder(viewer);
  EXPECT_THAT(got(folder + "av.m3u8"), HasSubstr("\n#EXTINF:1.000,\nav/1.m4s\n"));
  for (const Index bundle : {0, 1}) expect_same_frames(folder, bundle, 4);
}

TEST(HlsBundleLength, IsAboutASecondAndRoundsToOne) {
  Battle battle{.created_in = 11};
  for (Media& media = battle.spec.media = {.segment_ms = 250}; media.segment_ms <= 1000; ++media.segment_ms) {
    const Duration length = media.segment() * api::bundled_segments(battle);
    EXPECT_LT(length, 1500ms);
    EXPECT_GE(length, media.segment() < 750ms ? 900ms : 750ms);
  }
}

TEST(HlsBundleLength, KeepsAPlayerWithinTheGraceFromFormat12On) {
  Battle battle{.created_in = 12};
  for (Media& media = battle.spec.media = {.segment_ms = 250}; media.segment_ms <= 1000; ++media.segment_ms) {
    const Duration length = media.segment() * api::bundled_segments(battle);
    EXPECT_LE(4 * length + 1s, deadline::kGrace);
    EXPECT_GT(length + media.segment(), 1s);
  }
}

TEST_F(HlsBundles, AreListedOnceTheyAreWholeAndKeepTheirBytesUntilTheyExpire) {
  sim.run_for(20s);
  const std::string folder = signed_folder(viewer);
  const std::vector<std::string> names = playable(folder, "av.m3u8");
  ASSERT_EQ(names.size(), 7);
  EXPECT_LE(4 * std::stoull(names.back().substr(3)) + 3, newest());
  const Peer host = feed_one_chunk();
  const std::string address = fmt::format("{}av/{}.m4s", folder, run_until_shown() / 4 - 1);
  const Response first = call("GET", address, "");
  EXPECT_EQ(first["Cache-Control"], "public, max-age=0, s-maxage=1, stale-while-revalidate=0");
  // By then the edge has to join it again.
  sim.run_for(10s);
  EXPECT_EQ(got(address), first.body());
  EXPECT_EQ(client
                ->call(fmt::format("GET {} HTTP/1.1\r\nHost: test\r\nIf-None-Match: {}\r\n\r\n", address,
                                   std::string(first["ETag"])))
                .result_int(),
            304);
}

TEST_F(HlsBundles, TheLastIsAsShortAsTheBattleLeavesIt) {
  const std::string folder = signed_folder(viewer);
  sim.run_for(1s);
  ok("POST", battle + "/end");
  sim.run_for(3s);
  const Index length = newest() + 1;
  ASSERT_NE(length % 4, 0);
  EXPECT_THAT(got(folder + "av.m3u8"), EndsWith(fmt::format("#EXTINF:{:.3f},\nav/{}.m4s\n#EXT-X-ENDLIST\n",
                                                            0.25 * (length % 4), length / 4)));
  expect_same_frames(folder, length / 4, length % 4);
  EXPECT_THAT(refusal("GET", fmt::format("{}av/{}.m4s", folder, length / 4 + 1), ""), HasSubstr(" ended"));
}

TEST_F(HlsBundles, NoneThatTheEdgeHoldsOutlastsATakeDown) {
  const std::string folder = signed_folder(viewer);
  ok("POST", battle + "/end");
  sim.run_for(3s);
  got(folder + "av/0.m4s");
  ok("POST", battle + "/take-down");
  sim.run_for(1500ms);
  for (const char* name : {"av.m3u8", "av/0.m4s"})
    EXPECT_THAT(refusal("GET", folder + name, ""), StartsWith("410"));
}

TEST_F(HlsBundles, AListBeginsWithThreeThatHaveLostNothing) {
  loop.tick = [this] { sim.run_for(20ms); };
  const std::string folder = signed_folder(viewer);
  EXPECT_THAT(playable(folder, "av.m3u8"), ElementsAre("av/0.m4s", "av/1.m4s", "av/2.m4s"));
  const Peer host = feed_one_chunk();
  const Index lost = run_until_shown();
  restart_stage();
  sim.run_for(1500ms);
  const std::vector<std::string> names = playable(folder, "av.m3u8");
  ASSERT_EQ(names.size(), 3);
  EXPECT_GE(4 * std::stoull(names[0].substr(3)), lost);
}

// After 2 s it would leave the edge out for all its players. Its last try has no such header.
TEST_F(HlsBundles, AProxyIsNotKeptWaitingForAListsStart) {
  const std::string playlist = signed_folder(viewer) + "av.m3u8";
  const Time asked = sim.now();
  EXPECT_EQ(
      client->call("GET " + playlist + " HTTP/1.1\r\nHost: test\r\nDuelcast-Proxy: 1\r\n\r\n").result_int(),
      503);
  EXPECT_LT(sim.now() - asked, 1s);
}

TEST_F(HlsBundles, InAStallTheListIsRepeatedAndThenGoesOn) {
  sim.run_for(10s);
  const std::string playlist = signed_folder(viewer) + "av.m3u8";
  const auto last = [&] { return std::stoull(addresses_in(got(playlist)).back().substr(3)); };
  const Index before = last();
  loop.tick = [this] { sim.run_for(20ms); };
  sim.pause(node_id("stage0"), true);
  for (const Time end = sim.now() + 8s; sim.now() < end; sim.run_for(1s)) {
    EXPECT_GE(addresses_in(got(playlist)).size(), 3);
    EXPECT_LE(last(), before + 1);
  }
  sim.pause(node_id("stage0"), false);
  sim.run_for(3s);
  EXPECT_GE(last(), before + 2);
}

TEST_F(HlsBundles, AnAddressWithoutARungListsEverySizeThatIsOffered) {
  const std::string some = create_with(250, R"("sizes": ["portrait1", "portrait3"], )");
  const std::string all = call("GET", battle + "/hls/seat1.landscape.m3u8", viewer).body();
  EXPECT_THAT(addresses_in(all),
              ElementsAre(EndsWith("/seat1.landscape0/av.m3u8"), EndsWith("/seat1.landscape1/av.m3u8"),
                          EndsWith("/seat1.landscape2/av.m3u8"), EndsWith("/seat1.landscape3/av.m3u8")));
  EXPECT_THAT(all, HasSubstr("RESOLUTION=1280x720"));
  EXPECT_THAT(addresses_in(call("GET", some + "/hls/grid.portrait.m3u8").body()),
              ElementsAre(EndsWith("/grid.portrait1/av.m3u8"), EndsWith("/grid.portrait3/av.m3u8")));
  for (const char* name : {"grid.landscape", "seat4.portrait", "bridge.portrait", "grid.portrait1.chain"})
    EXPECT_THAT(refusal("GET", fmt::format("{}/hls/{}.m3u8", some, name)), StartsWith("404 unknown_layout"));
}

TEST_F(HlsBundles, ViewersBehindACacheMakeACrowdButOneWhoReopensDoesNot) {
  set_crowd(20);
  sim.run_for(3s);
  const std::string playlist = signed_folder(viewer) + "av.m3u8";
  const std::string all_sizes = battle + "/hls/seat1.portrait.m3u8";
  for (int time = 0; time < 50; ++time) call("GET", all_sizes, token_of(0));
  EXPECT_FALSE(gets_high_effort([&] { got(playlist); }));
  for (int number = 1; number < 50; ++number) call("GET", all_sizes, token_of(number));
  EXPECT_TRUE(gets_high_effort([&] { got(playlist); }));
  for (int number = 1; number < 50; ++number)
    call("GET", battle + "/hls/grid.portrait.m3u8", token_of(number));
  EXPECT_FALSE(gets_high_effort([&] { got(playlist); }));
}

// The cache asks this edge every sixth second. One viewer's socket stands for the other edges' interest.
TEST_F(HlsBundles, ViewersBehindACacheThatTakesTurnsOverEdgesMakeACrowd) {
  set_crowd(20);
  sim.run_for(3s);
  const std::string playlist = signed_folder(viewer) + "av.m3u8";
  for (int number = 0; number < 50; ++number) call("GET", entry(), token_of(number));
  Peer other = open_socket("/v1/watch", viewer);
  other.send(
      client_frame(protocol::encode(protocol::Join{.battle = id_of(battle), .layout = {seat_focus(1), 0}})));
  ASSERT_TRUE(gets_high_effort([&] { got(playlist); }));
  int turn = 0;
  const bool is_a_crowd = gets_high_effort([&] {
    if (turn++ == 0) got(playlist);
    next<Segment>(other);
  });
  EXPECT_KNOWN_BUG(EXPECT_TRUE(is_a_crowd), "is_a_crowd");
}

TEST_F(HlsBundles, ViewersWhoFetchFromTheEdgeMakeACrowdButPollsDoNot) {
  set_crowd(20);
  sim.run_for(3s);
  loop.tick = [this] { sim.run_for(1ms); };
  const std::string folder = signed_folder(viewer);
  EXPECT_FALSE(gets_high_effort([&] {
    for (int player = 0; player < 50; ++player) got(folder + "av.m3u8");
  }));
  EXPECT_TRUE(gets_high_effort([&] {
    const std::string name = addresses_in(got(folder + "av.m3u8")).back();
    for (int player = 0; player < 50; ++player) got(folder + name);
  }));
}

TEST_F(HlsBundles, AFragmentThatIsCutShortIsRefused) {
  sim.run_for(1s);
  const std::string whole = got(signed_folder(viewer) + "0.m4s");
  for (size_t size = 0; size < whole.size(); ++size) {
    const std::array cut{std::string_view(whole).substr(0, size)};
    ASSERT_THROW(api::join_fragments(1, cut, cut), Refusal) << size;
  }
}

TEST_F(HlsBundles, AListThatNobodyHasAskedForLatelyIsNotRepeated) {
  sim.run_for(10s);
  const std::string playlist = signed_folder(viewer) + "av.m3u8";
  const auto last = [&] { return std::stoull(addresses_in(got(playlist)).back().substr(3)); };
  const Index before = last();
  for (int second = 0; second < 12; ++second, sim.run_for(1s)) call("GET", entry(), viewer);
  loop.tick = [this] { sim.run_for(20ms); };
  for (const char* mixer : {"mixer0", "mixer1"}) sim.stall(node_id(mixer), 4s);
  EXPECT_GE(last(), before + 12);
}

TEST_F(HlsBundles, AVoterWhoComesAfterTheCloseIsLedToNoListThatStandsStill) {
  sim.run_for(10s);
  got(signed_folder(viewer) + "av.m3u8");
  loop.tick = [this] { sim.run_for(20ms); };
  for (const char* mixer : {"mixer0", "mixer1"}) sim.stall(node_id(mixer), 8s);
  sim.run_for(2s);
  ok("POST", battle + "/close");
  sim.run_for(300ms);
  EXPECT_GE(call("GET", entry(), token_of(1)).result_int(), 503);
}

TEST_F(HlsBundles, APlayerThatStepsUpAtFullMixersIsLedBackDown) {
  sim.change_fleet(make_fleet({.edges = 1,
                               .mixers = 2,
                               .stage_cells = 1,
                               .tally_cells = 1,
                               .cell_size = 1,
                               .settings = {.mixer_mbit_per_s = 1}}));
  sim.crash(node_id("mixer1"));
  sim.run_for(5s);
  const auto sizes = addresses_in(call("GET", battle + "/hls/seat1.portrait.m3u8", viewer).body());
  got(battle + "/hls/" + sizes.front());
  loop.tick = [this] { sim.run_for(20ms); };
  const Response largest = call("GET", battle + "/hls/" + sizes.back(), "");
  EXPECT_EQ(largest.result_int(), 302);
  EXPECT_EQ(largest["Location"], "../seat1.portrait2/av.m3u8");
  EXPECT_EQ(largest["Cache-Control"], "no-store");
}

TEST_F(HlsBundles, AnEdgeThatIsCutOffServesNoneThatMayBeTakenDown) {
  sim.run_for(10s);
  const std::string folder = signed_folder(viewer);
  const std::string bundle = folder + addresses_in(got(folder + "av.m3u8")).back();
  got(bundle);
  loop.tick = [this] { sim.run_for(20ms); };
  sim.isolate(node_id("edge0"), true);
  sim.run_for(2s);
  EXPECT_EQ(
      client->call("GET " + bundle + " HTTP/1.1\r\nHost: test\r\nDuelcast-Proxy: 1\r\n\r\n").result_int(),
      503);
}

}  // namespace
}  // namespace duelcast::test
