#include "demo/video_file.h"

#include <libyuv/rotate.h>

#include <algorithm>
#include <cmath>
#include <utility>

extern "C" {
#include <libavutil/display.h>
}

namespace duelcast::tools {
namespace {

using h264::Picture;

// A longer step between two timestamps is a break in the file's clock.
constexpr Duration kLongestFrame = 60s;

Duration timestamp_of(const AVFrame& frame, const AVStream& stream) {
  if (frame.best_effort_timestamp == AV_NOPTS_VALUE) return 0us;
  return Duration(av_rescale_q(frame.best_effort_timestamp, stream.time_base, {1, 1'000'000}));
}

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

}  // namespace

VideoFile::VideoFile(std::string path) : path_(std::move(path)) {
  // swscale would warn about every frame of some formats.
  av_log_set_level(AV_LOG_ERROR);
  open();
  choose_size();
  last_timestamp_ = timestamp_of(*next_, *stream_);
}

h264::Clip VideoFile::clip(const Media& media, Index index) {
  h264::Clip clip;
  for (uint64_t frame = media.first_frame(index); frame < media.first_frame(index + 1); ++frame) {
    // In the middle of a frame's time, rounded timestamps cannot tip the choice.
    clip.push_back(at(from_seconds((frame + 0.5) / media.fps)));
  }
  return clip;
}

Picture VideoFile::at(Duration time) {
  av::Ptr<AVFrame> due;
  while (next_time_ <= time) {
    due = std::move(next_);
    read_ahead();
  }
  if (due) shown_ = turned(scaled(*due), degrees_, mirrored_);
  return shown_;
}

void VideoFile::open() {
  AVFormatContext* format = nullptr;
  av::check(avformat_open_input(&format, path_.c_str(), nullptr, nullptr), "open " + path_);
  format_.reset(format);
  av::check(avformat_find_stream_info(format, nullptr), "read " + path_);
  const AVCodec* codec = nullptr;
  stream_ = format->streams[av::check(av_find_best_stream(format, AVMEDIA_TYPE_VIDEO, -1, -1, &codec, 0),
                                      "find video in " + path_)];
  decoder_ = av::own(avcodec_alloc_context3(codec));
  av::check(avcodec_parameters_to_context(decoder_.get(), stream_->codecpar), "decode " + path_);
  decoder_->thread_count = 0;
  av::check(avcodec_open2(decoder_.get(), codec, nullptr), "decode " + path_);
  next_ = decode_frame();
  if (!next_) throw Refusal(Code::malformed, path_ + " has no picture that can be decoded");
}

// Damaged packets are skipped, as a player would.
av::Ptr<AVFrame> VideoFile::decode_frame() {
  auto frame = av::own(av_frame_alloc());
  const auto packet = av::own(av_packet_alloc());
  while (true) {
    const int result = avcodec_receive_frame(decoder_.get(), frame.get());
    if (result == 0) return frame;
    if (result == AVERROR_EOF) return nullptr;
    if (av_read_frame(format_.get(), packet.get()) < 0) {
      if (avcodec_send_packet(decoder_.get(), nullptr) == AVERROR_EOF) return nullptr;
    } else if (packet->stream_index == stream_->index) {
      avcodec_send_packet(decoder_.get(), packet.get());
    }
    av_packet_unref(packet.get());
  }
}

void VideoFile::read_ahead() {
  next_ = decode_frame();
  const bool repeats = !next_;
  if (repeats) open();
  const AVRational rate = av_guess_frame_rate(format_.get(), stream_, nullptr);
  Duration step = rate.num > 0 ? std::max<Duration>(1ms, from_seconds(av_q2d(av_inv_q(rate)))) : 40ms;
  const Duration last = std::exchange(last_timestamp_, timestamp_of(*next_, *stream_));
  const Duration since_last = last_timestamp_ - last;
  if (!repeats && since_last > 0us && since_last < kLongestFrame) step = since_last;
  next_time_ += step;
}

void VideoFile::choose_size() {
  const AVFrameSideData* of_frame = av_frame_get_side_data(next_.get(), AV_FRAME_DATA_DISPLAYMATRIX);
  const uint8_t* side_data =
      of_frame ? of_frame->data : av_stream_get_side_data(stream_, AV_PKT_DATA_DISPLAYMATRIX, nullptr);
  if (const auto* matrix = reinterpret_cast<const int32_t*>(side_data)) {
    mirrored_ = int64_t{matrix[0]} * matrix[4] < int64_t{matrix[1]} * matrix[3];
    // The matrix's second row says where "down" goes, which mirroring does not change.
    degrees_ = static_cast<int>(std::lround(std::atan2(-1.0 * matrix[3], matrix[4]) * 2 / M_PI) + 4) % 4 * 90;
  }
  const AVRational pixel = av_guess_sample_aspect_ratio(format_.get(), stream_, next_.get());
  const double width = next_->width * (pixel.num > 0 ? av_q2d(pixel) : 1);
  const double height = next_->height;
  const double scale = std::min({1.0, 1280 / std::max(width, height), 720 / std::min(width, height)});
  width_ = std::max(16, h264::even(std::lround(width * scale)));
  height_ = std::max(16, h264::even(std::lround(height * scale)));
}

Picture VideoFile::scaled(const AVFrame& frame) {
  scaler_ = av::own(sws_getCachedContext(scaler_.release(), frame.width, frame.height,
                                         static_cast<AVPixelFormat>(frame.format), width_, height_,
                                         AV_PIX_FMT_YUV420P, SWS_BICUBIC, nullptr, nullptr, nullptr));
  const bool unlabelled_hd =
      frame.colorspace == AVCOL_SPC_UNSPECIFIED && std::max(frame.width, frame.height) >= 1280;
  sws_setColorspaceDetails(scaler_.get(),
                           sws_getCoefficients(unlabelled_hd ? SWS_CS_ITU709 : frame.colorspace),
                           frame.color_range == AVCOL_RANGE_JPEG ? 1 : 0, sws_getCoefficients(SWS_CS_ITU709),
                           0, 0, 1 << 16, 1 << 16);
  // swscale writes whole vectors, so the rows get room to spare.
  Picture picture = Picture::allocate((width_ + 127) / 64 * 64, height_).part({0, 0, width_, height_});
  const auto& [y, u, v] = picture.planes;
  const std::array<uint8_t*, 4> planes = {y.data, u.data, v.data};
  const std::array<int, 4> strides = {y.stride, u.stride, v.stride};
  av::check(
      sws_scale(scaler_.get(), frame.data, frame.linesize, 0, frame.height, planes.data(), strides.data()),
      "scale " + path_);
  return picture;
}

}  // namespace duelcast::tools
