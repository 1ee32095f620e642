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
std::string Variants::text(const Battle& battle, std::string_view signature, bool bundled) const {
  const Media& media = battle.spec.media;
  const std::vector<Layout> layouts = offered(battle);
  std::string text = "#EXTM3U\n#EXT-X-INDEPENDENT-SEGMENTS\n";
  if (!bundled) {
    text += fmt::format(R"(#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="mix",NAME="Hosts",LANGUAGE="und",DEFAULT=YES,)"
                        "AUTOSELECT=YES,CHANNELS=\"1\",URI=\"{}/{}/sound.m3u8\"\n",
                        signature, to_string(layouts.at(0)));
  }
  for (const Layout layout : layouts) {
    const h264::Rect bounds = h264::picture_bounds(layout.size);
    text +=
        fmt::format(R"(#EXT-X-STREAM-INF:BANDWIDTH={0},AVERAGE-BANDWIDTH={0},CODECS="avc1.640020,mp4a.40.2",)"
                    "RESOLUTION={1}x{2},FRAME-RATE={3}.000,CLOSED-CAPTIONS=NONE{4}\n{5}/{6}/{7}.m3u8\n",
                    media.rung_bits_per_s[layout.rung()], bounds.width, bounds.height, media.fps,
                    bundled ? "" : R"(,AUDIO="mix")", signature, to_string(layout), bundled ? "av" : "live");
  }
  return text;
}

}  // namespace duelcast::api
