#pragma once

namespace duelcast::decoding {

// Makes this process a decoder of the node that started it. See decoding.h.
[[noreturn]] void run_decoder();

}  // namespace duelcast::decoding
