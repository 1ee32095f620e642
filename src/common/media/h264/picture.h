// Pictures in 8-bit YUV 4:2:0, with the limited range and the colours of BT.709.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <vector>

namespace duelcast::h264 {

// All four numbers are even, so that the chroma planes have the same edges.
struct Rect {
  int x = 0;
  int y = 0;
  int width = 0;
  int height = 0;

  bool operator==(const Rect&) const = default;
};

constexpr int even(int number) { return number / 2 * 2; }

// Y, U and V.
using Colour = std::array<uint8_t, 3>;

constexpr Colour rgb(int red, int green, int blue) {
  return {static_cast<uint8_t>((47 * red + 157 * green + 16 * blue + 0x1080) / 256),
          static_cast<uint8_t>((-26 * red - 86 * green + 112 * blue + 0x8080) / 256),
          static_cast<uint8_t>((112 * red - 102 * green - 10 * blue + 0x8080) / 256)};
}

inline constexpr Colour kBlack = rgb(0, 0, 0);
inline constexpr Colour kWhite = rgb(255, 255, 255);

// `quarters` of the way from one colour to the other.
constexpr uint8_t blend(int from, int to, int quarters) {
  return (from * (4 - quarters) + to * quarters + 2) / 4;
}
constexpr Colour dimmed(Colour colour) {
  return {blend(kBlack[0], colour[0], 1), blend(kBlack[1], colour[1], 1), blend(kBlack[2], colour[2], 1)};
}

struct Plane {
  uint8_t* data = nullptr;
  int stride = 0;
  int width = 0;
  int height = 0;

  uint8_t* row(int y) const { return data + y * stride; }
};

// Copies and parts share the pixels.
struct Picture {
  std::array<Plane, 3> planes;
  std::shared_ptr<void> owner;

  // The pixels are not set.
  static Picture allocate(int width, int height);
  // Its planes follow each other in those pixels.
  static Picture over(const std::shared_ptr<uint8_t[]>& pixels, int width, int height);

  int width() const { return planes[0].width; }
  int height() const { return planes[0].height; }
  Rect bounds() const { return {0, 0, width(), height()}; }
  Picture part(Rect rect) const;
  void fill(Colour colour) const;
  // With pixels of its own.
  Picture copy() const;
  // The source has the same size.
  void copy_from(const Picture& source) const;
};

// The pictures of one tile for one segment, spread evenly over its frames.
using Clip = std::vector<Picture>;

}  // namespace duelcast::h264
