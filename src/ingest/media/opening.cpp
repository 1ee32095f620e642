#include "ingest/media/opening.h"

#include <spdlog/spdlog.h>

namespace duelcast::ingest {
namespace {

// How far video is read ahead in search of the sound that goes with a frame.
constexpr Duration kReadAhead = 1500ms;
constexpr Duration kLongestPart = 500ms;
// About an hour's.
constexpr size_t kMostSoundPackets = 200'000;
// Frames' timestamps are rounded, so sound runs on unbroken while they are no further off than this.
constexpr int64_t kLeeway = samples_in(30ms);

}  // namespace

Opening::Opening(std::unique_ptr<Demuxer> demuxer, const std::string& path)
    : demuxer_(std::move(demuxer)),
      video_track_(demuxer_->first_track(AVMEDIA_TYPE_VIDEO)),
      sound_track_(demuxer_->first_track(AVMEDIA_TYPE_AUDIO)),
      video_decoder_(open_decoder(*video_track_->codecpar, video_track_->time_base, 3)) {
  try {
    if (sound_track_ != nullptr) sound_decoder_.emplace(*sound_track_);
  } catch (const Refusal& refusal) {
    spdlog::warn("the picture goes on without sound: {}", refusal.what());
  }
  if (!decode_frame()) throw Refusal(Code::malformed, path + " has no picture that can be decoded");
  Posture posture(*video_track_);
  posture.learn(*frames_[0]);
  fitter_ = std::make_shared<FrameFitter>(posture);

  AVFormatContext& format = demuxer_->format();
  const AVRational rate = av_guess_frame_rate(&format, format.streams[video_track_->index], nullptr);
  if (rate.num > 0) usual_frame_ = std::max<Duration>(1ms, from_seconds(av_q2d(av_inv_q(rate))));
  if ((format.iformat->flags & AVFMT_TS_DISCONT) != 0) longest_frame_ = 10s;
}

// Damaged packets are skipped, as a player would.
bool Opening::read_packet() {
  av::Ptr<AVPacket> packet = demuxer_->next();
  if (!packet) return false;
  if (packet->stream_index == video_track_->index) {
    video_packets_.push_back(std::move(packet));
  } else if (sound_decoder_ && packet->stream_index == sound_track_->index) {
    if (sound_packets_.size() == kMostSoundPackets) sound_packets_.pop_front();
    sound_packets_.push_back(std::move(packet));
  }
  return true;
}

void Opening::decode_sound_until(int64_t place) {
  while (sound_decoder_) {
    if (sound_packets_.empty()) {
      if (tape_.reaches(place) || std::ssize(video_packets_) * usual_frame_ >= kReadAhead || !read_packet())
        return;
      continue;
    }
    // A stray timestamp may have put the tape far ahead.
    const auto next = time_of(sound_packets_.front()->pts, sound_track_->time_base);
    if (tape_.reaches(place) && (!next || samples_in(*next) > place)) return;
    for (const SoundPiece& piece : sound_decoder_->decode(*sound_packets_.front())) tape_.write(piece);
    sound_packets_.pop_front();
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
      if (is_cover(*video_track_)) avcodec_send_packet(video_decoder_.get(), nullptr);
    } else if (!read_packet() && avcodec_send_packet(video_decoder_.get(), nullptr) == AVERROR_EOF) {
      return false;
    }
  }
  frames_.emplace_back(std::move(frame));
  return true;
}

Duration Opening::timestamp_of(const AVFrame& frame) const {
  return time_of(frame.best_effort_timestamp, video_track_->time_base).value_or(0us);
}

Duration Opening::length_of_next() const {
  if (frames_.size() < 2) return usual_frame_;
  const Duration step = timestamp_of(*frames_[1]) - timestamp_of(*frames_[0]);
  const bool in_line = frames_.size() < 3 || timestamp_of(*frames_[2]) >= timestamp_of(*frames_[1]);
  return in_line && step > 0us && step < longest_frame_ ? step : usual_frame_;
}

Opening::Frame Opening::next(sound::Samples& sound) {
  while (frames_.size() < 3 && decode_frame()) continue;
  if (frames_.empty()) return {};
  const Duration whole = length_of_next();
  const Duration length = given_ < whole ? std::min(whole - given_, kLongestPart) : kLongestPart;
  const int64_t stamped = samples_in(timestamp_of(*frames_[0]) + given_);
  const int64_t place = std::abs(stamped - heard_) > kLeeway ? stamped : heard_;
  const int64_t count = samples_in(played_ + length) - samples_in(played_);
  const bool last = frames_.size() == 1;
  heard_ = place + count;
  const int64_t after = heard_ + (last ? samples_in(kLongestPart) : 0);
  decode_sound_until(after);
  std::ranges::copy(tape_.read(place, count), std::back_inserter(sound));
  played_ += length;
  given_ += length;
  Frame frame{frames_.front(), length, fitter_};
  if (given_ < whole || (last && tape_.covers(after))) return frame;
  frames_.pop_front();
  given_ = 0us;
  return frame;
}

}  // namespace duelcast::ingest
