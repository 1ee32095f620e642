#include "ingest/media/chunk_encoder.h"

#include <span>

extern "C" {
#include <x264.h>
}

#include "base/error.h"
#include "base/wire.h"
#include "common/media/feed_size.h"
#include "common/media/sound/host_track.h"

namespace duelcast::ingest {
namespace {

constexpr int kBt709 = 1;
// The picture will be encoded a second time, so it is as fine as the bitrate allows, up to this.
constexpr float kFinest = 18;

}  // namespace

void ChunkEncoder::prepare(h264::Rect bounds, uint32_t bits_per_s) {
  if (bounds == bounds_ && bits_per_s == bits_per_s_) return;
  x264_param_t settings;
  x264_param_default_preset(&settings, "superfast", "zerolatency");
  settings.i_threads = 1;
  settings.i_log_level = X264_LOG_NONE;
  settings.i_width = bounds.width;
  settings.i_height = bounds.height;
  settings.i_fps_num = media_.fps;
  settings.i_fps_den = 1;
  settings.i_keyint_max = X264_KEYINT_MAX_INFINITE;
  settings.i_scenecut_threshold = 0;
  settings.rc.f_rf_constant = kFinest;
  settings.rc.i_vbv_max_bitrate = static_cast<int>(bits_per_s / 1000 * 95 / 100);
  settings.rc.i_vbv_buffer_size = settings.rc.i_vbv_max_bitrate * media_.segment_ms / 1000;
  settings.vui.i_colorprim = settings.vui.i_transfer = settings.vui.i_colmatrix = kBt709;
  if (bounds != bounds_ || x264_encoder_reconfig(encoder_.get(), &settings) < 0) {
    x264_t* opened = x264_encoder_open(&settings);
    if (opened == nullptr) throw std::bad_alloc();
    encoder_.reset(opened, x264_encoder_close);
  }
  bounds_ = bounds;
  bits_per_s_ = bits_per_s;
}

std::string ChunkEncoder::encode_frame(const h264::Picture& picture, bool first) {
  x264_picture_t input;
  x264_picture_init(&input);
  input.i_pts = frames_++;
  input.i_type = first ? X264_TYPE_IDR : X264_TYPE_P;
  input.img.i_csp = X264_CSP_I420;
  input.img.i_plane = 3;
  for (size_t i = 0; i < picture.planes.size(); ++i) {
    input.img.plane[i] = picture.planes[i].data;
    input.img.i_stride[i] = picture.planes[i].stride;
  }
  x264_picture_t output;
  x264_nal_t* units = nullptr;
  int count = 0;
  if (x264_encoder_encode(encoder_.get(), &units, &count, &input, &output) <= 0) throw std::bad_alloc();
  std::string frame;
  for (const x264_nal_t& unit : std::span(units, count)) {
    if (unit.i_type != NAL_SEI) frame.append(reinterpret_cast<const char*>(unit.p_payload), unit.i_payload);
  }
  return frame;
}

Bytes ChunkEncoder::encode(const Take& take, protocol::FeedSize size) {
  prepare(take.pictures.at(0).bounds(),
          std::clamp(size.bits_per_s, media_.rung_bits_per_s.front(), media_.rung_bits_per_s.back()));
  std::vector<std::string> frames;
  frames.reserve(take.pictures.size());
  for (const h264::Picture& picture : take.pictures) frames.push_back(encode_frame(picture, frames.empty()));
  Bytes chunk(wire::encode(std::vector<Track>{{TrackKind::video, Bytes(wire::encode(frames))},
                                              {TrackKind::sound, sound::make_host_track(take.sound)}}));
  // x264 only aims at its bitrate. The mixers' way holds to one, by freezing the picture if it must.
  return chunk.size() <= media_.max_chunk_bytes() ? chunk
                                                  : chunk_within(media_, size, take.pictures, take.sound);
}

}  // namespace duelcast::ingest
