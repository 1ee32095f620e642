// H.264 encoders whose bytes depend only on their input.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "common/media/h264/picture.h"
#include "contracts/model/cut.h"

namespace duelcast::h264 {

inline constexpr int kCoarsestQuantiser = 51;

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
  Effort effort = Effort::standard;
  // Whether more runs of frames will follow the keyframe's.
  bool chained = false;
  // The sharp rows get no coarser quantiser, even if the frames then do not fit.
  int coarsest_text = kCoarsestQuantiser;
  // The keyframe's idr_pic_id, 0 or 1, if it matters.
  std::optional<unsigned> keyframe_id{};
};

// Gives frame `k`. The picture may be overwritten by the next call.
using FrameSource = std::function<Picture(size_t k)>;

class Encoder {
 public:
  virtual ~Encoder() = default;
  // A run of frames, one string each. The first run begins with a keyframe, and so does each of a chunk.
  // Together they take less than `bytes` as a rule, but the caller must check.
  virtual std::vector<std::string> encode(size_t frames, size_t bytes, const FrameSource& source) = 0;
};

std::unique_ptr<Encoder> open_encoder(const Encoding& encoding);

// The SPS and PPS in Annex B, which are the same at every effort.
std::string parameter_sets(const Encoding& encoding);

}  // namespace duelcast::h264
