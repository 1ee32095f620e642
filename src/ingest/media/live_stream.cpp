#include "ingest/media/live_stream.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <set>
#include <span>

#include "ingest/media/allowance.h"
#include "ingest/media/playout.h"

namespace duelcast::ingest {
namespace {

// Encoders send a keyframe sooner.
constexpr Duration kLongestGroup = 12s;
// For so long a battle waits for a picture that a loss has damaged to heal.
constexpr Duration kLongestHealing = 10s;
// Beyond either of these, the waiting packets are dropped.
constexpr size_t kMostWaitingBytes = 64 << 20;
constexpr Duration kLongestDecoding = 3s;
constexpr size_t kPacketOverhead = 512;
// A decoder that has rested catches up on so many in under 2 s.
constexpr int64_t kMostOwedPixels = 256 * 1280 * 720;

constexpr int64_t kMostPixels = 4096 * 2304;
constexpr double kMostPixelsPerS = 30.0 * kMostPixels;
// Seconds of sound in a second. Even a long backlog passes.
constexpr double kMostSoundPerS = 40;
// A smaller frame costs no less.
constexpr int kLeastPixels = 640 * 360;

size_t size_of(const AVPacket& packet) { return packet.size + kPacketOverhead; }

// FLV gives a sequence header in mid-stream only with the one packet that follows it.
std::span<const uint8_t> new_header_in(const AVPacket& packet) {
  size_t size = 0;
  const uint8_t* header = av_packet_get_side_data(&packet, AV_PKT_DATA_NEW_EXTRADATA, &size);
  return {header, size};
}

std::shared_ptr<AVCodecParameters> copy_of(const AVCodecParameters& settings) {
  std::shared_ptr<AVCodecParameters> copy(
      avcodec_parameters_alloc(), [](AVCodecParameters* unused) { avcodec_parameters_free(&unused); });
  if (!copy) throw std::bad_alloc();
  av::check(avcodec_parameters_copy(copy.get(), &settings), "keep the video's settings");
  return copy;
}

void replace_header(AVCodecParameters& settings, std::span<const uint8_t> header) {
  auto* bytes = static_cast<uint8_t*>(av_mallocz(header.size() + AV_INPUT_BUFFER_PADDING_SIZE));
  if (bytes == nullptr) throw std::bad_alloc();
  std::ranges::copy(header, bytes);
  av_free(std::exchange(settings.extradata, bytes));
  settings.extradata_size = static_cast<int>(header.size());
}

void check_codec(const AVStream& track) {
  constexpr std::array kUsual = {AV_CODEC_ID_H264, AV_CODEC_ID_HEVC, AV_CODEC_ID_AAC, AV_CODEC_ID_AAC_LATM,
                                 AV_CODEC_ID_MP2,  AV_CODEC_ID_MP3,  AV_CODEC_ID_OPUS};
  if (std::ranges::count(kUsual, track.codecpar->codec_id) > 0) return;
  throw Refusal(Code::unsupported, fmt::format("the stream has the codec {}: send H.264 and AAC",
                                               avcodec_get_name(track.codecpar->codec_id)));
}

}  // namespace

// The reading thread's part. It decodes the sound itself, so that no picture can hold that up.
class LiveStream::Reader {
 public:
  explicit Reader(LiveStream& stream) : stream_(stream), demuxer_(*stream.demuxer_) {}

  void take(av::Ptr<AVPacket> packet) {
    const Time now = steady_now();
    if (stream_.options_.guarded) bytes_.spend(size_of(*packet));
    const std::optional<bool> lost = demuxer_.take_loss();
    if (lost) video_lost_ = video_lost_.value_or(false) || *lost;
    if (lost.value_or(false)) ++stream_.options_.troubles->losses;
    if (lost.value_or(false) && sound_) sound_->note_loss();
    const AVStream& track = *demuxer_.format().streams[packet->stream_index];
    only_sound_ &= track.codecpar->codec_type == AVMEDIA_TYPE_AUDIO;
    if (is_first(track, AVMEDIA_TYPE_VIDEO)) return take_video(track, std::move(packet), now);
    if (is_first(track, AVMEDIA_TYPE_AUDIO)) return take_sound(track, *packet, now);
    pass_over(track);
  }

