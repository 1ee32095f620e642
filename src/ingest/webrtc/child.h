#pragma once

namespace duelcast::webrtc {

// Makes this process the child that holds one caller's connection. See port.h.
[[noreturn]] void run_child();

}  // namespace duelcast::webrtc
