#include "edge/api/hls/variants.h"

#include <fmt/format.h>

#include "common/media/h264/geometry.h"

namespace duelcast::api {

Variants Variants::parse(std::string_view name) {
  const bool all = name.ends_with(".portrait") || name.ends_with(".landscape");
  const Layout layout = parse_layout(all ? fmt::format("{}0", name) : std::string(name));
  if (!layout.valid()) throw Refusal(Code::unknown_layout, "the battle does not offer this layout");
  return {layout.focus, static_cast<uint8_t>((all ? (1U << kRungs) - 1 : 1U) << layout.size)};
}

std::vector<Layout> Variants::offered(const Battle& battle) const {
  std::vector<Layout> layouts;
  for (Layout layout{focus, 0}; layout.size < kSizes; ++layout.size) {
    if (has(layout) && offers(battle, layout)) layouts.push_back(layout);
  }
  return layouts;
}

// The addresses are relative, so that they hold behind a proxy that adds a prefix.
std::string Variants::text(const Battle& battle, std::string_view signature) const {
  const Media& media = battle.spec.media;
  std::string text = "#EXTM3U\n#EXT-X-INDEPENDENT-SEGMENTS\n";
  for (const Layout layout : offered(battle)) {
    const h264::Rect bounds = h264::picture_bounds(layout.size);
    text +=
        fmt::format(R"(#EXT-X-STREAM-INF:BANDWIDTH={0},AVERAGE-BANDWIDTH={0},CODECS="avc1.640020,mp4a.40.2",)"
                    "RESOLUTION={1}x{2},FRAME-RATE={3}.000,CLOSED-CAPTIONS=NONE\n{4}/{5}/av.m3u8\n",
                    media.rung_bits_per_s[layout.rung()], bounds.width, bounds.height, media.fps, signature,
                    to_string(layout));
  }
  return text;
}

}  // namespace duelcast::api
