// The H.264 that checked hosts send, and whether a segment shows it. Each host loops a textured figure that
// moves over a panning, grainy scene, all in the host's own hue.
#pragma once

#include "contracts/model/cut.h"
#include "contracts/protocol/messages.h"

namespace duelcast::check {

class Footage {
 public:
  // The first call for a media encodes every chunk, which takes a few seconds of CPU.
  static const Footage& of(const Media& media);

  Bytes chunk(HostNumber host, uint64_t number, std::optional<protocol::FeedSize> size) const;

  explicit Footage(const Media& media);

 private:
  // No chunk or segment refers to an earlier one, so a short loop costs what a long one would.
  static constexpr size_t kLoop = 2;
  using Reel = std::array<std::array<Bytes, kRungs>, kLoop>;

  Media media_;
  std::array<Reel, kSeats> reels_;
};

// Throws Refusal unless the tracks hold a fragment that starts at its index with a keyframe, and has all its
// frames. Of one picture in 16, the keyframe is decoded too, and each tile must have its own host's hue.
void verify_footage(const Media& media, Layout layout, const CutHeader& header, std::string_view tracks);

}  // namespace duelcast::check
