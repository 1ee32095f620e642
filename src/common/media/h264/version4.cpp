#include "common/media/h264/version4.h"

#include "common/media/h264/rate_control.h"
#include "common/media/h264/x264.h"

namespace duelcast::h264 {
namespace {

class EncoderOfVersion4 final : public Encoder {
 public:
  explicit EncoderOfVersion4(const Encoding& encoding) : encoding_(encoding) {}

  std::vector<std::string> encode(size_t frames, size_t bytes, const FrameSource& source) override {
    std::vector<std::string> encoded(frames);
    std::optional<X264> x264;
    Picture picture = source(0);
    int quantiser = encoding_.finest;
    // A keyframe is worth about fifteen other frames, and never less than half of the bytes.
    const size_t target = bytes * 15 / std::min<size_t>(15 + frames, 30);
    while (true) {
      encoded[0] = x264.emplace(encoding_).encode(picture, true, quantiser);
      if (encoded[0].size() <= std::min(target * 6 / 5, bytes) || quantiser >= kCoarsestQuantiser) break;
      quantiser = std::min(kCoarsestQuantiser, quantiser + steps_to_shrink(encoded[0].size(), target));
    }
    bytes -= std::min(bytes, encoded[0].size());
    quantiser = std::min(kCoarsestQuantiser, quantiser + 3);
    bool frozen = bytes < encoded[0].size() / 4 + (frames - 1) * kRepeatBytes;
    for (size_t k = 1; k < frames; ++k) {
      if (!frozen) picture = source(k);
      encoded[k] = x264->encode(picture, false, frozen ? kCoarsestQuantiser : quantiser);
      if (frozen) continue;
      const size_t size = encoded[k].size();
      bytes -= std::min(bytes, size);
      const size_t spare = bytes - std::min(bytes, (frames - k - 1) * kRepeatBytes);
      // One share is held back, for a frame that comes out larger than planned.
      const size_t share = spare / (frames - k);
      const int change = size < share * 2 / 3 ? -1 : std::min(6, steps_to_shrink(size, share) * 2 / 3);
      quantiser = std::clamp(quantiser + change, encoding_.finest, kCoarsestQuantiser);
      frozen = spare < size;
    }
    return encoded;
  }

 private:
  // Kept back for each frame, in case it has to repeat the last picture.
  static constexpr size_t kRepeatBytes = 24;

  // A step of the quantiser saves about a tenth of the bytes.
  static int steps_to_shrink(size_t size, size_t target) {
    int steps = 0;
    for (; size > target; size = size * 9 / 10) ++steps;
    return steps;
  }

  Encoding encoding_;
};

}  // namespace

std::unique_ptr<Encoder> open_encoder_of_version4(const Encoding& encoding) {
  return std::make_unique<EncoderOfVersion4>(encoding);
}

}  // namespace duelcast::h264
