#include "ingest/opening.h"

#include <spdlog/spdlog.h>

#include <span>

namespace duelcast::tools {
namespace {

// How far video is read ahead in search of the sound that goes with a frame.
constexpr Duration kInterleaving = 1500ms;
constexpr Duration kLongestPart = 500ms;
// About an hour's.
constexpr size_t kMostSoundPackets = 200'000;

bool is_cover(const AVStream& stream) { return (stream.disposition & AV_DISPOSITION_ATTACHED_PIC) != 0; }

// A further track may be private, such as the hosts' own call. A cover counts only if there is no video.
AVStream* first_of(const AVFormatContext& format, AVMediaType type) {
  AVStream* first = nullptr;
  for (AVStream* stream : std::span(format.streams, format.nb_streams)) {
    if (stream->codecpar->codec_type != type) continue;
    if (first == nullptr || (is_cover(*first) && !is_cover(*stream))) first = stream;
  }
  return first;
}

av::Ptr<AVCodecContext> open_stream(const AVStream& stream, const std::string& path) {
  const AVCodec* codec = avcodec_find_decoder(stream.codecpar->codec_id);
  auto decoder = av::own(avcodec_alloc_context3(codec));
  av::check(avcodec_parameters_to_context(decoder.get(), stream.codecpar), "decode " + path);
  decoder->pkt_timebase = stream.time_base;
  // Each thread beyond the first holds a frame back.
  decoder->thread_count = 3;
  av::check(avcodec_open2(decoder.get(), codec, nullptr), "decode " + path);
  return decoder;
}

}  // namespace

Opening::Opening(const std::string& path, const std::string& key, const std::atomic<bool>& closing,
                 const std::atomic<bool>& interrupted)
    : interrupted_(interrupted), packets_(path, key, closing) {
  AVFormatContext& format = packets_.format();
  AVStream* const first_video = first_of(format, AVMEDIA_TYPE_VIDEO);
  if (first_video == nullptr) throw Refusal(Code::malformed, "cannot find video in " + path);
  AVStream& video = *first_video;
  video_stream_ = video.index;
  video_decoder_ = open_stream(video, path);
  cover_ = is_cover(video);
  if (const AVStream* sound = first_of(format, AVMEDIA_TYPE_AUDIO)) {
    try {
      (sound->codecpar->sample_rate > 0 ? sound_decoder_ : late_sound_decoder_) = open_stream(*sound, path);
      sound_stream_ = sound->index;
    } catch (const Refusal& refusal) {
      spdlog::warn("the picture goes on without sound: {}", refusal.what());
    }
  }
  if (!decode_frame()) throw Refusal(Code::malformed, path + " has no picture that can be decoded");
  fitter_ = std::make_shared<FrameFitter>(format, video, *frames_[0]);

  const AVRational rate = av_guess_frame_rate(&format, &video, nullptr);
  if (rate.num > 0) usual_frame_ = std::max<Duration>(1ms, from_seconds(av_q2d(av_inv_q(rate))));
  if ((format.iformat->flags & AVFMT_TS_DISCONT) != 0) longest_frame_ = 10s;
  const bool seekable = format.pb != nullptr && format.pb->seekable != 0 && format.duration > 0;
  live_ = path.find("://") != std::string::npos && !seekable;
  if (live_) packets_.keep_reading(video);
}

// Damaged packets are skipped, as a player would.
bool Opening::read_packet() {
  av::Ptr<AVPacket> packet = packets_.next(interrupted_);
  if (!packet) return false;
  if (packet->stream_index == video_stream_) {
    video_packets_.push_back(std::move(packet));
  } else if (packet->stream_index == sound_stream_) {
    if (late_sound_decoder_) sound_decoder_ = std::move(late_sound_decoder_);
    if (sound_packets_.size() == kMostSoundPackets) sound_packets_.pop_front();
    sound_packets_.push_back(std::move(packet));
  }
  return true;
}

void Opening::decode_sound_until(int64_t place) {
  const auto place_of = [this](int64_t stamp) {
    return stamp == AV_NOPTS_VALUE
               ? std::nullopt
               : std::optional(samples_in(duration_of(stamp, sound_decoder_->pkt_timebase)));
  };
  while (sound_decoder_) {
    if (sound_packets_.empty()) {
      if (sound_.reaches(place) || std::ssize(video_packets_) * usual_frame_ >= kInterleaving ||
          !read_packet())
        return;
      continue;
    }
    // A stray timestamp may have put the queue far ahead.
    if (sound_.reaches(place) && place_of(sound_packets_.front()->pts).value_or(INT64_MAX) > place) return;
    avcodec_send_packet(sound_decoder_.get(), sound_packets_.front().get());
    sound_packets_.pop_front();
    for (const auto frame = av::own(av_frame_alloc());
         avcodec_receive_frame(sound_decoder_.get(), frame.get()) == 0;)
      sound_.add(*frame, place_of(frame->best_effort_timestamp));
  }
}

bool Opening::decode_frame() {
  auto frame = av::own(av_frame_alloc());
  while (true) {
    const int result = avcodec_receive_frame(video_decoder_.get(), frame.get());
    if (result == 0) break;
    if (result == AVERROR_EOF) return false;
    if (!video_packets_.empty()) {
      avcodec_send_packet(video_decoder_.get(), video_packets_.front().get());
      video_packets_.pop_front();
      if (cover_) avcodec_send_packet(video_decoder_.get(), nullptr);
    } else if (!read_packet() && avcodec_send_packet(video_decoder_.get(), nullptr) == AVERROR_EOF) {
      return false;
    }
  }
  frames_.push_back(std::move(frame));
  return true;
}

Duration Opening::timestamp_of(const AVFrame& frame) const {
  const int64_t stamp = frame.best_effort_timestamp;
  return stamp == AV_NOPTS_VALUE ? 0us : duration_of(stamp, video_decoder_->pkt_timebase);
}

Duration Opening::length_of_next() const {
  if (frames_.size() < 2) return usual_frame_;
  const Duration step = timestamp_of(*frames_[1]) - timestamp_of(*frames_[0]);
  const bool in_line = frames_.size() < 3 || timestamp_of(*frames_[2]) >= timestamp_of(*frames_[1]);
  return in_line && step > 0us && step < longest_frame_ ? step : usual_frame_;
}

Opening::Frame Opening::next(sound::Samples& sound) {
  while (frames_.size() < 3 && decode_frame()) continue;
  if (frames_.empty() || packets_.ended()) return {};
  const Duration whole = length_of_next();
  const Duration length = given_ < whole ? std::min(whole - given_, kLongestPart) : kLongestPart;
  const int64_t place = samples_in(timestamp_of(*frames_[0]) + given_);
  const int64_t count = samples_in(played_ + length) - samples_in(played_);
  const bool last = frames_.size() == 1 && !live_;
  const int64_t after = place + count + (last ? samples_in(kLongestPart) : 0);
  decode_sound_until(after);
  sound_.take(place, count, sound);
  played_ += length;
  given_ += length;
  Frame frame{av::own(av_frame_clone(frames_.front().get())), length, fitter_, frames_.front()->pkt_pos};
  if (given_ < whole || (last && sound_.covers(after))) return frame;
  frames_.pop_front();
  given_ = 0us;
  return frame;
}

}  // namespace duelcast::tools
