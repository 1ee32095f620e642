#include "common/media/h264/x264.h"

#include <algorithm>
#include <span>

extern "C" {
#include <libavutil/cpu.h>
#include <x264.h>
}

#include "common/media/h264/ensure.h"

namespace duelcast::h264 {
namespace {

constexpr int kBt709 = 1;
constexpr float kSharpOffset = -4;
// At a coarser one, x264 takes the last frame's 5 for a good enough 6.
constexpr int kNewTextQuantiser = 30;

// Nothing here may change a fragment's parameter sets with the effort, since viewers pass between efforts.
void tune(x264_param_t& settings, const Encoding& encoding) {
  settings.analyse.b_psy = 0;
  settings.analyse.i_weighted_pred = X264_WEIGHTP_NONE;
  if (encoding.packing == Packing::chunk) {
    // Without offsets x264 need not analyse each frame twice. In this mode the two factors only set the range
    // of quantisers that it lets a caller choose, here 12 to 51.
    settings.rc.i_rc_method = X264_RC_CQP;
    settings.rc.i_qp_constant = 32;
    settings.rc.f_ip_factor = settings.rc.f_pb_factor = 10;
  }
  if (encoding.effort != Effort::high) return;
  settings.analyse.inter |= X264_ANALYSE_PSUB16x16;
  settings.analyse.i_me_method = X264_ME_HEX;
  settings.analyse.i_subpel_refine = 7;
  settings.analyse.i_trellis = 1;
}

x264_param_t settings_for(const Encoding& encoding) {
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
  tune(settings, encoding);
  return settings;
}

std::string_view bytes_of(const x264_nal_t& unit) {
  return {reinterpret_cast<const char*>(unit.p_payload), static_cast<size_t>(unit.i_payload)};
}

int blocks_in(int pixels) { return (pixels + 15) / 16; }

}  // namespace

X264::X264(const Encoding& encoding)
    : encoding_(encoding),
      encoder_(nullptr, x264_encoder_close),
      offsets_(blocks_in(encoding.width) * blocks_in(encoding.height)) {
  if (encoding.chained && encoding.sharp_rows > 0)
    text_ = Picture::allocate(encoding.width, encoding.sharp_rows);
  x264_param_t settings = settings_for(encoding);
  encoder_.reset(x264_encoder_open(&settings));
  ensure(encoder_ != nullptr, "x264 refuses its settings");
}

void X264::favour_new_text(const Picture& picture, bool keyframe, int quantiser) {
  const int columns = blocks_in(text_.width());
  const float offset = std::min(kSharpOffset, static_cast<float>(kNewTextQuantiser - quantiser));
  for (int y = 0; y < text_.height() && !keyframe; ++y) {
    const uint8_t* was = text_.planes[0].row(y);
    const uint8_t* is = picture.planes[0].row(y);
    if (std::equal(was, was + text_.width(), is)) continue;
    for (int x = 0; x < text_.width(); ++x) {
      if (was[x] != is[x]) offsets_[y / 16 * columns + x / 16] = offset;
    }
  }
  text_.copy_from(picture.part(text_.bounds()));
}

std::string X264::encode(const Picture& picture, bool keyframe, int quantiser) {
  // x264 numbers its keyframes 0 and 1 in turn, and has no setting for that.
  if (keyframe && encoding_.keyframe_id == (keyframes_ + 1) % 2)
    encode_once(picture, true, kCoarsestQuantiser);
  return encode_once(picture, keyframe, quantiser);
}

std::string X264::encode_once(const Picture& picture, bool keyframe, int quantiser) {
  if (keyframe) ++keyframes_;
  std::fill_n(offsets_.begin(), blocks_in(encoding_.width) * blocks_in(encoding_.sharp_rows),
              std::min(kSharpOffset, static_cast<float>(encoding_.coarsest_text - quantiser)));
  if (text_.height() > 0) favour_new_text(picture, keyframe, quantiser);
  x264_picture_t input;
  x264_picture_init(&input);
  input.i_pts = frames_++;
  input.i_type = keyframe ? X264_TYPE_IDR : X264_TYPE_AUTO;
  input.i_qpplus1 = quantiser + 1;
  input.prop.quant_offsets = offsets_.data();
  input.img.i_csp = X264_CSP_I420;
  input.img.i_plane = 3;
  for (size_t i = 0; i < picture.planes.size(); ++i) {
    input.img.plane[i] = picture.planes[i].data;
    input.img.i_stride[i] = picture.planes[i].stride;
  }
  x264_picture_t output;
  x264_nal_t* units = nullptr;
  int count = 0;
  ensure(x264_encoder_encode(encoder_.get(), &units, &count, &input, &output) > 0, "x264 gives no frame");
  std::string frame;
  // x264's SEI only describes its version and options.
  for (const x264_nal_t& unit : std::span(units, count)) {
    if (unit.i_type != NAL_SEI) frame += bytes_of(unit);
  }
  return frame;
}

std::string X264::parameter_sets() {
  x264_nal_t* units = nullptr;
  int count = 0;
  ensure(x264_encoder_headers(encoder_.get(), &units, &count) > 0, "x264 gives no headers");
  std::string sets;
  // Each begins with four bytes of its length or of a start code.
  for (const x264_nal_t& unit : std::span(units, count)) {
    if (unit.i_type != NAL_SEI) sets.append("\0\0\0\1", 4).append(bytes_of(unit).substr(4));
  }
  return sets;
}

}  // namespace duelcast::h264
