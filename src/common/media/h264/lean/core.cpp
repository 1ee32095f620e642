#include "common/media/h264/lean/core.h"

extern "C" {
#include <libavutil/cpu.h>
}

namespace duelcast::h264::lean {

// By FFmpeg's flags, so that av_force_cpu_flags(0) acts here too.
const Core& core() {
  constexpr int kNeeded = AV_CPU_FLAG_AVX2 | AV_CPU_FLAG_BMI2;
  return (av_get_cpu_flags() & kNeeded) == kNeeded ? kAvx2Core : kPortableCore;
}

}  // namespace duelcast::h264::lean
