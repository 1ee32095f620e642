#pragma once

namespace duelcast::ingest::srt {

// Makes this process the SRT child of the node that started it. See sandboxed_port.h.
[[noreturn]] void run_child();

}  // namespace duelcast::ingest::srt
