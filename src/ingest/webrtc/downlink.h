#pragma once

#include <deque>
#include <functional>

#include "ingest/webrtc/path_gauge.h"
#include "ingest/webrtc/rtp.h"
#include "ingest/webrtc/sdp.h"

namespace duelcast::webrtc {

// What a caller receives. Each of her tracks keeps one source and one numbering, whoever speaks on it, so her
// player sees no change of guest. Sound always goes, and pictures as far as her path has room.
class Downlink {
 public:
  struct Outlets {
    std::function<void(std::string)> send_rtp;
    std::function<void(uint8_t slot, const call::Wish&)> on_wish;
  };

  Downlink(const Agreement& agreement, Outlets outlets);

  // See call::Line.
  void play(uint8_t slot, uint32_t run, const call::Packet& packet, Time now);
  void take(const rtcp::Lost& lost, Time now);
  void take(const rtcp::KeyframeWanted& wish, Time now);
  void take(const rtcp::Arrivals& arrivals, Time now);
  // Call it about ten times a second.
  void look_after(Time now);

 private:
  struct Kept {
    // With the track's own numbers.
    call::Packet packet;
    Time sent;
    Time resent = kLongAgo;
  };
  struct Track {
    uint8_t slot = 0;
    TrackFormat format;
    uint32_t source = 0;
    // Empty until a packet has begun one.
    std::optional<uint32_t> run{};
    // From the speaker's numbers to the track's.
    uint16_t sequence_shift = 0;
    uint32_t timestamp_shift = 0;
    int64_t first_of_run = 0;
    int64_t highest = 0;
    uint32_t last_timestamp = 0;
    Time last_sent = kLongAgo;
    uint16_t resends = 0;
    std::deque<Kept> kept{};
    Time keyframe_wished = kLongAgo;
    bool has_room = true;
    // What its speaker sends, whether it goes out or not.
    size_t bytes = 0;
    double bytes_per_s = 0;
  };

  Track* picture_with(uint32_t source);
  static void begin_run(Track& track, uint32_t run, const call::Packet& packet, Time now);
  void send(const Track& track, Rtp rtp, Time now);
  void wish_keyframe(Track& track, Time now);
  void share_room(Time now);

  Outlets outlets_;
  // By kind and then by slot.
  std::array<std::vector<Track>, 2> tracks_;
  PathGauge gauge_;
  Time measured_ = kLongAgo;
};

}  // namespace duelcast::webrtc
