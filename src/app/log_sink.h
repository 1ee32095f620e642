#pragma once

namespace duelcast {

// From now on, a line for which standard error has no room is dropped, so that a stalled reader stops no
// node. The next line that fits says how many were.
void log_without_waiting();

}  // namespace duelcast
