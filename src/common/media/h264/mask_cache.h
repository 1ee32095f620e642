// Names, crowns and corners are the same from one cut to the next, so each is made once.
#pragma once

#include <functional>
#include <string>

#include "common/media/h264/paint.h"

namespace duelcast::h264 {

// The key must say all that the mask depends on. Thread-safe.
Mask cached_mask(const std::string& key, const std::function<Mask()>& make);

}  // namespace duelcast::h264
