// The memory that hosts' frames are decoded into.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>

namespace duelcast::h264 {

inline constexpr size_t kPictureAlignment = 64;
// For any size that a host may send.
inline constexpr size_t kPictureBytes = 1700 << 10;

// Gives that many bytes, so aligned, or throws std::bad_alloc.
using PictureRoom = std::function<std::shared_ptr<uint8_t[]>()>;

inline std::shared_ptr<uint8_t[]> room_on_the_heap() {
  auto bytes = std::make_shared_for_overwrite<uint8_t[]>(kPictureBytes + kPictureAlignment);
  return {bytes, bytes.get() + -reinterpret_cast<uintptr_t>(bytes.get()) % kPictureAlignment};
}

}  // namespace duelcast::h264
