#pragma once

#include <deque>

#include "ingest/media/sound_decoder.h"

namespace duelcast::ingest {

// Decoded sound that waits for its time, by its places.
class Tape {
 public:
  // It replaces what lies at its place and after.
  void write(const SoundPiece& piece);
  // With silence where there is nothing. All before their end is forgotten.
  sound::Samples read(int64_t place, int64_t count);
  // How many samples in a row are too quiet to be missed, from that place on and up to `most`.
  int64_t quiet(int64_t place, int64_t most) const;

  bool empty() const { return samples_.empty(); }
  bool reaches(int64_t place) const { return !empty() && end() >= place; }
  bool covers(int64_t place) const { return front_ <= place && reaches(place); }

 private:
  int64_t end() const { return front_ + std::ssize(samples_); }
  void forget_before(int64_t place);

  std::deque<int16_t> samples_;
  int64_t front_ = 0;
};

}  // namespace duelcast::ingest
