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
// A frame that is so much older than the stream's usual lateness has had its turn.
constexpr Duration kLongestTurn = 700ms;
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

void Playout::allow(const Permit& permit) {
  const std::scoped_lock lock(stream_->mutex_);
  const bool was_running = passage_.is_running();
  passage_.allow(permit, steady_now());
  if (was_running && !passage_.is_running()) note_end_of_run();
}

void Playout::hear(const std::vector<SoundPiece>& pieces, Time sent, Time now) {
  if (sent < since_) return;
  if (black_from_ == kNever) black_from_ = now + kFirstPictureWait;
  sound_lateness_.note(now, now.time_since_epoch() - time_of(pieces[0].place));
  for (const SoundPiece& piece : pieces) tape_.write(piece);
  sound_sent_.erase(sound_sent_.upper_bound(pieces[0].place), sound_sent_.end());
  sound_sent_.emplace(pieces.back().place + std::ssize(pieces.back().samples), sent);
  if (sound_sent_.size() > kMostSoundPackets) sound_sent_.erase(sound_sent_.begin());
}

void Playout::expect_frame(const Arrivals::Arrival& arrival, const CodedFrames::Read& read, Time now) {
  if (arrival.sent < since_) return;
  picture_lateness_.note(now, arrival.late);
  if (stream_->options_.guarded) passage_.see(read);
}

void Playout::see(TimedFrame frame, Time oldest) {
  // A frame may have been waiting already when this playout began, and so cannot be timed.
  if (oldest < since_ || !picture_lateness_.known() || !needs_pictures()) return;
  add_frame(frames_, std::move(frame));
  const Duration outdated = steady_now().time_since_epoch() - picture_lateness_.worst() - kFramesKept;
  while (frames_.size() > 1 && frames_[1].place < outdated) frames_.pop_front();
}

Time Playout::wants_frame_by(Duration place) const {
  return picture_lateness_.known() ? Time(place + picture_lateness_.worst() - kInterleaving) : kLongAgo;
}

bool Playout::has_passed(Duration place) const {
  return !picture_lateness_.known() || Time(place + picture_lateness_.worst() + kLongestTurn) < steady_now();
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
  return shown_.decoded ? kLongAgo : black_from_;
}

std::optional<Time> Playout::await_beat(Lock& lock, const Order& order, const std::stop_token& stop) {
  Time beat = order.beat;
  lock.unlock();
  sleep_until(beat, stop);
  taker_ran_ = steady_now();
  lock.lock();
  if (has_run_dry(steady_now())) {
    playing_ = false;
    passage_.end_run();
    stream_->queued_.notify_one();
  }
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

void Playout::note_end_of_run() {
  if (shown_.decoded) return;
  playing_ = false;
  black_from_ = steady_now() + kLongestRest;
  stream_->queued_.notify_one();
}

std::optional<Passed> Playout::pass(const Order& order, Duration from) {
  // A run goes on while the decoder has yet to reach the take's end.
  const bool has_pictures =
      shown_.decoded && (!passage_.is_running() || !frames_.empty() || stream_->decoding_since_ == kNever);
  std::optional<Passed> passed = passage_.take(order, from, {has_pictures, stream_->frame_may_pass_});
  if (passed) shown_ = {};
  if (!needs_pictures()) frames_.clear();
  if (passed && !passage_.is_running()) note_end_of_run();
  if (needs_pictures() && stream_->has_rested_) stream_->queued_.notify_one();
  return passed;
}

std::optional<Take> Playout::take(const Order& order, const std::stop_token& stop) {
  Lock lock(stream_->mutex_);
  const std::optional<Time> beat = await_beat(lock, order, stop);
  if (!beat) return std::nullopt;
  const Duration period = order.media.segment();
  const int64_t length = samples_in(period);
  const int64_t last_head = head_;
  const int64_t used = steer(*beat, length);
  const Duration end = time_of(head_ + used - sound::kLeadOut) - timing().skew;
  stream_->changed_.wait_until(lock, stop, steady_now() + kGrace, [&] {
    const bool seen = passage_.is_running() || stream_->decoding_since_ == kNever ||
                      (!frames_.empty() && frames_.back().place >= end);
    return seen && (!flowing_ || tape_.reaches(head_ + used));
  });
  // Her permit has ended meanwhile.
  if (!playing_) {
    lock.unlock();
    return take(order, stop);
  }

  if (std::exchange(flowing_, tape_.covers(head_ + used)) && !flowing_)
    ++stream_->options_.troubles->sound_gaps;
  const sound::Samples heard = tape_.read(head_, used);
  head_ += used;
  // A span begins with the end of the last one, also after a skip.
  const int64_t span_begins = (span_.empty() ? head_ : std::min(head_, last_head + length)) -
                              static_cast<int64_t>(sound::span_size(order.media));
  sound_sent_.erase(sound_sent_.begin(), sound_sent_.upper_bound(span_begins));
  const Duration leeway = time_of(kLongestBacklog * 3 / 4 - backlog_at(*beat));
  std::vector<TimedFrame> frames = pick_frames(frames_, shown_, end - period, period, order.frames);
  if (shown_.decoded && !fitter_) fitter_.emplace(stream_->video_->posture);
  std::optional<Passed> passed = pass(order, end - period);
  if (passed) frames.resize(passed->lead);
  taken_ = {passed ? passed->oldest : since_, passed ? Hindrance::none : passage_.hindrance(),
            passage_.permit()};
  if (!frames.empty() && frames[0].decoded) taken_.oldest = oldest_in(*frames[0].decoded);
  const Time sound_sent = sound_sent_.empty() ? kNever : sound_sent_.begin()->second;
  taken_.oldest = std::min(taken_.oldest, sound_sent);
  // A still picture may be older, but by then no backlog is being played.
  const bool is_dated =
      std::max(taken_.oldest + stream_->demuxer_->delay(), *beat - kFramesKept) >= stream_->caught_up_;
  lock.unlock();

  span_.resize(sound::span_size(order.media));
  std::shift_left(span_.begin(), span_.end(), length);
  std::ranges::copy(stretched(heard, length), span_.end() - length);
  Take take{{}, span_, *beat, leeway, std::move(passed), sound_sent, is_dated};
  // The pictures that lead into her own frames have their size.
  const Bounds bounds = take.passed ? Bounds() : order.bounds;
  for (const TimedFrame& frame : frames)
    add_to_clip(take.pictures, frame.decoded ? fitter_->fit(frame.decoded, bounds) : black());
  return take;
}

}  // namespace duelcast::ingest
