#include "common/media/h264/lean/core/entries.h"

namespace duelcast::h264::lean {

constinit const Core kPortableCore = LEAN_CORE::kEntries;

}  // namespace duelcast::h264::lean
