#include "demo/video_file.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <thread>
#include <utility>

namespace duelcast::tools {
namespace {

using h264::Picture;

// A longer step between two timestamps is a break in the clock. Formats such as MPEG-TS expect breaks.
Duration longest_frame(const AVFormatContext& format) {
  return (format.iformat->flags & AVFMT_TS_DISCONT) != 0 ? 10s : 60s;
}

Duration timestamp_of(const AVFrame& frame, const AVStream& stream) {
  if (frame.best_effort_timestamp == AV_NOPTS_VALUE) return 0us;
  return Duration(av_rescale_q(frame.best_effort_timestamp, stream.time_base, {1, 1'000'000}));
}

}  // namespace

VideoFile::VideoFile(std::string path) : path_(std::move(path)) {
  // swscale would warn about every frame of some formats.
  av_log_set_level(AV_LOG_ERROR);
  next_ = open();
  after_next_ = decode_frame();
}

h264::Clip VideoFile::clip(const Media& media, Index index) {
  h264::Clip clip;
  for (uint64_t frame = media.first_frame(index); frame < media.first_frame(index + 1); ++frame) {
    // In the middle of a frame's time, rounded timestamps cannot tip the choice.
    clip.push_back(at(from_seconds((frame + 0.5) / media.fps)));
    if (clip[0].bounds() != shown_.bounds()) std::ranges::fill(clip, shown_);
  }
  return clip;
}

Picture VideoFile::at(Duration time) {
  Frame due;
  while (next_time_ <= time) {
    due = std::move(next_);
    read_ahead(due.timestamp);
  }
  if (due.decoded) shown_ = due.fitter->fit(*due.decoded);
  return shown_;
}

VideoFile::Frame VideoFile::open() {
  // A listener's port must be free before it is taken again.
  format_.reset();
  AVFormatContext* format = av::own(avformat_alloc_context()).release();
  format->interrupt_callback = {
      [](void* flag) { return static_cast<std::atomic<bool>*>(flag)->load() ? 1 : 0; }, &interrupted_};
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
  Frame first = decode_frame();
  if (!first.decoded) throw Refusal(Code::malformed, path_ + " has no picture that can be decoded");
  first.fitter = fitter_ = std::make_shared<FrameFitter>(*format, *stream_, *first.decoded);
  return first;
}

VideoFile::Frame VideoFile::reopen() {
  for (bool told = false;; told = true) {
    try {
      return open();
    } catch (const Refusal& refusal) {
      if (interrupted_ || path_.find("://") == std::string::npos) throw;
      if (!told) spdlog::warn("waiting for the next sender: {}", refusal.what());
      std::this_thread::sleep_for(200ms);
    }
  }
}

// Damaged packets are skipped, as a player would.
VideoFile::Frame VideoFile::decode_frame() {
  auto frame = av::own(av_frame_alloc());
  const auto packet = av::own(av_packet_alloc());
  while (true) {
    const int result = avcodec_receive_frame(decoder_.get(), frame.get());
    if (result == 0) {
      const Duration timestamp = timestamp_of(*frame, *stream_);
      return {std::move(frame), timestamp, fitter_};
    }
    if (result == AVERROR_EOF) return {};
    if (av_read_frame(format_.get(), packet.get()) < 0) {
      if (avcodec_send_packet(decoder_.get(), nullptr) == AVERROR_EOF) return {};
    } else if (packet->stream_index == stream_->index) {
      avcodec_send_packet(decoder_.get(), packet.get());
    }
    av_packet_unref(packet.get());
  }
}

void VideoFile::read_ahead(Duration last_timestamp) {
  const bool repeats = !after_next_.decoded;
  next_ = repeats ? reopen() : std::move(after_next_);
  after_next_ = decode_frame();
  const AVRational rate = av_guess_frame_rate(format_.get(), stream_, nullptr);
  Duration step = rate.num > 0 ? std::max<Duration>(1ms, from_seconds(av_q2d(av_inv_q(rate)))) : 40ms;
  const Duration since_last = next_.timestamp - last_timestamp;
  const bool in_line = !after_next_.decoded || after_next_.timestamp >= next_.timestamp;
  if (!repeats && in_line && since_last > 0us && since_last < longest_frame(*format_)) step = since_last;
  next_time_ += step;
}

}  // namespace duelcast::tools
