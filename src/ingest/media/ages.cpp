#include "ingest/media/ages.h"

#include <algorithm>
#include <utility>

namespace duelcast::ingest {
namespace {

// Frames that FFmpeg has held for longer were the last before a pause, and are not worth waiting for.
constexpr Duration kLongestHold = 300ms;
// A busy camera or encoder leaves out frames for so long, which damages none.
constexpr Duration kLongestSkip = 400ms;
// MPEG-TS puts up to about so many frames of sound into one packet.
constexpr size_t kSoundFramesPerPacket = 20;

}  // namespace

void SenderClock::note(Duration place, Time now, size_t held) {
  const Duration late = now.time_since_epoch() - place;
  // A timestamp that is out of line with both its neighbours has strayed, and leaves no trace.
  if (before_ && before_->place <= place && (last_->place < before_->place || last_->place > place))
    last_ = before_;
  // Across a break in the clock, the lag stays as it was. No backlog makes timestamps fall. But the last
  // packets before an encoder's restart come out only after it, and their lag is not the stream's.
  Duration behind = std::ranges::min(lags_);
  if (last_ && place >= last_->place) {
    const Duration held_up = late - last_->late + last_->lag;
    behind = held_up >= 0us ? held_up : std::min(behind, -held_up);
  }
  before_ = std::exchange(last_, Packet{place, late, behind});
  lags_.push_back(behind);
  while (lags_.size() > held + 1) lags_.pop_front();
}

void Slip::note(Duration place, Duration length) {
  if (place_ && place >= *place_) balance_ += length_ - (place - *place_);
  // However often damaged timestamps leap, it does not overflow.
  balance_ = std::max(balance_, Duration::min() / 2);
  total_ = std::max(total_, balance_);
  place_ = place;
  length_ = length;
}

Arrivals::Arrival Arrivals::note_sound(const Demuxer& demuxer, Duration place, Duration length, Time now) {
  slip_.note(place, length);
  clock_.note(place + slip_.total(), now, demuxer.held_packets() * kSoundFramesPerPacket);
  note(demuxer, place, lag(), now);
  return last_;
}

Arrivals::Arrival Arrivals::note_frame(const Demuxer& demuxer, std::optional<Duration> place,
                                       const Arrivals& sound, Time now) {
  // A packet without a timestamp is as late as the last.
  const Duration known = place.value_or(now.time_since_epoch() - last_.late);
  clock_.note(known, now, demuxer.held_packets());
  // Its timestamps may have slipped with the sound's. If they have not, it is still as far behind as the
  // sound.
  note(demuxer, known, std::max(lag() - sound.slip_.total(), std::min(lag(), sound.lag())), now);
  return last_;
}

void Arrivals::note(const Demuxer& demuxer, Duration place, Duration lag, Time now) {
  pace_.note(now.time_since_epoch() - place, now);
  if (came_out_.empty()) came_out_.assign(demuxer.held_packets(), demuxer.began());
  came_out_.push_back(demuxer.earliest_arrival());
  const Time arrived = came_out_.front();
  came_out_.pop_front();
  last_.place = place;
  last_.late = std::min(now, arrived + kLongestHold).time_since_epoch() - last_.place;
  last_.sent = std::max(last_.sent, std::min(arrived, now - lag) - demuxer.delay());
}

Time FrameAges::oldest_in(AVPacket& packet, const Arrivals::Arrival& arrival, std::optional<bool> lost) {
  const Duration step = arrival.place - std::exchange(last_place_, arrival.place).value_or(arrival.place);
  // FFmpeg misses some losses, so without the transport's word a pause has to count as one.
  const bool paused = !lost && last_step_ > 0us && step > 2 * last_step_ + kLongestSkip;
  last_step_ = step;
  if (lost.value_or(false)) packet.flags |= AV_PKT_FLAG_CORRUPT;
  damaged_ = recovery_.damaged(packet, std::exchange(dropped_, false) || paused);
  const Time oldest = damaged_ ? last_whole_.value_or(arrival.sent) : arrival.sent;
  if (!recovery_.recovering() || !last_whole_) last_whole_ = oldest;
  return oldest;
}

void FrameAges::note_drop() {
  dropped_ = true;
  last_whole_ = kLongAgo;
}

}  // namespace duelcast::ingest
