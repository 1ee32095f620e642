// Prints what one viewer goes through after interruptions of several lengths. It judges nothing.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "sim/cluster.h"

namespace duelcast::test {
namespace {

void measure(const Media& media, Size size, bool own_link, Duration gap, Duration watch) {
  spdlog::set_level(spdlog::level::critical);
  Shape shape = kSmallCluster;
  // Without bridges, the chunks must outlast the interruption.
  shape.settings.cut_window = 65s;
  Cluster cluster(shape);
  BattleSpec spec = thin_battle(6, 900s);
  spec.media = media;
  const BattleId battle = cluster.create(spec);
  SimViewer& viewer = cluster.join(battle, {seat_focus(1), size});
  double cached = 0;
  const auto run = [&](Duration span) {
    for (const Time end = cluster.now() + span; cluster.now() < end; cluster.run_for(100ms)) {
      cluster.gift(battle, cluster.draw(6), 1 + cluster.draw(9999));
      for (const NodeId edge : cluster.with_role(Role::edge))
        cached = std::max(cached, cluster.sim().node(edge).metrics().value("cached_segment_bytes"));
    }
  };
  const auto interrupt = [&](bool on) {
    if (own_link) return viewer.go_offline(on);
    for (const NodeId mixer : cluster.with_role(Role::mixer)) cluster.cut(mixer, on);
  };
  run(3s);
  interrupt(true);
  run(gap);
  interrupt(false);

  const Time ended = cluster.now();
  Time fresh = kNever;
  Time live = kNever;
  size_t bridges = 0;
  viewer.after_segment = [&] {
    const Segment& segment = viewer.segments.back();
    const auto age_ms = static_cast<int64_t>(cluster.sim().wall_ms() - segment.header.cut_ms);
    bridges += segment.layout.is_bridge() ? 1 : 0;
    if (age_ms < 3000) fresh = std::min(fresh, cluster.now());
    if (age_ms < 1600 && !segment.layout.is_bridge()) live = std::min(live, cluster.now());
  };
  while (live == kNever && cluster.now() < ended + watch) run(1s);
  run(2s);
  viewer.after_segment = nullptr;
  const check::Findings findings = cluster.finish();
  const auto since = [&](Time at) { return at == kNever ? INFINITY : to_seconds(at - ended); };
  fmt::print("{:6} {:2} s: fresh {:5.1f} live {:5.1f} lost {:4.1f} cached {:5.0f} kB, broken runs {}",
             own_link ? "link" : "mixers", gap / 1s, since(fresh), since(live),
             to_seconds(media.segment() * bridges), cached / 1000, findings.timings.broken_runs);
  for (const check::Promise promise : check::kPromises) {
    if (const auto count = findings.scores[promise].violations)
      fmt::print(", {} {}", name_of(promise), count);
  }
  fmt::print("\n");
}

TEST(WayBackFigures, DISABLED_DefaultMedia) {
  for (const bool own_link : {true, false}) {
    for (const Duration gap : {1s, 2s, 5s, 12s, 20s, 60s}) measure({}, 1, own_link, gap, 700s);
  }
}

// The hosts send no H.264, so only the bridges have their real size.
TEST(WayBackFigures, DISABLED_VideoBridges) {
  for (const Duration gap : {1s, 2s, 5s, 12s, 20s, 60s})
    measure({.codec = CodecKind::h264, .fps = 4}, 1, true, gap, 60s);
}

TEST(WayBackFigures, DISABLED_LowestRungs) {
  for (const auto& [codec, kbit] : {std::pair(CodecKind::synthetic, 10U),
                                    {CodecKind::synthetic, 300},
                                    {CodecKind::h264, 100},
                                    {CodecKind::h264, 300}}) {
    for (const uint16_t segment_ms : {250, 500, 1000}) {
      Media media{.codec = codec, .segment_ms = segment_ms, .fps = 4};
      media.rung_bits_per_s.fill(kbit * 1000);
      fmt::print("codec {}, {} kbit/s, {} ms: ", static_cast<int>(codec), kbit, segment_ms);
      measure(media, 3, true, 60s, 60s);
    }
  }
}

}  // namespace
}  // namespace duelcast::test
