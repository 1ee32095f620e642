#include "ingest/media/recovery.h"

#include <utility>

#include "common/media/h264/sei.h"
#include "ingest/media/nal_units.h"

namespace duelcast::ingest {
namespace {

using h264::kIdrUnit, h264::kSeiUnit, h264::kSliceUnit;

struct Headers {
  // FFmpeg calls a recovery point a keyframe, though its picture is whole only so many reference frames
  // later.
  size_t refresh_frames = 0;
  bool reference = true;
};

Headers headers_of(const AVPacket& packet, size_t prefix_bytes) {
  Headers headers;
  for (std::string_view rest = bytes_of(packet); !rest.empty();) {
    const std::string_view unit = take_unit(rest, prefix_bytes);
    const int type = h264::type_of(unit);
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
      has_header_(video.extradata_size > 0),
      prefix_bytes_(prefix_bytes_of(video)) {}

bool Recovery::can_start_at(const AVPacket& packet) const {
  constexpr int kHevcSpsUnit = 33;
  if ((packet.flags & AV_PKT_FLAG_KEY) == 0 ||
      (h264_ && headers_of(packet, prefix_bytes_).refresh_frames > 0))
    return false;
  for (std::string_view rest = bytes_of(packet); !has_header_ && !rest.empty();) {
    const std::string_view unit = take_unit(rest, 0);
    if (h264_ ? h264::type_of(unit) == h264::kSpsUnit : !unit.empty() && unit[0] >> 1 == kHevcSpsUnit)
      return true;
  }
  return has_header_;
}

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
