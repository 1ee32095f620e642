#pragma once

#include "base/error.h"

namespace duelcast::h264 {

// For what a picture needs. Names, styles and hosts' video all go into one, so it throws where `invariant`
// would end each mixer in turn.
inline void ensure(bool holds, const char* failure) {
  if (!holds) [[unlikely]] {
    throw Refusal(Code::malformed, failure);
  }
}

}  // namespace duelcast::h264
