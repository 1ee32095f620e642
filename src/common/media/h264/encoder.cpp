#include "common/media/h264/encoder.h"

#include "common/media/h264/rate_control.h"
#include "common/media/h264/x264.h"

namespace duelcast::h264 {
namespace {

class X264Encoder final : public Encoder {
 public:
  explicit X264Encoder(const Encoding& encoding)
      : packing_(encoding.packing), x264_(encoding), rate_(encoding.finest, encoding.chained) {}

  std::vector<std::string> encode(size_t frames, size_t bytes, const FrameSource& source) override {
    rate_.begin(frames, bytes, std::exchange(fresh_, false) || packing_ == Packing::chunk);
    std::vector<std::string> encoded(frames);
    for (size_t k = 0; k < frames; ++k) {
      const Picture picture = source(k);
      do {
        encoded[k] = x264_.encode(picture, rate_.keyframe(), rate_.quantiser());
      } while (!rate_.take(encoded[k].size()));
    }
    return encoded;
  }

 private:
  Packing packing_;
  X264 x264_;
  RateControl rate_;
  bool fresh_ = true;
};

}  // namespace

std::unique_ptr<Encoder> open_encoder(const Encoding& encoding) {
  return std::make_unique<X264Encoder>(encoding);
}

std::string parameter_sets(const Encoding& encoding) { return X264(encoding).parameter_sets(); }

}  // namespace duelcast::h264
