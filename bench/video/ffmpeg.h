// The benchmark's uses of the ffmpeg program. Files are in the current folder.
#pragma once

#include "contracts/model/cut.h"

namespace duelcast::bench {

// Writes a handheld camera's stand-in: a textured scene that pans, a moving figure and sensor noise.
void film(const std::string& file, int seconds, uint32_t seed);

// Makes a layout from host0.h264, host1.h264 and so on, and returns the CPU seconds that it took.
double run_pipeline(const Cut& cut, Layout layout, size_t frames, const std::string& output);

// The lowest luma PSNR of any frame of the layout's first tile, between two videos of `frames` frames each.
double worst_psnr(const Cut& cut, Layout layout, size_t frames, const std::string& one,
                  const std::string& other);

}  // namespace duelcast::bench
