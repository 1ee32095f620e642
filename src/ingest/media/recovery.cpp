#include "ingest/media/recovery.h"

#include <utility>

#include "common/media/h264/sei.h"

namespace duelcast::ingest {
namespace {

constexpr std::string_view kStartCode("\0\0\1", 3);
constexpr int kSliceUnit = 1;
constexpr int kIdrUnit = 5;
constexpr int kSeiUnit = 6;

struct Headers {
  // FFmpeg calls a recovery point a keyframe, though its picture is whole only so many reference frames
  // later.
  size_t refresh_frames = 0;
  bool reference = true;
};

std::string_view take_unit(std::string_view& rest, size_t prefix_bytes) {
  size_t size = 0;
  if (prefix_bytes == 0) size = rest.find(kStartCode);
  for (const char byte : rest.substr(0, prefix_bytes)) size = size << 8 | static_cast<uint8_t>(byte);
  rest.remove_prefix(std::min(prefix_bytes, rest.size()));
  const std::string_view unit = rest.substr(0, size);
  rest.remove_prefix(std::min(unit.size() + (prefix_bytes == 0 ? kStartCode.size() : 0), rest.size()));
  return unit;
}

Headers headers_of(const AVPacket& packet, size_t prefix_bytes) {
  Headers headers;
  for (std::string_view rest(reinterpret_cast<const char*>(packet.data), packet.size); !rest.empty();) {
    const std::string_view unit = take_unit(rest, prefix_bytes);
    const int type = unit.empty() ? 0 : unit[0] & 0x1f;
    if (type == kIdrUnit) return {};
    if (type == kSliceUnit) return {headers.refresh_frames, (unit[0] & 0x60) != 0};
    if (type == kSeiUnit)
      headers.refresh_frames = h264::recovery_count(unit).value_or(headers.refresh_frames);
  }
  return headers;
}

}  // namespace

Recovery::Recovery(const AVCodecParameters& video)
    : h264_(video.codec_id == AV_CODEC_ID_H264),
      prefix_bytes_(video.extradata_size > 4 && video.extradata[0] == 1 ? (video.extradata[4] & 3) + 1 : 0) {}

bool Recovery::damaged(const AVPacket& packet, bool follows_loss) {
  using enum State;
  if (follows_loss) state_ = broken;
  // FFmpeg's parser holds a frame back, so the flag may be meant for the next one.
  const bool corrupt = (packet.flags & AV_PKT_FLAG_CORRUPT) != 0;
  if (std::exchange(last_corrupt_, corrupt) || corrupt) {
    state_ = broken;
    return true;
  }
  if (state_ == just_whole) {
    // An open group's first frames come after its keyframe, and are drawn from the group before.
    if (packet.pts != AV_NOPTS_VALUE && packet.pts < whole_from_) return true;
    state_ = whole;
  }
  if (state_ == whole) return false;

  const Headers headers = h264_ ? headers_of(packet, prefix_bytes_) : Headers();
  if (state_ == refreshing && headers.reference) --frames_left_;
  if ((packet.flags & AV_PKT_FLAG_KEY) != 0 && (state_ == broken || headers.refresh_frames < frames_left_)) {
    state_ = refreshing;
    frames_left_ = headers.refresh_frames;
  }
  if (state_ == broken || frames_left_ > 0) return true;
  state_ = just_whole;
  whole_from_ = packet.pts;
  return false;
}

}  // namespace duelcast::ingest
