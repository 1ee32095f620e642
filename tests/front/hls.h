// A battle that is played as HLS.
#pragma once

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "common/media/h264/chunk.h"
#include "common/media/h264/test_picture.h"
#include "contracts/protocol/messages.h"
#include "front/door.h"
#include "stage/stage.h"

namespace duelcast::test {

// The lines of a playlist that are addresses.
inline std::vector<std::string> addresses_in(const std::string& playlist) {
  return absl::StrSplit(playlist, '\n',
                        [](absl::string_view line) { return !line.empty() && line[0] != '#'; });
}

class Hls : public Door {
 protected:
  explicit Hls(int segment_ms = 500) : battle(create_with(segment_ms)) {}

  std::string create_with(int segment_ms, const std::string& more = "") {
    return create(
        fmt::format(R"({}"media": {{"codec": "h264", "segment_ms": {}}}, "result_s": 1)", more, segment_ms));
  }
  std::string entry() const { return battle + "/hls/seat1.portrait0.m3u8"; }
  // The folder of the signed addresses that this token is led to.
  std::string signed_folder(const std::string& viewer) {
    const std::string playlist = addresses_in(call("GET", entry(), viewer).body()).at(0);
    return battle + "/hls/" + playlist.substr(0, playlist.rfind('/') + 1);
  }
  Peer feed_one_chunk(uint64_t frame = 0) {
    Peer host = open_socket("/v1/feed", token({id_of(battle), "", "ana"}));
    host.send(client_frame(protocol::encode(protocol::StartFeed{id_of(battle)})));
    EXPECT_EQ(host.message().payload.at(0), protocol::Ready::kType);
    EXPECT_EQ(host.message().payload.at(0), protocol::Receipt::kType);
    EXPECT_EQ(host.message().payload.at(0), protocol::Terms::kType);
    const Bytes chunk = h264::make_chunk({.codec = CodecKind::h264}, {h264::test_picture(64, 64, 0, frame)});
    host.send(client_frame(protocol::encode(protocol::Chunk{1, chunk})));
    return host;
  }
  void set_window(Duration window) {
    sim.change_fleet(make_fleet({.edges = 1,
                                 .mixers = 2,
                                 .stage_cells = 1,
                                 .tally_cells = 1,
                                 .cell_size = 1,
                                 .settings = {.cut_window = window}}));
  }
  // The cell has no other member, so its chunks are lost.
  void restart_stage() {
    const NodeId stage = node_id("stage0");
    sim.crash(stage);
    sim.start<Stage>(stage, disks[stage], results);
  }
  // The segments of the playlist, none of which may be a gap or refused.
  std::vector<std::string> playable(const std::string& folder, const std::string& list = "live.m3u8") {
    const std::string playlist = call("GET", folder + list, "").body();
    EXPECT_THAT(playlist, Not(testing::HasSubstr("GAP")));
    for (const std::string& name : addresses_in(playlist))
      EXPECT_EQ(call("GET", folder + name, "").result_int(), 200) << name;
    return addresses_in(playlist);
  }
  Index newest() { return ok("GET", battle).at("newest_index").as_int64(); }
  // Gives an index that shows the chunk which has just been fed.
  Index run_until_shown() {
    for (const Index sent = newest(); newest() < sent + 2;) sim.run_for(100ms);
    return newest();
  }

  const std::string battle;
  const std::string viewer = token({id_of(battle)});
};

}  // namespace duelcast::test
