#pragma once

#include <memory>

#include "ingest/media/pipe.h"

namespace duelcast::ingest {

// Whether it is `pipe:N` or a FIFO's path.
bool is_local_pipe(const std::string& path);
// Whether another writer can follow that pipe's last.
bool is_named_pipe(const std::string& path);
// FFmpeg's own reading of a pipe cannot be interrupted. It waits for no writer. Throws Refusal.
std::shared_ptr<Pipe> open_local_pipe(const std::string& path);

}  // namespace duelcast::ingest
