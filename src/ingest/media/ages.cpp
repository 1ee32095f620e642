#include "ingest/media/ages.h"

#include <algorithm>
#include <utility>

namespace duelcast::ingest {
namespace {

// Frames that FFmpeg has held for longer were the last before a pause, and are not worth waiting for.
constexpr Duration kLongestHold = 300ms;
// A busy camera or encoder leaves out frames for so long, which damages none.
constexpr Duration kLongestSkip = 400ms;
// A stream keeps pace if the promptest packets of so many spells in a row are about equally late.
constexpr Duration kSpell = 1s;
constexpr size_t kSpells = 3;
constexpr Duration kJitter = 50ms;

}  // namespace

Time SenderClock::due(Duration place, Time now) {
  // No backlog makes timestamps fall, so the clock has been set back.
  if (const Duration fall = std::exchange(last_place_, place).value_or(place) - place; fall > 0us) {
    least_ += fall;
    for (Duration& spell : spells_) spell += fall;
  }
  const Duration late = now.time_since_epoch() - place;
  if (now >= spell_ends_) {
    if (spells_.size() == kSpells) {
      const auto [low, high] = std::ranges::minmax(spells_);
      if (high - low <= kJitter) least_ = low;
      spells_.pop_front();
    }
    spells_.push_back(late);
    spell_ends_ = now + kSpell;
  }
  spells_.back() = std::min(spells_.back(), late);
  least_ = std::min(least_, late);
  return Time(place + least_);
}

Arrivals::Arrival Arrivals::note(const Demuxer& demuxer, std::optional<Duration> place, Time now) {
  if (came_out_.empty()) came_out_.assign(demuxer.held_packets(), demuxer.began());
  came_out_.push_back(demuxer.earliest_arrival());
  const Time arrived = came_out_.front();
  came_out_.pop_front();
  // A packet without a timestamp is as late as the last.
  last_.place = place.value_or(now.time_since_epoch() - last_.late);
  last_.late = std::min(now, arrived + kLongestHold).time_since_epoch() - last_.place;
  last_.sent = std::max(last_.sent, std::min(arrived, clock_.due(last_.place, now)));
  return last_;
}

Time FrameAges::oldest_in(AVPacket& packet, const Arrivals::Arrival& arrival, std::optional<bool> lost) {
  const Duration step = arrival.place - std::exchange(last_place_, arrival.place).value_or(arrival.place);
  // FFmpeg misses some losses, so without the transport's word a pause has to count as one.
  const bool paused = !lost && last_step_ > 0us && step > 2 * last_step_ + kLongestSkip;
  last_step_ = step;
  if (lost.value_or(false)) packet.flags |= AV_PKT_FLAG_CORRUPT;
  const bool damaged = recovery_.damaged(packet, std::exchange(dropped_, false) || paused);
  const Time oldest = damaged ? last_whole_.value_or(arrival.sent) : arrival.sent;
  if (!recovery_.recovering() || !last_whole_) last_whole_ = oldest;
  return oldest;
}

void FrameAges::note_drop() {
  dropped_ = true;
  last_whole_ = kLongAgo;
}

}  // namespace duelcast::ingest