 private:
  // The demuxer's opening, and the track's place in it.
  using TrackName = std::pair<size_t, int>;
  // A decoder serves one track, and must have been given its settings, which can follow its first frames.
  using Setup = std::pair<TrackName, bool>;

  TrackName name_of(const AVStream& track) const { return {demuxer_.openings(), track.index}; }
  Setup setup_of(const AVStream& track) const { return {name_of(track), track.codecpar->extradata_size > 0}; }

  // Tracks can come and go at any time. One that was a second stays private when the first has gone.
  bool is_first(const AVStream& track, AVMediaType type) const {
    if (&track != demuxer_.first_track(type) || seconds_.contains(name_of(track))) return false;
    // After a new opening, its number may be the first's in earnest if the stream has as many tracks as
    // before.
    const auto earlier = tracks_with_second_.find({type, track.id});
    return earlier == tracks_with_second_.end() || earlier->second <= demuxer_.count_tracks(type);
  }

  void pass_over(const AVStream& track) {
    const AVMediaType type = track.codecpar->codec_type;
    if ((type != AVMEDIA_TYPE_VIDEO && type != AVMEDIA_TYPE_AUDIO) || !demuxer_.lists(track)) return;
    seconds_.insert(name_of(track));
    if (&track != demuxer_.first_track(type))
      tracks_with_second_[{type, track.id}] = demuxer_.count_tracks(type);
    // The first may send nothing for a long time, and she must not be left silent without a word.
    if (stream_.options_.guarded && type == AVMEDIA_TYPE_AUDIO)
      check_codec(*demuxer_.first_track(AVMEDIA_TYPE_AUDIO));
  }

  void take_video(const AVStream& track, av::Ptr<AVPacket> packet, Time now) {
    if (video_setup_ != setup_of(track)) begin_video(track);
    if (const auto header = new_header_in(*packet); !header.empty()) {
      video_codec_ = copy_of(*video_codec_);
      replace_header(*video_codec_, header);
      coded_.set_codec(*video_codec_);
    }
    const auto place = time_of(packet->dts != AV_NOPTS_VALUE ? packet->dts : packet->pts, track.time_base);
    const Arrivals::Arrival arrival = video_arrivals_.note_frame(demuxer_, place, sound_arrivals_, now);
    const std::scoped_lock lock(stream_.mutex_);
    note_pace(now);
    const bool behind = (packet->flags & AV_PKT_FLAG_KEY) != 0 &&
                        stream_.decoding_since_ < now - kLongestDecoding && !stream_.waiting_.empty();
    if (behind || stream_.waiting_bytes_ > kMostWaitingBytes) {
      drop_waiting();
      ages_->note_drop();
    }
    const Time oldest = ages_->oldest_in(*packet, arrival, std::exchange(video_lost_, std::nullopt));
    const CodedFrames::Read read = coded_.take(
        *packet, {arrival.place, time_of(packet->pts, track.time_base), arrival.sent}, ages_->damaged());
    for (Playout* playout : stream_.playouts_) playout->expect_frame(arrival, read, now);
    const bool is_key = ages_->can_start_at(*packet);
    if (is_key) stream_.last_group_frames_ = std::exchange(stream_.group_frames_, 0);
    ++stream_.group_frames_;
    const bool starts_afresh = is_key && stream_.has_rested_ && !stream_.waiting_.empty();
    if (starts_afresh) drop_waiting();
    stream_.waiting_bytes_ += size_of(*packet);
    stream_.waiting_.push_back({std::move(packet), video_codec_, arrival, oldest, starts_afresh});
    if (!stream_.has_rested_ || !stream_.may_rest()) stream_.queued_.notify_one();
  }

  void note_pace(Time now) {
    stream_.caught_up_ = Pace::both_caught_up(video_arrivals_.pace(), sound_arrivals_.pace(), now);
  }

  void drop_waiting() {
    stream_.waiting_.clear();
    stream_.waiting_bytes_ = 0;
  }

  void begin_video(const AVStream& track) {
    if (stream_.options_.guarded) check_codec(track);
    ages_.emplace(*track.codecpar);
    if (!video_setup_) video_arrivals_ = Arrivals(sound_arrivals_.lag());
    video_setup_ = setup_of(track);
    video_codec_ = copy_of(*track.codecpar);
    coded_.set_codec(*video_codec_);
    const std::scoped_lock lock(stream_.mutex_);
    if (!stream_.video_) stream_.video_ = {track.time_base, Posture(track)};
  }

