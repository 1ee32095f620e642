#pragma once

#include "base/wire.h"
#include "contracts/model/segment.h"

namespace duelcast {

// The version that its battle had when the segment was cut. `payload` is the message that a viewer gets.
inline uint64_t version_of(const Bytes& payload) {
  return std::get<CutHeader>(wire::Reader(payload).get<std::tuple<uint8_t, Layout, CutHeader>>()).version;
}

}  // namespace duelcast
