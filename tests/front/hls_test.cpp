#include "front/hls.h"

#include <absl/time/time.h>
#include <fmt/format.h>

#include <fstream>
#include <future>

#include "contracts/model/segment.h"
#include "contracts/protocol/battle_json.h"
#include "edge/api/hls/playlists.h"
#include "support/known_bug.h"

namespace duelcast::test {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

TEST_F(Hls, AllViewersShareOneSetOfCacheableAddresses) {
  sim.run_for(20s);
  const std::string folder = signed_folder(viewer);
  EXPECT_EQ(signed_folder(token({.room = "ana"})), folder);
  EXPECT_EQ(call("GET", entry(), viewer)["Cache-Control"], "no-store");

  const Response playlist = call("GET", folder + "live.m3u8", "");
  const std::string for_a_second = "public, max-age=0, s-maxage=1, stale-while-revalidate=0";
  EXPECT_EQ(playlist["Cache-Control"], for_a_second);
  EXPECT_THAT(playlist.body(), Not(HasSubstr("ENDLIST")));
  const std::vector<std::string> names = addresses_in(playlist.body());
  ASSERT_EQ(names.size(), 14);
  const Index first = std::stoull(names[0]);
  EXPECT_THAT(playlist.body(), HasSubstr(fmt::format("MEDIA-SEQUENCE:{}\n", first)));
  for (Index index = first; index < first + names.size(); ++index) {
    const Response fragment = call("GET", folder + names[index - first], "");
    EXPECT_EQ(fragment["Cache-Control"], for_a_second);
    const Bytes whole(call("GET", fmt::format("{}/segments/seat1.portrait0/{}", battle, index)).body());
    EXPECT_EQ(fragment.body(), wire::decode<Segment>(whole.slice(1)).tracks.at(0).data.view());
  }
  const std::string init = call("GET", folder + "init.mp4", "").body();
  EXPECT_EQ(init.substr(4, 4), "ftyp");
  EXPECT_EQ(call("GET", battle + "/init/portrait0.mp4", viewer).body(), init);
}

TEST_F(Hls, ANewBattlesFirstPlaylistHasThreeSegments) {
  loop.tick = [this] { sim.run_for(20ms); };
  EXPECT_EQ(addresses_in(call("GET", signed_folder(viewer) + "live.m3u8", "").body()).size(), 3);
}

TEST_F(Hls, ThePlaylistEndsWithTheBattle) {
  const std::string folder = signed_folder(viewer);
  ok("POST", battle + "/end");
  sim.run_for(5s);
  const std::string playlist = call("GET", folder + "live.m3u8", "").body();
  const std::string last = serialize(ok("GET", battle).at("newest_index")) + ".m4s";
  EXPECT_THAT(playlist, testing::EndsWith(last + "\n#EXT-X-ENDLIST\n"));
  EXPECT_EQ(call("GET", folder + last, "").result_int(), 200);
}

TEST_F(Hls, AnIndexWhoseChunksAreLostIsNotListed) {
  const Peer host = feed_one_chunk();
  const Index lost = run_until_shown();
  restart_stage();
  sim.run_for(3s);

  const std::string folder = signed_folder(viewer);
  EXPECT_EQ(playable(folder).at(0), fmt::format("{}.m4s", lost + 1));
  EXPECT_THAT(refusal("GET", fmt::format("{}{}.m4s", folder, lost), ""), StartsWith("410 out_of_window"));
  EXPECT_EQ(call("GET", fmt::format("{}{}.m4s", folder, newest()), "").result_int(), 200);
}

TEST_F(Hls, AnEndedBattlesLostIndexesAreGaps) {
  const Peer host = feed_one_chunk();
  const Index lost = run_until_shown();
  ok("POST", battle + "/end");
  sim.run_for(30s);
  EXPECT_THAT(call("GET", signed_folder(viewer) + "live.m3u8", "").body(),
              HasSubstr(fmt::format("#EXT-X-GAP\n#EXTINF:0.500,\n{}.m4s\n", lost)));
}

TEST_F(Hls, APlayerThatOpensJustAfterARestartHasThreeSegments) {
  const Peer host = feed_one_chunk();
  run_until_shown();
  restart_stage();
  sim.run_for(500ms);
  EXPECT_GE(playable(signed_folder(viewer)).size(), 3);
}

// A player that opens now shares its list with those that were running.
TEST_F(Hls, AfterALongStallNoListNamesWhatHasExpired) {
  const std::string folder = signed_folder(viewer);
  std::string other = folder;
  other.replace(other.find("seat1"), 5, "seat0");
  for (int chunk = 0; chunk < 2; ++chunk) {
    const Peer host = feed_one_chunk(chunk);
    run_until_shown();
  }
  ok("POST", battle + "/hosts/ana/blank");
  run_until_shown();
  call("GET", folder + "live.m3u8", "");
  sim.pause(node_id("stage0"), true);
  loop.tick = [this] { sim.run_for(20ms); };
  for (const Time end = sim.now() + 18s; sim.now() < end; sim.run_for(1s))
    call("GET", folder + "live.m3u8", "");
  sim.pause(node_id("stage0"), false);
  sim.run_for(2s);
  EXPECT_GE(playable(other).size(), 3);
  EXPECT_GE(playable(folder).size(), 3);
}

TEST_F(Hls, AStepOfTheStagesWallClockShortensNoPlaylist) {
  sim.run_for(20s);
  const std::string folder = signed_folder(viewer);
  sim.step_wall_clock(node_id("stage0"), 30s);
  sim.run_for(2s);
  EXPECT_EQ(playable(folder).size(), 14);
}

TEST_F(Hls, AListedSegmentAndAnEndedPlaylistWaitOutAStall) {
  sim.run_for(3s);
  const std::string folder = signed_folder(viewer);
  loop.tick = [this] { sim.run_for(20ms); };
  const auto status_in_a_stall = [&](const std::string& name) {
    sim.pause(node_id("stage0"), true);
    sim.after(6s, [this] { sim.pause(node_id("stage0"), false); });
    return call("GET", folder + name, "").result_int();
  };
  EXPECT_EQ(status_in_a_stall(addresses_in(call("GET", folder + "live.m3u8", "").body()).at(0)), 200);
  sim.run_for(6s);
  ok("POST", battle + "/end");
  sim.run_for(5s);
  EXPECT_EQ(status_in_a_stall("live.m3u8"), 200);
}

TEST_F(Hls, AListedSegmentThatLosesItsPlaceAtAFullEdgeIsTriedAgain) {
  sim.run_for(10s);
  const std::string folder = signed_folder(viewer);
  const std::string oldest = addresses_in(call("GET", folder + "live.m3u8", "").body()).at(0);
  loop.tick = [this] { sim.run_for(20ms); };
  sim.pause(node_id("stage0"), true);
  sim.after(1s, node_id("edge0"), [this] {
    for (int count = 0; count < 20'000; ++count)
      the_edge->fetch({id_of(battle), {kBridgeFocus, 0}}, 99'999, [](const auto& /*fetched*/) {});
  });
  sim.after(4s, [this] { sim.pause(node_id("stage0"), false); });
  EXPECT_EQ(call("GET", folder + oldest, "").result_int(), 200);
}

TEST_F(Hls, ABanEndsTheViewersPlaylist) {
  const std::string folder = signed_folder(sign_token(
      kTokenKey,
      {TokenRole::viewer, {id_of(battle), "", "troll"}, static_cast<int64_t>(sim.wall_ms() / 1000 + 600)}));
  ok("PUT", battle + "/bans/troll");
  sim.run_for(3s);
  EXPECT_KNOWN_BUG(EXPECT_EQ(call("GET", folder + "live.m3u8", "").result_int(), 403) << "she plays on",
                   "she plays on");
}

TEST_F(Hls, TheVariantNamesItsCodecAndEverySegmentHasADate) {
  sim.run_for(3s);
  EXPECT_THAT(call("GET", entry(), viewer).body(),
              HasSubstr(R"(CODECS="avc1.640020,mp4a.40.2",RESOLUTION=288x512)"));
  const std::string playlist = call("GET", signed_folder(viewer) + "live.m3u8", "").body();
  for (const int64_t index : {0, 1, 2}) {
    const absl::Time date = absl::FromUnixMillis(ok("GET", battle).at("created_ms").as_int64() + 500 * index);
    EXPECT_THAT(playlist, HasSubstr(fmt::format(
                              "#EXT-X-PROGRAM-DATE-TIME:{}\n#EXTINF:0.500,\n{}.m4s\n",
                              absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", date, absl::UTCTimeZone()), index)));
  }
}

TEST_F(Hls, ThePlaylistIsRepeatedWithoutAStageAndNoLineChanges) {
  const Peer host = feed_one_chunk();
  sim.run_for(2s);
  const std::string folder = signed_folder(viewer);
  const Index before_outage = newest();
  const Time began = sim.now();
  std::string last;
  const auto reload = [&] {
    const Response playlist = call("GET", folder + "live.m3u8", "");
    ASSERT_EQ(playlist.result_int(), 200) << playlist.body();
    const Index first = std::stoull(addresses_in(playlist.body()).at(0));
    const std::string left = fmt::format("\n{}.m4s\n", first - 1);
    if (const size_t at = last.find(left); at != std::string::npos) {
      // Only those from before the outage leave, once they are older than the window.
      EXPECT_LE(first, before_outage + 1);
      EXPECT_GE(sim.now() - began, 15s);
      EXPECT_EQ(call("GET", fmt::format("{}/segments/grid.portrait0/{}", battle, first - 1)).result_int(),
                410);
      // Nothing else changes but the number of the first.
      const std::string sequence = fmt::format("SEQUENCE:{}\n", std::stoull(addresses_in(last).at(0)));
      const size_t segments = last.find("#EXT-X-PROGRAM-DATE-TIME");
      last.erase(segments, at + left.size() - segments);
      last.replace(last.find(sequence), sequence.size(), fmt::format("SEQUENCE:{}\n", first));
    }
    EXPECT_THAT(playlist.body(), StartsWith(last));
    last = playlist.body();
  };
  reload();
  const size_t listed = addresses_in(last).size();
  const NodeId stage = node_id("stage0");
  sim.crash(stage);
  loop.tick = [this] { sim.run_for(50ms); };
  for (int second = 0; second < 8; ++second) {
    sim.run_for(1s);
    reload();
  }
  sim.start<Stage>(stage, disks[stage], results);
  for (int tries = 0; tries < 50 && addresses_in(last).size() < listed + 2; ++tries) {
    sim.run_for(100ms);
    for (const std::string& name : addresses_in(last)) call("GET", folder + name, "");
    reload();
  }
  EXPECT_GE(addresses_in(last).size(), listed + 2);
}

TEST_F(Hls, ThePlaylistIsOnlyEverAppendedToThroughAnOutageThatLosesNothing) {
  const Peer host = feed_one_chunk();
  sim.run_for(2s);
  const std::string folder = signed_folder(viewer);
  std::string last;
  const auto reload_for = [&](Duration span) {
    for (const Time end = sim.now() + span; sim.now() < end; sim.run_for(100ms)) {
      const Response playlist = call("GET", folder + "live.m3u8", "");
      ASSERT_EQ(playlist.result_int(), 200) << playlist.body();
      EXPECT_THAT(playlist.body(), StartsWith(last));
      last = playlist.body();
    }
  };
  reload_for(100ms);
  const size_t listed = addresses_in(last).size();
  sim.pause(node_id("stage0"), true);
  loop.tick = [this] { sim.run_for(5ms); };
  reload_for(8s);
  sim.pause(node_id("stage0"), false);
  reload_for(3s);
  EXPECT_GE(addresses_in(last).size(), listed + 2);
}

TEST_F(Hls, ThroughAStallThePlaylistKeepsChangingAndStaysLongEnough) {
  sim.run_for(10s);
  const std::string playlist = signed_folder(viewer) + "live.m3u8";
  std::vector<std::string> last = addresses_in(call("GET", playlist, "").body());
  Time changed = sim.now();
  sim.crash(node_id("stage0"));
  loop.tick = [this] { sim.run_for(50ms); };
  for (const Time end = sim.now() + 10s; sim.now() < end; sim.run_for(1s)) {
    const std::vector<std::string> names = addresses_in(call("GET", playlist, "").body());
    if (names != last) changed = sim.now();
    EXPECT_LT(sim.now() - changed, 3500ms);
    EXPECT_GE(std::stoull(names.at(0)), std::stoull(last[0]));
    EXPECT_GE(names.size(), 6);
    last = names;
  }
}

// A proxy may send a player's requests to another edge, which has been asked less often.
TEST_F(Hls, InAStallTheMediaSequenceIsTheSameAtEveryEdge) {
  Battle stalled = battle_from_json(ok("GET", battle));
  stalled.window_ms = 15'000;
  const Rendition rendition{stalled.id, parse_layout("seat1.portrait0")};
  const auto cut_off = [](const BattleId&) { return false; };
  api::Playlists busy(sim.node(node_id("edge0")), cut_off);
  api::Playlists quiet(sim.node(node_id("edge0")), cut_off);
  const auto first_at = [&](api::Playlists& edge) {
    return edge.extend({rendition, api::Carries::video}, stalled, 99, false, 0)->first;
  };
  Index seen = first_at(quiet);
  for (int second = 0; second < 6; ++second, sim.run_for(1s)) seen = first_at(busy);
  EXPECT_KNOWN_BUG(EXPECT_GE(first_at(quiet), seen), "first_at(quiet)");
}

TEST_F(Hls, TheFirstAddressWaitsOutAnOutage) {
  const NodeId stage = node_id("stage0");
  loop.tick = [this] { sim.run_for(20ms); };
  sim.crash(stage);
  sim.after(8s, [this, stage] { sim.start<Stage>(stage, disks[stage], results); });
  const Response opened = call("GET", entry(), viewer);
  EXPECT_KNOWN_BUG(EXPECT_EQ(opened.result_int(), 200) << opened.body(), "unavailable");
}

// RFC 8216, section 6.2.1.
TEST_F(Hls, InAStallThePlaylistGainsASegmentEveryOneAndAHalfTargetDurations) {
  const std::string playlist = signed_folder(viewer) + "live.m3u8";
  const auto last = [&] { return addresses_in(call("GET", playlist, "").body()).back(); };
  last();
  sim.crash(node_id("stage0"));
  sim.run_for(1s);
  const std::string before = last();
  sim.run_for(1500ms);
  EXPECT_KNOWN_BUG(EXPECT_NE(last(), before) << "no new segment", "no new segment");
}

// A take-down's playlist fails within 2 s, so no edge that cannot hear of one may answer for longer.
TEST_F(Hls, AnEdgeThatIsCutOffRepeatsNoPlaylist) {
  const std::string playlist = signed_folder(viewer) + "live.m3u8";
  call("GET", playlist, "");
  sim.isolate(node_id("edge0"), true);
  const Time cut = sim.now();
  loop.tick = [this] { sim.run_for(20ms); };
  for (; sim.now() < cut + 60s; sim.run_for(100ms)) {
    const Time asked = sim.now();
    const unsigned status = call("GET", playlist, "").result_int();
    if (status == 200) {
      ASSERT_LT(sim.now() - cut, 2s);
    } else {
      // The wait runs out, or the edge has forgotten the battle.
      ASSERT_THAT(status, testing::AnyOf(503, 504));
      ASSERT_LT(sim.now() - asked, 21500ms);
    }
  }
  sim.isolate(node_id("edge0"), false);
  sim.run_for(5s);
  EXPECT_EQ(call("GET", playlist, "").result_int(), 200);
}

TEST_F(Hls, AnEdgeThatIsCutOffSendsTheProxyToAnotherBeforeItGivesUp) {
  const std::string playlist = signed_folder(viewer) + "live.m3u8";
  call("GET", playlist, "");
  sim.isolate(node_id("edge0"), true);
  const Time cut = sim.now();
  for (sim.run_for(1s); sim.now() < cut + 21s; sim.run_for(100ms)) {
    const Time asked = sim.now();
    const unsigned status =
        client->call("GET " + playlist + " HTTP/1.1\r\nHost: test\r\nDuelcast-Proxy: 1\r\n\r\n").result_int();
    if (status != 200 || sim.now() - cut >= 2s) {
      ASSERT_EQ(status, 503) << (asked - cut) / 1ms;
    }
    ASSERT_LT(sim.now() - asked, 2s) << (asked - cut) / 1ms;
  }
}

TEST_F(Hls, APlaylistWaitsForAnEdgeThatIsCutOff) {
  const std::string playlist = signed_folder(viewer) + "live.m3u8";
  const auto last = [&] { return std::stoull(addresses_in(call("GET", playlist, "").body()).back()); };
  const Index before = last();
  sim.isolate(node_id("edge0"), true);
  sim.run_for(2s);
  sim.after(14s, [this] { sim.isolate(node_id("edge0"), false); });
  EXPECT_GT(last(), before + 28);
}

// It hears its peers again before it hears of what it has missed, which may be a take-down.
TEST_F(Hls, AnEdgeThatWasCutOffRepeatsNoPlaylistOfBefore) {
  const std::string playlist = signed_folder(viewer) + "live.m3u8";
  const auto last = [&] { return std::stoull(addresses_in(call("GET", playlist, "").body()).back()); };
  loop.tick = [this] { sim.run_for(20ms); };
  const Index before = last();
  const NodeId stage = node_id("stage0");
  sim.isolate(node_id("edge0"), true);
  sim.run_for(4s);
  sim.crash(stage);
  sim.after(2s, [this] { sim.isolate(node_id("edge0"), false); });
  sim.after(6s, [this, stage] { sim.start<Stage>(stage, disks[stage], results); });
  EXPECT_GT(last(), before + 4);
}

TEST_F(Hls, NorOneThatNobodyAskedForInTheCut) {
  const std::string playlist = signed_folder(viewer) + "live.m3u8";
  const auto last = [&] { return std::stoull(addresses_in(call("GET", playlist, "").body()).back()); };
  loop.tick = [this] { sim.run_for(20ms); };
  const Index before = last();
  const NodeId stage = node_id("stage0");
  sim.isolate(node_id("edge0"), true);
  sim.run_for(4s);
  sim.crash(stage);
  sim.isolate(node_id("edge0"), false);
  sim.run_for(2s);
  sim.after(4s, [this, stage] { sim.start<Stage>(stage, disks[stage], results); });
  EXPECT_GT(last(), before + 4);
}

// The stage confirms each of them, and ffmpeg exits if it gets no init segment.
TEST_F(Hls, AHostsRequestsWaitOutAStall) {
  const std::string folder = signed_folder(token({id_of(battle), "", "ana"}));
  const NodeId stage = node_id("stage0");
  loop.tick = [this] { sim.run_for(20ms); };
  for (const char* name : {"init.mp4", "sound.mp4", "live.m3u8"}) {
    sim.crash(stage);
    sim.after(4s, [this, stage] { sim.start<Stage>(stage, disks[stage], results); });
    ASSERT_EQ(call("GET", folder + name, "").result_int(), 200) << name;
  }
}

TEST_F(Hls, AKnownPlaylistIsRepeatedBeforeAProxyGivesUp) {
  const std::string playlist = signed_folder(viewer) + "live.m3u8";
  call("GET", playlist, "");
  sim.crash(node_id("stage0"));
  sim.run_for(2s);
  const Time asked = sim.now();
  EXPECT_EQ(call("GET", playlist, "").result_int(), 200);
  EXPECT_LT(sim.now() - asked, 1500ms);
}

TEST_F(Hls, ABattleKeepsTheCutWindowOfItsCreation) {
  const std::string folder = signed_folder(viewer);
  const auto listed = [&](const std::string& base) {
    return addresses_in(call("GET", base + "live.m3u8", "").body());
  };
  sim.run_for(10s);
  set_window(3s);
  const std::string later = create(R"("media": {"codec": "h264", "segment_ms": 500})");
  const Peer host = feed_one_chunk();
  const Index shown = run_until_shown();
  sim.run_for(10s);
  EXPECT_EQ(call("GET", fmt::format("{}{}.m4s", folder, shown), "").result_int(), 200);
  EXPECT_EQ(listed(folder).size(), 14);

  set_window(60s);
  sim.run_for(5s);
  EXPECT_EQ(listed(folder).size(), 14);
  const std::string narrow = addresses_in(call("GET", later + "/hls/grid.portrait0.m3u8", kKey).body()).at(0);
  EXPECT_EQ(listed(later + "/hls/" + narrow.substr(0, narrow.rfind('/') + 1)).size(), 6);

  set_window(3s);
  ok("POST", battle + "/end");
  sim.run_for(10s);
  EXPECT_EQ(call("GET", fmt::format("{}{}.m4s", folder, newest()), "").result_int(), 200);
}

TEST_F(Hls, NoCacheServesAnEndedBattleForLongerOnceTheWindowIsRaised) {
  const std::string folder = signed_folder(viewer);
  set_window(600s);
  ok("POST", battle + "/end");
  sim.run_for(3s);
  const std::string last = fmt::format("{}{}.m4s", folder, newest());
  EXPECT_EQ(call("GET", last, "").result_int(), 200);
  for (const Time end = sim.now() + 16s; sim.now() < end; sim.run_for(200ms)) call("GET", last, "");
  EXPECT_EQ(call("GET", last, "").result_int(), 410);
}

TEST_F(Hls, PlayersThatJoinHaveNothingMixedAgain) {
  const std::string folder = signed_folder(viewer);
  const auto mixed = [&] {
    return sim.node(node_id("mixer0")).metrics().value(R"(segments_mixed_total{for="viewers"})") +
           sim.node(node_id("mixer1")).metrics().value(R"(segments_mixed_total{for="viewers"})");
  };
  for (int reload = 0; reload < 20; ++reload, sim.run_for(500ms)) call("GET", folder + "live.m3u8", "");
  const double before = mixed();
  const Index from = newest();
  for (const std::string& name : addresses_in(call("GET", folder + "live.m3u8", "").body()))
    EXPECT_EQ(call("GET", folder + name, "").result_int(), 200);
  EXPECT_LE(mixed() - before, newest() - from + 1);
}

TEST_F(Hls, HostsWhoSendNothingYetKeepTheirRoomOnTheMixer) {
  const std::string playlist = signed_folder(viewer) + "live.m3u8";
  const auto load = [&] {
    call("GET", playlist, "");
    return sim.node(node_id("mixer0")).metrics().value("mixer_load_share") +
           sim.node(node_id("mixer1")).metrics().value("mixer_load_share");
  };
  const double admitted = load();
  EXPECT_GT(admitted, 0);
  ok("POST", battle + "/hosts/ana/blank");
  for (int second = 0; second < 10; ++second, sim.run_for(1s)) EXPECT_GT(load(), 0.9 * admitted);
}

TEST_F(Hls, SoundHasAPlaylistOfItsOwn) {
  sim.run_for(3s);
  const std::string folder = signed_folder(viewer);
  const std::string name = addresses_in(call("GET", folder + "sound.m3u8", "").body()).at(1);
  const Bytes whole(call("GET", battle + "/segments/grid.landscape3/1").body());
  EXPECT_EQ(call("GET", folder + name, "").body(),
            wire::decode<Segment>(whole.slice(1)).tracks.at(1).data.view());
  EXPECT_EQ(call("GET", folder + "sound.mp4", "").body(), call("GET", battle + "/sound.mp4", viewer).body());
}

TEST_F(Hls, ASignatureOpensNoOtherBattleAndNothingTakenDown) {
  const std::string folder = signed_folder(viewer);
  const std::string other = create(R"("media": {"codec": "h264", "segment_ms": 500})");
  EXPECT_THAT(refusal("GET", other + folder.substr(battle.size()) + "live.m3u8", ""), StartsWith("403"));
  ok("POST", battle + "/take-down");
  sim.run_for(100ms);
  for (const char* name : {"live.m3u8", "0.m4s", "init.mp4"}) {
    EXPECT_THAT(refusal("GET", folder + name, ""), StartsWith("410 taken_down"));
  }
}

TEST_F(Hls, FfmpegDecodesEveryFrameOfALiveBattleToItsEnd) {
  // A viewer's first playlist waits for the roster, and no metric below would move the time for that.
  ASSERT_EQ(call("GET", entry(), viewer).result_int(), 200);
  const std::string command = fmt::format(
      "no_proxy=127.0.0.1 timeout 120 ffprobe -v error -live_start_index 0 -select_streams v -count_frames "
      "-show_entries "
      "stream=nb_read_frames -of csv=p=0 "
      "'http://127.0.0.1:{}{}?token={}'",
      door->endpoint().port(), entry(), viewer);
  auto output = std::async(std::launch::async, [&] { return shell(command).output; });
  // The battle moves only while the player waits for the edge, so a slow machine loses no segment.
  Metrics& metrics = sim.node(node_id("edge0")).metrics();
  double sent = metrics.value("client_sent_bytes_total");
  int responses = 0;
  loop.tick = [&] {
    sim.run_for(metrics.value("segment_fetches") + metrics.value("edge_battle_waiters") > 0 ? 1ms : 0ms);
    if (std::exchange(sent, metrics.value("client_sent_bytes_total")) == sent || ++responses > 8) return;
    sim.run_for(400ms);
  };
  loop.until([&] { return responses > 8; });
  loop.tick = [&] { sim.run_for(1ms); };
  ok("POST", battle + "/end");
  while (ok("GET", battle).at("phase") != "ended") sim.run_for(200ms);
  const int64_t segments = ok("GET", battle).at("newest_index").as_int64() + 1;
  loop.tick = [&] { sim.run_for(metrics.value("segment_fetches") > 0 ? 1ms : 0ms); };
  loop.until([&] { return output.wait_for(0s) == std::future_status::ready; });
  EXPECT_THAT(output.get(), StartsWith(fmt::format("{}\n", segments * 15)));
}

}  // namespace
}  // namespace duelcast::test
