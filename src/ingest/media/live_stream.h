#pragma once

#include <condition_variable>
#include <thread>

#include "ingest/media/ages.h"
#include "ingest/media/frame_fitter.h"
#include "ingest/media/sound_decoder.h"

namespace duelcast::ingest {

class Playout;

// When the oldest thing that a live stream's decoded frame may show was sent.
inline Time oldest_in(const AVFrame& frame) { return Time(Duration(frame.pkt_pos)); }

// One sender's stream, read and decoded on threads of its own, so that nothing that it does holds up another.
//
// While no playout needs pictures, the decoder *rests*, and the packets since her last keyframe wait for it.
// It does not rest if those would take too long to decode.
class LiveStream {
 public:
  struct Options {
    // Refuses unusual codecs, and a stream that costs more than 4K at 30 frames/s.
    bool guarded = false;
    // Each is called once at most, on one of the stream's threads.
    std::function<void()> on_first_picture = [] {};
    std::function<void(const Error& why)> on_end = [](const Error& /*why*/) {};
    std::shared_ptr<Troubles> troubles = std::make_shared<Troubles>();
  };

  LiveStream(std::unique_ptr<Demuxer> demuxer, Options options);
  LiveStream(const LiveStream&) = delete;
  LiveStream& operator=(const LiveStream&) = delete;
  ~LiveStream();

  void start();
  // From any thread. Only the first cause counts.
  void end(const Error& why);
  bool ended() const { return ended_; }
  bool has_picture() const { return has_picture_; }
  // It stays within about a second of now, unless the decoding thread hangs.
  Time decoder_ran() const { return decoder_ran_; }

 private:
  friend class Playout;

  struct Video {
    AVRational time_base;
    Posture posture;
  };
  struct Waiting {
    av::Ptr<AVPacket> packet;
    std::shared_ptr<AVCodecParameters> codec;
    Arrivals::Arrival arrival;
    Time oldest;
    // The packets before it were dropped, since nobody needed them.
    bool starts_afresh = false;
    // Nobody will show it, so it is decoded only if other frames need it.
    bool is_past = false;
  };
  class Reader;

  void run(void (LiveStream::*work)());
  void read();
  void decode();
  // With the lock held.
  bool may_rest() const;
  // Waits until a packet is due. Nothing at the end.
  std::optional<Waiting> next_due();
  bool starves_a_playout(const Waiting& next, Time decoder_began);
  void show(av::Ptr<AVFrame> frame, Duration place);

  std::unique_ptr<Demuxer> demuxer_;
  Options options_;

  // For all below, and for the playouts.
  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::condition_variable queued_;
  std::atomic<bool> ended_ = false;
  std::atomic<bool> has_picture_ = false;
  std::atomic<Time> decoder_ran_ = kLongAgo;
  // The stream is refused unless a frame has been decoded by then, not counting a pipe's pauses. kNever once
  // one has.
  Time frame_due_;
  // As of the last packet. See Pace.
  Time caught_up_ = kNever;
  std::vector<Playout*> playouts_;
  std::optional<Video> video_;
  // A backlog waits here, since seconds of decoded frames would take gigabytes.
  std::deque<Waiting> waiting_;
  size_t waiting_bytes_ = 0;
  // kNever while the decoder has nothing to do.
  Time decoding_since_ = kNever;
  // From the start of a rest until the decoder has caught up.
  bool has_rested_ = false;
  // Of the last decoded frame. See Posture::may_pass.
  int64_t frame_pixels_ = 0;
  bool frame_may_pass_ = false;
  // Since her last keyframe, and from the one before up to that.
  int64_t group_frames_ = 0;
  int64_t last_group_frames_ = 0;

  std::jthread reader_;
  std::jthread decoder_;
};

}  // namespace duelcast::ingest
