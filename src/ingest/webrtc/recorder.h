#pragma once

#include <functional>
#include <map>

#include "common/media/h264/ffmpeg.h"
#include "ingest/call/packet.h"
#include "ingest/webrtc/rtcp.h"

namespace duelcast::webrtc {

// Turns a feed's packets into MPEG-TS, so that her transcoder takes them as it does SRT's. It puts them in
// order, joins those of each frame, and gives sound and picture one clock. A frame that may lack a part is
// left out, since a decoder would fill that from an older picture.
class Recorder {
 public:
  using Write = std::function<void(std::string_view bytes, bool follows_loss)>;

  Recorder(bool has_sound, Write write);
  Recorder(const Recorder&) = delete;
  Recorder& operator=(const Recorder&) = delete;

  // Each comes once, in any order, with the numbers of a Numbering.
  void take(const call::Packet& packet, Time now);
  void take(call::Kind kind, const rtcp::SenderReport& report);
  // Gives up on packets that are overdue. Call it about ten times a second.
  void look_after(Time now);
  // Whether it holds packets back for one that is missing.
  bool waits() const { return !tracks_[call::kPicture].waiting.empty(); }
  // A browser sends keyframes only when it is asked.
  bool take_wish_for_keyframe(Time now);

 private:
  struct Waiting {
    call::Packet packet;
    Time came;
  };
  struct Track {
    std::optional<int64_t> next_sequence;
    std::map<int64_t, Waiting> waiting;
    // Of the last packet that has left. `ticks` counts from the first, and does not wrap.
    uint32_t timestamp = 0;
    int64_t ticks = 0;
    // Where the first packet lies in the stream, and on her own clock once a report has told.
    Duration start{};
    std::optional<Duration> start_by_her_clock;
    int64_t last_written = -1;
  };

  void release(call::Kind kind, Time now);
  void note_loss(Time now);
  void take_picture(const call::Packet& packet, bool is_later, Time now);
  void add_to_frame(std::string_view payload);
  void finish_frame(Time now);
  void write(call::Kind kind, std::string_view bytes);

  Write write_;
  std::array<Track, 2> tracks_;
  std::optional<Time> began_;
  struct Frame {
    // In H.264's byte stream.
    std::string bytes;
    // The unit that is coming in pieces has lacked none.
    bool is_in_unit = false;
    bool has_slice = false;
    bool is_key = false;
    // It follows a hole, and is whole only if it begins with the picture's top.
    bool follows_hole = false;
    bool is_damaged = false;
  };
  Frame frame_;
  // A marker has ended the frame of the last packet.
  bool is_marked_ = false;
  // Some senders mark the end of each slice.
  bool trusts_markers_ = true;
  // These tell of the next packet that has a payload, and of the next frame that is written.
  bool follows_hole_ = false;
  bool follows_loss_ = false;
  // That frame is being written.
  bool tells_loss_ = false;
  Time keyframe_due_ = kLongAgo;
  Time keyframe_wished_ = kLongAgo;
  av::Ptr<AVIOContext> out_;
  std::unique_ptr<AVFormatContext, void (*)(AVFormatContext*)> muxer_;
};

}  // namespace duelcast::webrtc
