#include "common/media/h264/bridge_fragment.h"

#include "common/media/h264/bridge.h"
#include "common/media/h264/cmaf.h"
#include "common/media/h264/lean/encoder.h"

namespace duelcast::h264 {
namespace {

// The coarsest at which text can still be read.
constexpr int kBridgeQuantiser = 48;

struct BridgeStep {
  BridgeText shown;
  // Its usual bytes beside those of the other steps, by which hopeless ones are skipped.
  size_t weight;
};

// The bars alone are small enough for the way back to live at any size, duration and bitrate.
constexpr BridgeStep kBridgeLadder[] = {{{16, true}, 100},     {{8, true}, 74},  {{8, false}, 55},
                                        {{4, false}, 42},      {{2, false}, 33}, {{0, false}, 23},
                                        {{.status = false}, 0}};

}  // namespace

std::string bridge_fragment(const Cut& cut, Size size, Encoding encoding, size_t room) {
  encoding.sharp_rows = 0;
  // The picture is repeated once, since H.264 forbids two keyframes in a row with the same number.
  const auto encode = [&](const Picture& picture) {
    return cmaf_fragment(cut.media, cut.header.index, encoding,
                         lean::encode_still(encoding, picture, kBridgeQuantiser));
  };
  std::string fragment;
  size_t tried_weight = 0;
  for (const BridgeStep step : kBridgeLadder) {
    if (fragment.size() * step.weight > room * tried_weight) continue;
    tried_weight = step.weight;
    fragment = encode(draw_bridge(cut, size, step.shown));
    if (fragment.size() <= room) return fragment;
  }
  return encode(draw_least_bridge(cut, size));
}

}  // namespace duelcast::h264
