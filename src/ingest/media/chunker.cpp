#include "ingest/media/chunker.h"

#include <cmath>

#include "contracts/model/deadlines.h"

namespace duelcast::ingest {

std::optional<Bytes> Chunker::next(protocol::FeedSize size, const std::stop_token& stop) {
  const size_t all = media_.frames_in(offset_ + made_++);
  const auto frames = static_cast<size_t>(std::ceil(share_ * static_cast<double>(all)));
  troubles_->frames_left_out += all - frames;
  std::optional<Take> take = source_.take({media_, frames, {size.short_side, size.long_side}, beat_}, stop);
  if (!take) return std::nullopt;
  sound_sent_ = std::min(take->sound_sent, steady_now());
  is_dated_ = take->is_dated;
  Bytes chunk = encoder_.encode(*take, size);
  if (!source_.live()) return chunk;

  const Duration period = media_.segment();
  const Duration took = steady_now() - take->beat;
  share_ = took > period * 0.85 ? std::max(share_ * 0.7, 0.05) : std::min(share_ * 1.02, 1.0);
  // A chunk that leaves sooner than those before would have the stage drop its slack, and then miss a cut.
  making_ = std::min<Duration>(std::max(took, making_ - period / 200), period * 9 / 10);
  // The first chunk goes into the next cut, however near that is. It is held back, so that the others have
  // room.
  const Duration margin = made_ == 1 ? deadline::kJitter / 2 : 0us;
  sleep_until(take->beat + std::min(making_ + margin, period), stop);
  stepping_.advise(take->beat, spare_.exchange(0us));
  beat_ = take->beat + period + stepping_.take(take->beat, take->leeway);
  return chunk;
}

}  // namespace duelcast::ingest
