#pragma once

namespace duelcast {

// What a sender of 720p at 30 frames/s is charged at an ingest node, by the share of her chunks that are
// transcoded. It is about twice what `bench/run ingest` and `bench/run feeds` measure, and a passed stream
// pays for its ways in and back too.
constexpr double sender_cores(double transcoded_share) { return 0.1 + 0.4 * transcoded_share; }

}  // namespace duelcast
