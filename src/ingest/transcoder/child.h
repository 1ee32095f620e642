#pragma once

namespace duelcast::ingest {

// Makes this process the transcoder of the node that started it. See transcoder.h.
[[noreturn]] void run_transcoder();

}  // namespace duelcast::ingest
