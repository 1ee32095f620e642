#include "common/media/sound/test_sound.h"

namespace duelcast::sound {

Samples test_sound(const Media& media, HostNumber host, Index index) {
  constexpr std::array<int64_t, kSeats> kPentatonicHz = {262, 330, 392, 523, 440, 294};
  constexpr int64_t kBar = 2 * kSampleRate;
  constexpr int64_t kAttack = 10 * kSamplesPerMs;
  constexpr int64_t kHalf = kSampleRate / 2;
  Samples span(span_size(media));
  int64_t time = first_sample(media, index) + kBar - kLeadIn + host * kBar * 3 / 4;
  for (int16_t& sample : span) {
    const int64_t age = time++ % kBar;
    const int64_t phase = age * kPentatonicHz[host % kSeats] % kSampleRate;
    // Two parabolas make a wave that is close to a sine.
    const int64_t wave = (phase % kHalf) * (kHalf - phase % kHalf) * 16'000 / (kHalf * kHalf);
    const int64_t level = wave * std::min(age, kAttack) / kAttack * (kBar - age) / kBar * (kBar - age) / kBar;
    sample = static_cast<int16_t>(phase < kHalf ? level : -level);
  }
  return span;
}

}  // namespace duelcast::sound
