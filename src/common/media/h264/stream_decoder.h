// Decodes a host's stream, chunk by chunk. Only a sandbox may run it: see sandbox/decoding.h.
//
// Each IDR frame gets a fresh decoder and no frame is skipped, so nothing before an IDR frame bears on the
// chunks after the one that has it. That holds for damaged streams too, and lets any mixer start at an
// anchor.
#pragma once

#include <deque>
#include <optional>

#include "common/media/h264/frame_decoder.h"
#include "contracts/model/media.h"

namespace duelcast::h264 {

class StreamDecoder {
 public:
  explicit StreamDecoder(PictureRoom room = room_on_the_heap) : room_(std::move(room)) {}

  // Takes the next chunk, and gives all the pictures that it shows. Throws Refusal if it lacks one: every
  // frame is lacking from a damaged one up to the next IDR frame. It can go on after that.
  std::vector<Decoded> decode(const Media& media, std::string_view chunk);

 private:
  void decode_frame(std::string_view frame);

  PictureRoom room_;
  // Empty until an IDR frame, and after damage.
  std::optional<FrameDecoder> decoder_;
  std::string damage_ = "the stream has had no keyframe";
  // The latest frames in the order of decoding, and how many of them are from the latest IDR frame on.
  std::deque<std::optional<Decoded>> frames_;
  size_t since_key_ = 0;
};

}  // namespace duelcast::h264
