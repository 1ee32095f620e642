#include "common/media/h264/stream_decoder.h"

#include "common/media/h264/stream_chunk.h"

namespace duelcast::h264 {

std::vector<Decoded> StreamDecoder::decode(const Media& media, std::string_view chunk) {
  while (frames_.size() > std::min(since_key_, Showing::kReach)) frames_.pop_front();
  StreamChunk read;
  try {
    read = read_stream_chunk(media, chunk);
  } catch (const Refusal& refusal) {
    decoder_.reset();
    frames_.clear();
    damage_ = refusal.what();
    throw;
  }
  for (const std::string_view frame : read.frames) decode_frame(frame);
  std::vector<Decoded> shown;
  for (const uint64_t back : read.showing.shown) {
    require(back < frames_.size(), "the chunk shows a frame from before its keyframe");
    const std::optional<Decoded>& frame = frames_[frames_.size() - 1 - back];
    if (!frame) throw Refusal(Code::malformed, damage_);
    shown.push_back(*frame);
  }
  return shown;
}

void StreamDecoder::decode_frame(std::string_view frame) {
  std::optional<Decoded>& kept = frames_.emplace_back();
  const bool key = is_key(frame);
  since_key_ = key ? 1 : since_key_ + 1;
  try {
    if (key) decoder_.emplace(frame, FrameDecoder::Order::decoding, room_);
    if (decoder_) decoder_->decode(frame, [&](const Decoded& decoded) { kept = decoded; });
  } catch (const Refusal& refusal) {
    decoder_.reset();
    damage_ = refusal.what();
  }
}

}  // namespace duelcast::h264
