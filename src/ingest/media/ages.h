// How old the things are that a live stream shows, so that nothing from before a battle gets on its air.
#pragma once

#include <deque>

#include "ingest/media/demuxer.h"
#include "ingest/media/pace.h"
#include "ingest/media/recovery.h"

namespace duelcast::ingest {

// How a track's timestamps map to the times at which packets arrive when nothing holds them up.
//
// It goes by the connection's promptest packet, however long ago that came. A steady lag looks just like a
// sender that has paused with its clock, and only taking both for a lag is safe.
class SenderClock {
 public:
  explicit SenderClock(Duration first_lag) : first_lag_(first_lag) {}

  // Takes each packet in order. FFmpeg may hold back as many as `held` until later ones come.
  void note(Duration place, Time now, size_t held);
  // Of the last packet.
  Duration lag() const { return last_ ? last_->lag : first_lag_; }

 private:
  struct Packet {
    Duration place;
    // Its arrival less its timestamp.
    Duration late;
    Duration lag;
  };

  Duration first_lag_;
  std::optional<Packet> before_;
  std::optional<Packet> last_;
  // Of the last packets, back to one that cannot have been held.
  std::deque<Duration> lags_{first_lag_};
};

// The time that a sound track's timestamps have left out, by resting or running slow. Its samples prove it,
// since they took that long to record.
class Slip {
 public:
  // Takes each packet in order, with the length of its sound.
  void note(Duration place, Duration length);
  Duration total() const { return total_; }

 private:
  std::optional<Duration> place_;
  Duration length_{};
  // The sound less the timestamps' steps. Jitter cancels out in it.
  Duration balance_{};
  Duration total_{};
};

// Of one track's packets.
class Arrivals {
 public:
  struct Arrival {
    // The packet's time on the sender's clock.
    Duration place;
    // As Lateness takes it.
    Duration late;
    // When it would have arrived if nothing had held it up. It never falls.
    Time sent;
  };

  // A track that begins late is as far behind as the rest of its stream.
  explicit Arrivals(Duration first_lag = 0us) : clock_(first_lag) {}

  // One of these takes each packet in order, straight from the demuxer.
  Arrival note_sound(const Demuxer& demuxer, Duration place, Duration length, Time now);
  Arrival note_frame(const Demuxer& demuxer, std::optional<Duration> place, const Arrivals& sound, Time now);
  Duration lag() const { return clock_.lag(); }
  const Pace& pace() const { return pace_; }

 private:
  void note(const Demuxer& demuxer, Duration place, Duration lag, Time now);

  // Of the packets that FFmpeg can have held this one behind.
  std::deque<Time> came_out_;
  SenderClock clock_;
  Slip slip_;
  Pace pace_;
  Arrival last_{0us, 0us, kLongAgo};
};

// What follows a loss is drawn over the last whole picture, until all of that is replaced.
class FrameAges {
 public:
  explicit FrameAges(const AVCodecParameters& video) : recovery_(video) {}

  // When the oldest thing that the frame may show was sent. `lost` is as Demuxer::take_loss gives it.
  Time oldest_in(AVPacket& packet, const Arrivals::Arrival& arrival, std::optional<bool> lost);
  // The decoder never gets the last packets, so its picture may be of any age.
  void note_drop();
  // Of the last packet.
  bool damaged() const { return damaged_; }
  bool can_start_at(const AVPacket& last) const { return !damaged_ && recovery_.can_start_at(last); }

 private:
  Recovery recovery_;
  std::optional<Time> last_whole_;
  std::optional<Duration> last_place_;
  Duration last_step_{};
  bool dropped_ = false;
  bool damaged_ = false;
};

}  // namespace duelcast::ingest
