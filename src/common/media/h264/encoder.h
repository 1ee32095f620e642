// x264, set up so that its bytes depend only on its input.
#pragma once

#include <functional>
#include <string>

#include "common/media/h264/picture.h"

namespace duelcast::h264 {

// A chunk is Annex B with its parameter sets. A fragment's units have length prefixes, and no parameter sets.
enum class Packing : uint8_t { chunk, fragment };

struct Encoding {
  int width = 0;
  int height = 0;
  int fps = 30;
  Packing packing = Packing::fragment;
  // This many rows at the top hold text, and get a finer quantiser.
  int sharp_rows = 0;
  // The lowest quantiser to use. A high one leaves room for a sudden change of scene.
  int finest = 26;
};

// Gives frame `k`. The picture may be overwritten by the next call.
using FrameSource = std::function<Picture(size_t k)>;

// A keyframe and its followers, one string each, from a fresh encoder. Together they take less than `bytes`
// as a rule, but the caller must check.
std::vector<std::string> encode(const Encoding& encoding, size_t frames, size_t bytes,
                                const FrameSource& source);

// The SPS and PPS in Annex B, which do not depend on the frames or the bytes.
std::string parameter_sets(Encoding encoding);

}  // namespace duelcast::h264
