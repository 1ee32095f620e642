#include "ingest/media/playout.h"

#include <algorithm>
#include <cmath>

namespace duelcast::ingest {
namespace {

// On top of the worst lateness, for decoding and for a packet that is a little later still.
constexpr Duration kMargin = 80ms;
// A take waits so long for what is missing. The stage's queue keeps 125 ms against such jitter.
constexpr Duration kGrace = 80ms;
// Picture and sound that arrive further apart than this are each timed by their own lateness.
constexpr Duration kInterleaving = 1500ms;
// The delay is left as it is while it is off by less than this.
constexpr int64_t kSlack = samples_in(30ms);
// A longer backlog is skipped. A shorter one is played faster, by one part in `kBend`: 3 cents of pitch.
constexpr int64_t kLongestBacklog = samples_in(400ms);
constexpr int64_t kBend = 500;
// As long as a tile holds a silent host's last frame.
constexpr Duration kLongestRest = 2s;
// Then the sound goes on air under a black picture.
constexpr Duration kFirstPictureWait = 500ms;
// If nobody takes them.
constexpr Duration kFramesKept = 3500ms;
// More than a tape holds.
constexpr size_t kMostSoundPackets = 10'000;

// Cubic interpolation, which is enough for so small a change.
sound::Samples stretched(sound::Samples samples, int64_t length) {
  const int64_t count = std::ssize(samples);
  if (count == length) return samples;
  const auto at = [&](int64_t place) -> float { return samples[std::clamp<int64_t>(place, 0, count - 1)]; };
  sound::Samples result(length);
  for (int64_t i = 0; i < length; ++i) {
    const int64_t whole = i * count / length;
    const float x = static_cast<float>(i * count % length) / static_cast<float>(length);
    const auto [a, b, c, d] = std::array{at(whole - 1), at(whole), at(whole + 1), at(whole + 2)};
    const float value = b + x / 2 * (c - a + x * (2 * a - 5 * b + 4 * c - d + x * (3 * (b - c) + d - a)));
    result[i] = static_cast<int16_t>(std::clamp<int64_t>(std::lround(value), INT16_MIN, INT16_MAX));
  }
  return result;
}

h264::Picture black() {
  const h264::Picture picture = h264::Picture::allocate(64, 64);
  picture.fill(h264::kBlack);
  return picture;
}

}  // namespace

Playout::Playout(std::shared_ptr<LiveStream> stream, Time since) : stream_(std::move(stream)), since_(since) {
  const std::scoped_lock lock(stream_->mutex_);
  stream_->playouts_.push_back(this);
  stream_->queued_.notify_one();
}

Playout::~Playout() {
  const std::scoped_lock lock(stream_->mutex_);
  std::erase(stream_->playouts_, this);
  stream_->queued_.notify_one();
}

void Playout::hear(const std::vector<SoundPiece>& pieces, Time sent, Time now) {
  if (sent < since_) return;
  first_heard_ = std::min(first_heard_, now);
  sound_lateness_.note(now, now.time_since_epoch() - time_of(pieces[0].place));
  for (const SoundPiece& piece : pieces) tape_.write(piece);
  sound_sent_.erase(sound_sent_.upper_bound(pieces[0].place), sound_sent_.end());
  sound_sent_.emplace(pieces.back().place + std::ssize(pieces.back().samples), sent);
  if (sound_sent_.size() > kMostSoundPackets) sound_sent_.erase(sound_sent_.begin());
}

void Playout::expect_frame(const Arrivals::Arrival& arrival, Time now) {
  if (arrival.sent >= since_) picture_lateness_.note(now, arrival.late);
}

void Playout::see(TimedFrame frame, Time oldest) {
  // A frame may have been waiting already when this playout began, and so cannot be timed.
  if (oldest < since_ || !picture_lateness_.known()) return;
  add_frame(frames_, std::move(frame));
  const Duration outdated = steady_now().time_since_epoch() - picture_lateness_.worst() - kFramesKept;
  while (frames_.size() > 1 && frames_[1].place < outdated) frames_.pop_front();
}

Time Playout::wants_frame_by(Duration place) const {
  return picture_lateness_.known() ? Time(place + picture_lateness_.worst() - kInterleaving) : kLongAgo;
}

Playout::Timing Playout::timing() const {
  if (sound_lateness_.noted() < picture_lateness_.noted() - kLongestRest && tape_.empty())
    return {picture_lateness_.worst() + kMargin, 0us};
  const Duration sound = sound_lateness_.worst();
  const Duration skew = picture_lateness_.known() ? picture_lateness_.worst() - sound : 0us;
  if (std::chrono::abs(skew) > kInterleaving) return {sound + kMargin, skew};
  return {sound + std::max(skew, 0us) + kMargin, 0us};
}

bool Playout::has_run_dry(Time now) const {
  const Time alive =
      std::max({sound_lateness_.noted(), picture_lateness_.noted(), stream_->demuxer_->answered()});
  return now > alive + kLongestRest && frames_.empty() && tape_.empty() && stream_->waiting_.empty();
}

// The first take comes as soon as there is a picture, and is filled up with it.
Time Playout::starts_at() const {
  if (!frames_.empty()) return kLongAgo;
  if (tape_.empty()) return kNever;
  return shown_ ? kLongAgo : first_heard_ + kFirstPictureWait;
}

std::optional<Time> Playout::await_beat(Lock& lock, const Order& order, const std::stop_token& stop) {
  Time beat = order.beat;
  lock.unlock();
  sleep_until(beat, stop);
  taker_ran_ = steady_now();
  lock.lock();
  if (has_run_dry(steady_now())) playing_ = false;
  while (!playing_ && !stream_->ended_ && !stop.stop_requested()) {
    taker_ran_ = beat = steady_now();
    const Time start = starts_at();
    playing_ = beat >= start;
    flowing_ = false;
    span_.clear();
    stream_->changed_.wait_until(lock, stop, std::clamp(start, beat, beat + 1s),
                                 [&] { return playing_ || stream_->ended_ || starts_at() != start; });
  }
  if (stream_->ended_ || stop.stop_requested()) return std::nullopt;
  // A taker that has fallen behind goes on from now.
  return steady_now() > beat + order.media.segment() ? steady_now() : beat;
}

int64_t Playout::backlog_at(Time beat) const {
  return samples_in(beat.time_since_epoch() - timing().delay) - head_;
}

int64_t Playout::steer(Time beat, int64_t length) {
  const int64_t backlog = backlog_at(beat) - length;
  if (std::abs(backlog) <= kSlack) return length;
  if (const int64_t pause = flowing_ && backlog <= kLongestBacklog ? tape_.quiet(head_, backlog) : 0;
      pause > kSlack) {
    head_ += pause;
    return length;
  }
  if (flowing_ && backlog <= kLongestBacklog) return length + (backlog > 0 ? length : -length) / kBend;
  head_ += backlog;
  return length;
}

std::vector<std::shared_ptr<const AVFrame>> Playout::pick_frames(Duration from, Duration length,
                                                                 size_t count) {
  std::vector<std::shared_ptr<const AVFrame>> picked;
  const Duration step = length / count;
  const auto advance = [this] {
    shown_ = std::move(frames_.front().decoded);
    frames_.pop_front();
  };
  for (Duration middle = from + step / 2; picked.size() < count; middle += step) {
    // One new frame is taken more readily than two, so that jitter in even timestamps repeats and drops none.
    if (!frames_.empty() && (frames_.front().place <= middle + step / 4 || !shown_)) advance();
    while (!frames_.empty() && frames_.front().place <= middle - step / 2) advance();
    picked.push_back(shown_);
  }
  return picked;
}

std::optional<Take> Playout::take(const Order& order, const std::stop_token& stop) {
  Lock lock(stream_->mutex_);
  const std::optional<Time> beat = await_beat(lock, order, stop);
  if (!beat) return std::nullopt;
  const Duration period = order.media.segment();
  const int64_t length = samples_in(period);
  const int64_t used = steer(*beat, length);
  const Duration end = time_of(head_ + used - sound::kLeadOut) - timing().skew;
  stream_->changed_.wait_until(lock, stop, steady_now() + kGrace, [&] {
    const bool seen = stream_->decoding_since_ == kNever || (!frames_.empty() && frames_.back().place >= end);
    return seen && (!flowing_ || tape_.reaches(head_ + used));
  });

  if (std::exchange(flowing_, tape_.covers(head_ + used)) && !flowing_)
    ++stream_->options_.troubles->sound_gaps;
  const sound::Samples heard = tape_.read(head_, used);
  head_ += used;
  const int64_t span_begins = head_ - static_cast<int64_t>(sound::span_size(order.media));
  sound_sent_.erase(sound_sent_.begin(), sound_sent_.upper_bound(span_begins));
  const Duration leeway = time_of(kLongestBacklog * 3 / 4 - backlog_at(*beat));
  const auto frames = pick_frames(end - period, period, order.frames);
  oldest_taken_ = frames.empty() || !frames[0] ? since_ : oldest_in(*frames[0]);
  if (!sound_sent_.empty()) oldest_taken_ = std::min(oldest_taken_, sound_sent_.begin()->second);
  if (shown_ && !fitter_) fitter_.emplace(stream_->video_->posture);
  lock.unlock();

  span_.resize(sound::span_size(order.media));
  std::shift_left(span_.begin(), span_.end(), length);
  std::ranges::copy(stretched(heard, length), span_.end() - length);
  Take take{{}, span_, *beat, leeway};
  for (const auto& frame : frames)
    add_to_clip(take.pictures, frame ? fitter_->fit(frame, order.bounds) : black());
  return take;
}

}  // namespace duelcast::ingest
