// A host's sound and picture, as the nodes pass them on. No node looks into a payload.
#pragma once

#include <array>

#include "base/bytes.h"
#include "base/time.h"

namespace duelcast::call {

enum class Codec : uint8_t { opus = 0, vp8 = 1, h264 = 2 };
inline constexpr size_t kCodecs = 3;

enum Kind : uint8_t { kSound, kPicture };
inline constexpr std::array kKinds = {kSound, kPicture};

// Of the timestamps, by kind.
inline constexpr std::array<int, 2> kTicksPerS = {48'000, 90'000};

// It is negative if `to` is the earlier.
inline Duration span_between(Kind kind, uint32_t from, uint32_t to) {
  return Duration(1s) * static_cast<int32_t>(to - from) / kTicksPerS[kind];
}
inline uint32_t ticks_in(Kind kind, Duration span) {
  return static_cast<uint32_t>(span / 1ms * kTicksPerS[kind] / 1000);
}

inline Kind kind_of(Codec codec) { return codec == Codec::opus ? kSound : kPicture; }

// The fields are RTP's, as its speaker numbered them.
struct Packet {
  // With its headers, it then fits a link's usual 1500 bytes.
  static constexpr size_t kMostBytes = 1400;

  Codec codec = Codec::opus;
  bool marker = false;
  uint16_t sequence = 0;
  uint32_t timestamp = 0;
  // Empty for a picture's padding, whose number must not look lost.
  Bytes payload{};
};

// What a listener asks of a speaker.
struct Wish {
  bool keyframe = false;
  // The share of packets that the listener's path loses, in 256ths. The speaker's Opus then repeats itself.
  uint8_t loss = 0;
};

// The most that a speaker is asked to send. A node drops what is well beyond it.
inline constexpr uint32_t kPictureBitsPerS = 400'000;

}  // namespace duelcast::call