  void take_sound(const AVStream& track, const AVPacket& packet, Time now) {
    if (sound_setup_ != setup_of(track)) begin_sound(track);
    if (!sound_) return;
    if ((packet.flags & AV_PKT_FLAG_CORRUPT) != 0) sound_->note_loss();
    const std::vector<SoundPiece> pieces = sound_->decode(packet);
    if (pieces.empty()) return;
    Duration length{};
    for (const SoundPiece& piece : pieces) length += piece.length;
    if (stream_.options_.guarded) sound_time_.spend(to_seconds(length));
    if (only_sound_) wait_for_camera(now);
    const Duration place = time_of(packet.pts, track.time_base).value_or(time_of(pieces[0].place));
    const Arrivals::Arrival arrival = sound_arrivals_.note_sound(demuxer_, place, length, now);
    const std::scoped_lock lock(stream_.mutex_);
    note_pace(now);
    for (Playout* playout : stream_.playouts_) playout->hear(pieces, arrival.sent, now);
    stream_.changed_.notify_all();
  }

  // Her camera may come on at any time.
  void wait_for_camera(Time now) {
    const std::scoped_lock lock(stream_.mutex_);
    stream_.frame_due_ = now + kLongestGroup;
  }

  void begin_sound(const AVStream& track) {
    if (stream_.options_.guarded) check_codec(track);
    if (!sound_setup_) sound_arrivals_ = Arrivals(video_arrivals_.lag());
    sound_setup_ = setup_of(track);
    try {
      sound_.emplace(track);
    } catch (const Refusal& refusal) {
      if (stream_.options_.guarded) throw;
      spdlog::warn("the picture goes on without sound: {}", refusal.what());
    }
  }

