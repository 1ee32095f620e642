// The frames that checked hosts send, and whether a segment's tiles show them. A chunk's first frame is
// numbered with its capture time, and its payloads come from a seed that the system never learns. So a
// checker can make any chunk again, and needs no list of what was sent.
#pragma once

#include "common/media/synthetic/frames.h"

namespace duelcast::check {

synthetic::HostChunk capture_chunk(const Media& media, HostNumber host, uint32_t first_frame, uint64_t seed);

// What a segment's tiles show.
class Pictures {
 public:
  // Throws Refusal if the frames are damaged or disagree with the header.
  Pictures(const Media& media, Layout layout, const CutHeader& header, std::string_view tracks);

  // The same for all layouts of a cut.
  uint64_t digest() const { return digest_; }
  std::vector<uint32_t> first_live_frames() const;
  // Throws Refusal unless each tile shows the right frames of one chunk of its host.
  void verify(const Media& media, uint64_t seed) const;

 private:
  // By seat: its tile in each frame.
  std::array<std::vector<synthetic::MixedTile>, kSeats> seats_;
  uint64_t digest_ = 0;
};

}  // namespace duelcast::check
