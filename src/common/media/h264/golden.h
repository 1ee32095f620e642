#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/bytes.h"

namespace duelcast::h264 {

// What golden_hash gives with the reference libraries. It is of codec version 6, whose bytes never change,
// and later versions use the same libraries and fonts.
inline constexpr uint64_t kGoldenHash = 0x0c502958ba0903e7;

// The hash of a small segment and its init segment, which between them use the decoders, the scaler, the
// fonts, the encoders under their caps, and the muxer.
uint64_t golden_hash();

// A chunk that breaks the standard's limits on coefficients can still decode, and the pixels then depend on
// how the decoder's arithmetic overflows. All mixers must overflow alike: as FFmpeg's x86-64 SIMD code does.
inline constexpr uint64_t kOverflowHash = 0xfb3cd1496f4e2fd6;
uint64_t overflow_hash();

// A host's sound track that is the same on every machine. An Opus encoder's bytes differ between CPUs, but
// any bytes behind a valid first one decode.
Bytes opus_noise();

// How this machine departs from the reference, if it does.
std::optional<std::string> find_difference();

}  // namespace duelcast::h264
