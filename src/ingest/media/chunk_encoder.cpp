#include "ingest/media/chunk_encoder.h"

#include <span>

extern "C" {
#include <x264.h>
}

#include "base/error.h"
#include "base/wire.h"
#include "common/media/feed_size.h"
#include "common/media/h264/rate_control.h"
#include "common/media/sound/host_track.h"

namespace duelcast::ingest {
namespace {

constexpr int kBt709 = 1;

}  // namespace

void ChunkEncoder::prepare(h264::Rect bounds) {
  if (std::exchange(bounds_, bounds) == bounds) return;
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
  // x264's own rate control would analyse each frame twice. In this mode the two factors only set the range
  // of quantisers that it lets a caller choose, here 12 to 51.
  settings.rc.i_rc_method = X264_RC_CQP;
  settings.rc.i_qp_constant = 32;
  settings.rc.f_ip_factor = settings.rc.f_pb_factor = 10;
  settings.vui.i_colorprim = settings.vui.i_transfer = settings.vui.i_colmatrix = kBt709;
  x264_t* opened = x264_encoder_open(&settings);
  if (opened == nullptr) throw std::bad_alloc();
  encoder_.reset(opened, x264_encoder_close);
}

std::string ChunkEncoder::encode_frame(const h264::Picture& picture, bool first, int quantiser) {
  x264_picture_t input;
  x264_picture_init(&input);
  input.i_pts = frames_++;
  input.i_type = first ? X264_TYPE_IDR : X264_TYPE_P;
  input.i_qpplus1 = quantiser + 1;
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
  prepare(take.pictures.at(0).bounds());
  Media media = media_;
  media.rung_bits_per_s.back() =
      std::clamp(size.bits_per_s, media.rung_bits_per_s.front(), media.rung_bits_per_s.back());
  const size_t budget = media.segment_budget(kRungs - 1);
  h264::RateControl rate(take.pictures.size(), budget, finest_);
  std::vector<std::string> frames(take.pictures.size());
  do {
    finest_ = rate.quantiser();
    frames[0] = encode_frame(take.pictures[0], true, finest_);
  } while (!rate.take_keyframe(frames[0].size()));
  for (size_t k = 1, shown = 0; k < frames.size(); ++k) {
    if (!rate.freezes()) shown = k;
    frames[k] = encode_frame(take.pictures[shown], false, rate.quantiser());
    rate.take_frame(frames[k].size());
  }
  Bytes video(wire::encode(frames));
  // The next chunk is likely to be alike, and a step of the quantiser is about a tenth of the bytes.
  for (size_t bytes = video.size(); bytes < budget * 3 / 4 && finest_ > kFinest; bytes += bytes / 8 + 1)
    --finest_;
  Bytes chunk(wire::encode(
      std::vector<Track>{{TrackKind::video, video}, {TrackKind::sound, sound::make_host_track(take.sound)}}));
  // That tries coarser and coarser quantisers.
  return chunk.size() <= media_.max_chunk_bytes() ? chunk
                                                  : chunk_within(media_, size, take.pictures, take.sound);
}

}  // namespace duelcast::ingest
