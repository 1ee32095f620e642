#include "common/media/h264/encoder.h"

#include <span>

extern "C" {
#include <libavutil/cpu.h>
#include <x264.h>
}

#include "base/error.h"
#include "common/media/h264/rate_control.h"

namespace duelcast::h264 {
namespace {

using Encoder = std::unique_ptr<x264_t, decltype(&x264_encoder_close)>;

constexpr int kBt709 = 1;
constexpr float kSharpOffset = -4;

Encoder open_encoder(const Encoding& encoding) {
  x264_param_t settings;
  x264_param_default_preset(&settings, "superfast", "zerolatency");
  // One switch, av_force_cpu_flags(0), turns SIMD off in both the decoder and the encoder.
  if (av_get_cpu_flags() == 0) settings.cpu = 0;
  settings.b_cpu_independent = 1;
  settings.b_stitchable = 1;
  settings.i_threads = 1;
  settings.i_log_level = X264_LOG_NONE;
  settings.i_width = encoding.width;
  settings.i_height = encoding.height;
  settings.i_fps_num = encoding.fps;
  settings.i_fps_den = 1;
  settings.i_level_idc = 32;
  settings.i_keyint_max = X264_KEYINT_MAX_INFINITE;
  settings.i_scenecut_threshold = 0;
  // At its default, adaptive quantisation takes the sharp edges of text for detail that nobody will miss.
  settings.rc.f_aq_strength = 0.25F;
  settings.vui.i_colorprim = settings.vui.i_transfer = settings.vui.i_colmatrix = kBt709;
  settings.b_annexb = settings.b_repeat_headers = encoding.packing == Packing::chunk ? 1 : 0;
  Encoder encoder(x264_encoder_open(&settings), x264_encoder_close);
  invariant(encoder != nullptr, "x264 takes its settings");
  return encoder;
}

// x264's SEI only describes its version and options.
std::string without_sei(std::span<const x264_nal_t> units) {
  std::string joined;
  for (const x264_nal_t& unit : units) {
    if (unit.i_type != NAL_SEI) joined.append(reinterpret_cast<const char*>(unit.p_payload), unit.i_payload);
  }
  return joined;
}

// One for each macroblock, row by row.
std::vector<float> quantiser_offsets(const Encoding& encoding) {
  const auto blocks = [](int pixels) { return (pixels + 15) / 16; };
  std::vector<float> offsets(blocks(encoding.width) * blocks(encoding.sharp_rows), kSharpOffset);
  offsets.resize(blocks(encoding.width) * blocks(encoding.height));
  return offsets;
}

std::string encode_frame(x264_t* encoder, const Picture& picture, size_t k, int quantiser,
                         std::span<float> offsets) {
  x264_picture_t input;
  x264_picture_init(&input);
  input.i_pts = k;
  input.i_qpplus1 = quantiser + 1;
  input.prop.quant_offsets = offsets.data();
  input.img.i_csp = X264_CSP_I420;
  input.img.i_plane = 3;
  for (size_t i = 0; i < picture.planes.size(); ++i) {
    input.img.plane[i] = picture.planes[i].data;
    input.img.i_stride[i] = picture.planes[i].stride;
  }
  x264_picture_t output;
  x264_nal_t* units = nullptr;
  int count = 0;
  invariant(x264_encoder_encode(encoder, &units, &count, &input, &output) > 0,
            "x264 encodes a frame at once");
  return without_sei(std::span(units, count));
}

}  // namespace

std::vector<std::string> encode(const Encoding& encoding, size_t frames, size_t bytes,
                                const FrameSource& source) {
  std::vector<float> offsets = quantiser_offsets(encoding);
  RateControl rate(frames, bytes, encoding.finest);
  Encoder encoder(nullptr, x264_encoder_close);
  Picture picture = source(0);
  std::vector<std::string> encoded(frames);
  do {
    encoder = open_encoder(encoding);
    encoded[0] = encode_frame(encoder.get(), picture, 0, rate.quantiser(), offsets);
  } while (!rate.take_keyframe(encoded[0].size()));
  for (size_t k = 1; k < frames; ++k) {
    if (!rate.freezes()) picture = source(k);
    encoded[k] = encode_frame(encoder.get(), picture, k, rate.quantiser(), offsets);
    rate.take_frame(encoded[k].size());
  }
  return encoded;
}

std::string parameter_sets(Encoding encoding) {
  encoding.packing = Packing::chunk;
  const Encoder encoder = open_encoder(encoding);
  x264_nal_t* units = nullptr;
  int count = 0;
  invariant(x264_encoder_headers(encoder.get(), &units, &count) > 0, "x264 gives its headers");
  return without_sei(std::span(units, count));
}

}  // namespace duelcast::h264
