#include "ingest/media/tape.h"

#include <algorithm>

namespace duelcast::ingest {
namespace {

constexpr int64_t kLongestTape = 20 * sound::kSampleRate;
// 40 dB below full scale.
constexpr int kQuiet = 328;

}  // namespace

void Tape::write(const SoundPiece& piece) {
  if (empty() || piece.place < front_ || piece.place > end() + kLongestTape) {
    samples_.clear();
    front_ = piece.place;
  }
  samples_.resize(piece.place - front_);
  samples_.insert(samples_.end(), piece.samples.begin(), piece.samples.end());
  forget_before(end() - kLongestTape);
}

sound::Samples Tape::read(int64_t place, int64_t count) {
  sound::Samples samples(count);
  forget_before(place);
  if (const int64_t there = std::min(end(), place + count) - front_; there > 0)
    std::copy_n(samples_.begin(), there, samples.begin() + (front_ - place));
  forget_before(place + count);
  return samples;
}

int64_t Tape::quiet(int64_t place, int64_t most) const {
  if (most <= 0 || !covers(place)) return 0;
  const auto first = samples_.begin() + (place - front_);
  const auto loud = [](int16_t sample) { return std::abs(sample) > kQuiet; };
  return std::find_if(first, first + std::min(most, end() - place), loud) - first;
}

void Tape::forget_before(int64_t place) {
  const int64_t count = std::clamp<int64_t>(place - front_, 0, std::ssize(samples_));
  samples_.erase(samples_.begin(), samples_.begin() + count);
  front_ += count;
}

}  // namespace duelcast::ingest
