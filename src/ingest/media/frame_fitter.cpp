#include "ingest/media/frame_fitter.h"

#include <libyuv/rotate.h>
#include <libyuv/scale.h>

#include <algorithm>
#include <cmath>

extern "C" {
#include <libavutil/display.h>
#include <libavutil/opt.h>
}

#include "ingest/media/tone_map.h"

namespace duelcast::ingest {
namespace {

using h264::Picture;

Picture turned(const Picture& source, int degrees, bool mirrored) {
  if (degrees == 0 && !mirrored) return source;
  const bool sideways = degrees % 180 != 0;
  Picture target = sideways ? Picture::allocate(source.height(), source.width())
                            : Picture::allocate(source.width(), source.height());
  for (size_t i = 0; i < source.planes.size(); ++i) {
    const h264::Plane& from = source.planes[i];
    // libyuv flips a plane of negative height, which is a mirroring and half a turn.
    libyuv::RotatePlane(from.data, from.stride, target.planes[i].data, target.planes[i].stride, from.width,
                        mirrored ? -from.height : from.height,
                        static_cast<libyuv::RotationMode>((degrees + (mirrored ? 180 : 0)) % 360));
  }
  return target;
}

bool is_hdr(const AVFrame& frame) {
  return frame.color_trc == AVCOL_TRC_ARIB_STD_B67 || frame.color_trc == AVCOL_TRC_SMPTE2084;
}

int matrix_of(const AVFrame& frame) {
  if (frame.colorspace != AVCOL_SPC_UNSPECIFIED) return frame.colorspace;
  if (is_hdr(frame)) return SWS_CS_BT2020;
  return std::max(frame.width, frame.height) >= 1280 ? SWS_CS_ITU709 : SWS_CS_ITU601;
}

// It needs no more than scaling, as most frames do.
bool is_plain(const AVFrame& frame) {
  return frame.format == AV_PIX_FMT_YUV420P && frame.color_range != AVCOL_RANGE_JPEG && !is_hdr(frame) &&
         matrix_of(frame) == SWS_CS_ITU709 && frame.interlaced_frame == 0;
}

Picture shared_with(const std::shared_ptr<const AVFrame>& frame) {
  Picture picture{.owner = std::const_pointer_cast<AVFrame>(frame)};
  for (int i = 0; i < 3; ++i) {
    const int step = i == 0 ? 1 : 2;
    picture.planes[i] = {frame->data[i], frame->linesize[i], frame->width / step, frame->height / step};
  }
  return picture;
}

void read_matrix(const uint8_t* side_data, Posture& posture) {
  const auto* matrix = reinterpret_cast<const int32_t*>(side_data);
  if (matrix == nullptr) return;
  posture.mirrored = int64_t{matrix[0]} * matrix[4] < int64_t{matrix[1]} * matrix[3];
  // The matrix's second row says where "down" goes, which mirroring does not change.
  posture.degrees =
      static_cast<int>(std::lround(std::atan2(-1.0 * matrix[3], matrix[4]) * 2 / M_PI) + 4) % 4 * 90;
}

bool is_stated(AVRational shape) { return shape.num > 0 && shape.den > 0; }

}  // namespace

Posture::Posture(const AVStream& track) : pixel_shape(track.sample_aspect_ratio) {
  read_matrix(av_stream_get_side_data(&track, AV_PKT_DATA_DISPLAYMATRIX, nullptr), *this);
}

void Posture::learn(const AVFrame& first) {
  if (const AVFrameSideData* matrix = av_frame_get_side_data(&first, AV_FRAME_DATA_DISPLAYMATRIX))
    read_matrix(matrix->data, *this);
  first_frames_pixel = first.sample_aspect_ratio;
  if (!is_stated(pixel_shape))
    pixel_shape = is_stated(first_frames_pixel) ? first_frames_pixel : AVRational{1, 1};
}

// Mixers know BT.601 and BT.709, and take the second unless a stream states the first.
bool Posture::may_pass(const AVFrame& frame) const {
  const auto is_square = [](AVRational shape) { return !is_stated(shape) || shape.num == shape.den; };
  const bool is_bt601 = frame.colorspace == AVCOL_SPC_BT470BG || frame.colorspace == AVCOL_SPC_SMPTE170M;
  return degrees == 0 && !mirrored && is_square(pixel_shape) && is_square(frame.sample_aspect_ratio) &&
         !is_hdr(frame) && frame.interlaced_frame == 0 && (is_bt601 || matrix_of(frame) == SWS_CS_ITU709);
}

const Picture& FrameFitter::fit(const std::shared_ptr<const AVFrame>& frame, Bounds bounds) {
  if (frame == frame_ && bounds == bounds_) return picture_;
  const AVRational pixel = frame->sample_aspect_ratio;
  const bool reshaped = is_stated(pixel) && av_cmp_q(pixel, posture_.first_frames_pixel) != 0;
  const double width = frame->width * av_q2d(reshaped ? pixel : posture_.pixel_shape);
  const double height = frame->height;
  const double shrink = std::min(
      {1.0, bounds.long_side / std::max(width, height), bounds.short_side / std::min(width, height)});
  width_ = std::max(16, h264::even(std::lround(width * shrink)));
  height_ = std::max(16, h264::even(std::lround(height * shrink)));
  picture_ = turned(converted(frame), posture_.degrees, posture_.mirrored);
  frame_ = frame;
  bounds_ = bounds;
  return picture_;
}

Picture FrameFitter::converted(const std::shared_ptr<const AVFrame>& shared) {
  const AVFrame& frame = *shared;
  if (is_plain(frame) && frame.width == width_ && frame.height == height_) return shared_with(shared);
  // swscale writes whole vectors, so the rows get room to spare.
  const int room = (width_ + 127) / 64 * 64;
  Picture picture = Picture::allocate(room, height_).part({0, 0, width_, height_});
  const auto& [y, u, v] = picture.planes;
  if (is_plain(frame)) {
    libyuv::I420Scale(frame.data[0], frame.linesize[0], frame.data[1], frame.linesize[1], frame.data[2],
                      frame.linesize[2], frame.width, frame.height, y.data, y.stride, u.data, u.stride,
                      v.data, v.stride, width_, height_, libyuv::kFilterBox);
  } else if (is_hdr(frame)) {
    std::vector<uint16_t> pixels(3 * room * height_);
    scale(frame, AV_PIX_FMT_RGB48, {reinterpret_cast<uint8_t*>(pixels.data())}, {6 * room});
    tone_map(pixels.data(), 3 * room, frame.color_trc == AVCOL_TRC_SMPTE2084 ? Transfer::pq : Transfer::hlg,
             picture);
  } else {
    scale(frame, AV_PIX_FMT_YUV420P, {y.data, u.data, v.data}, {y.stride, u.stride, v.stride});
  }
  return picture;
}

void FrameFitter::prepare_scaler(const Input& input) {
  if (input == input_) return;
  scaler_ = av::own(sws_alloc_context());
  // The range is set first: swscale settles on a plain copy if it finds nothing to change at its start.
  const std::pair<const char*, int> options[] = {
      {"srcw", input.width},           {"srch", input.height},    {"src_format", input.format},
      {"src_range", input.full_range}, {"dstw", width_},          {"dsth", height_},
      {"dst_format", input.output},    {"sws_flags", SWS_BICUBIC}};
  for (const auto& [name, value] : options)
    av::check(av_opt_set_int(scaler_.get(), name, value, 0), "scale the video");
  av::check(sws_init_context(scaler_.get(), nullptr, nullptr), "scale the video");
  sws_setColorspaceDetails(scaler_.get(), sws_getCoefficients(input.matrix), input.full_range ? 1 : 0,
                           sws_getCoefficients(SWS_CS_ITU709), 0, 0, 1 << 16, 1 << 16);
  input_ = input;
}

// Of an interlaced frame it takes the top field.
void FrameFitter::scale(const AVFrame& frame, AVPixelFormat output, std::array<uint8_t*, 4> planes,
                        std::array<int, 4> strides) {
  const int fields = frame.interlaced_frame != 0 && frame.height >= 4 ? 2 : 1;
  const int rows = fields == 2 ? h264::even(frame.height / 2) : frame.height;
  prepare_scaler({frame.width, rows, frame.format, matrix_of(frame), frame.color_range == AVCOL_RANGE_JPEG,
                  output, width_, height_});
  std::array<int, 4> steps;
  for (size_t i = 0; i < steps.size(); ++i) steps[i] = frame.linesize[i] * fields;
  av::check(sws_scale(scaler_.get(), frame.data, steps.data(), 0, rows, planes.data(), strides.data()),
            "scale the video");
}

}  // namespace duelcast::ingest