  LiveStream& stream_;
  Demuxer& demuxer_;
  Allowance bytes_{kMostBytesPerS};
  Allowance sound_time_{kMostSoundPerS};
  std::set<TrackName> seconds_;
  // By a second's kind and its number in the container: how many tracks of that kind the stream had with it.
  std::map<std::pair<AVMediaType, int>, size_t> tracks_with_second_;
  bool only_sound_ = true;
  std::optional<Setup> video_setup_;
  std::shared_ptr<AVCodecParameters> video_codec_;
  Arrivals video_arrivals_;
  std::optional<FrameAges> ages_;
  CodedFrames coded_;
  std::optional<bool> video_lost_;
  std::optional<Setup> sound_setup_;
  Arrivals sound_arrivals_;
  std::optional<SoundDecoder> sound_;
};

LiveStream::LiveStream(std::unique_ptr<Demuxer> demuxer, Options options)
    : demuxer_(std::move(demuxer)), options_(std::move(options)) {}

LiveStream::~LiveStream() { end({Code::unavailable, "the stream is no longer taken"}); }

void LiveStream::start() {
  frame_due_ = steady_now() + demuxer_->delay() + kLongestGroup;
  reader_ = std::jthread([this] { run(&LiveStream::read); });
  decoder_ = std::jthread([this] { run(&LiveStream::decode); });
}

void LiveStream::end(const Error& why) {
  if (const std::scoped_lock lock(mutex_); ended_.exchange(true)) return;
  demuxer_->close(why);
  changed_.notify_all();
  queued_.notify_all();
  options_.on_end(why);
}

void LiveStream::run(void (LiveStream::*work)()) {
  try {
    (this->*work)();
    end({Code::ended, "the sender has left"});
  } catch (const Refusal& refusal) {
    end(refusal.error());
  } catch (const std::bad_alloc&) {
    end({Code::overloaded, "there is no memory for the stream"});
  }
}

void LiveStream::read() {
  Reader reader(*this);
  while (av::Ptr<AVPacket> packet = demuxer_->next()) reader.take(std::move(packet));
}

bool LiveStream::may_rest() const {
  return options_.guarded && has_picture_ && std::ranges::none_of(playouts_, &Playout::needs_pictures) &&
         std::max(group_frames_, last_group_frames_) * frame_pixels_ <= kMostOwedPixels &&
         waiting_bytes_ < kMostWaitingBytes / 2;
}

std::optional<LiveStream::Waiting> LiveStream::next_due() {
  std::unique_lock lock(mutex_);
  while (!ended_) {
    const Time now = steady_now();
    decoder_ran_ = now;
    if (now - demuxer_->paused() >= frame_due_) {
      throw Refusal(Code::malformed,
                    "the stream has no picture that can be decoded: send H.264 of up to 4K, "
                    "with a keyframe every few seconds");
    }
    Time due = now + 1s;
    const bool rests = may_rest();
    if (!rests && !waiting_.empty()) {
      // The newest goes by its own timestamp, so a stray one holds nothing up.
      const Duration place = std::min(waiting_.front().arrival.place, waiting_.back().arrival.place);
      for (const Playout* playout : playouts_) due = std::min(due, playout->wants_frame_by(place));
      if (playouts_.empty() || due <= now) break;
    }
    has_rested_ = rests;
    decoding_since_ = kNever;
    changed_.notify_all();
    queued_.wait_until(lock, due);
  }
  if (ended_) return std::nullopt;
  decoding_since_ = std::min(decoding_since_, steady_now());
  Waiting next = std::move(waiting_.front());
  waiting_.pop_front();
  waiting_bytes_ -= size_of(*next.packet);
  const auto has_passed = [&](const Playout* playout) { return playout->has_passed(next.arrival.place); };
  next.is_past = has_rested_ && !waiting_.empty() && std::ranges::all_of(playouts_, has_passed);
  has_rested_ &= next.is_past;
  return next;
}

// A stream that keeps losing packets may never heal. A fresh decoder holds no pixel from before the battle.
bool LiveStream::starves_a_playout(const Waiting& next, Time decoder_began) {
  const std::scoped_lock lock(mutex_);
  return std::ranges::any_of(playouts_, [&](const Playout* playout) {
    return std::max(next.oldest, decoder_began) < playout->since() &&
           next.arrival.sent > playout->since() + kLongestHealing;
  });
}

void LiveStream::decode() {
  av::Ptr<AVCodecContext> decoder;
  std::shared_ptr<AVCodecParameters> codec;
  Time began;
  Allowance pixels(kMostPixelsPerS);
  while (std::optional<Waiting> next = next_due()) {
    // A decoder follows a new header by itself, unless that packet was dropped.
    const bool outdated = codec != next->codec && new_header_in(*next->packet).empty();
    codec = next->codec;
    if (!decoder || outdated || next->starts_afresh || starves_a_playout(*next, began)) {
      decoder = open_decoder(*codec, video_->time_base, options_.guarded ? 1 : 3,
                             options_.guarded ? kMostPixels : INT_MAX);
      began = next->arrival.sent;
    }
    decoder->skip_frame = next->is_past ? AVDISCARD_NONREF : AVDISCARD_DEFAULT;
    // The decoder passes it on to the frame.
    next->packet->pos = std::max(next->oldest, began).time_since_epoch().count();
    // Damaged packets are skipped, as a player would. An empty one would end the decoding.
    if (next->packet->size > 0) avcodec_send_packet(decoder.get(), next->packet.get());
    if (options_.guarded && !next->is_past)
      pixels.spend(std::max(decoder->width * decoder->height, kLeastPixels));
    for (auto frame = av::own(av_frame_alloc()); avcodec_receive_frame(decoder.get(), frame.get()) == 0;) {
      ++options_.troubles->frames_decoded;
      if (next->is_past) continue;
      const auto place = time_of(frame->best_effort_timestamp, video_->time_base);
      show(std::exchange(frame, av::own(av_frame_alloc())), place.value_or(next->arrival.place));
    }
  }
}

void LiveStream::show(av::Ptr<AVFrame> frame, Duration place) {
  const Time oldest = oldest_in(*frame);
  const std::shared_ptr<const AVFrame> shared = std::move(frame);
  std::unique_lock lock(mutex_);
  const bool first = !has_picture_.exchange(true);
  if (first) video_->posture.learn(*shared);
  frame_due_ = kNever;
  frame_pixels_ = int64_t{shared->width} * shared->height;
  frame_may_pass_ = video_->posture.may_pass(*shared);
  for (Playout* playout : playouts_) playout->see({place, shared}, oldest);
  changed_.notify_all();
  lock.unlock();
  if (first) options_.on_first_picture();
}

}  // namespace duelcast::ingest
