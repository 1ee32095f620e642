#pragma once

#include <algorithm>
#include <atomic>
#include <optional>
#include <stop_token>

#include "base/time.h"
#include "common/media/h264/ffmpeg.h"
#include "ingest/media/pipe.h"
#include "ingest/media/track_types.h"

namespace duelcast::ingest {

// The packets of a file, an address or a pipe.
class Demuxer {
 public:
  // Opens and probes it. Throws Refusal. `stop` ends every wait for good.
  explicit Demuxer(const std::string& path, std::stop_token stop = {});
  // Reads nothing yet, and never probes the tracks, which would delay the picture by seconds. `format` is
  // FFmpeg's name for the container, or null for any.
  Demuxer(std::shared_ptr<Pipe> pipe, const char* format);
  Demuxer(const Demuxer&) = delete;
  Demuxer& operator=(const Demuxer&) = delete;

  // Whether a sender sets the pace.
  bool live() const { return live_; }
  // Null at the end. Throws Refusal if a pipe has a fault, or does not begin as its format does.
  av::Ptr<AVPacket> next();
  // From any thread.
  void close(const Error& why);
  // As Pipe's.
  Duration delay() const { return pipe_ ? pipe_->delay() : 0us; }
  Time answered() const { return pipe_ ? pipe_->answered() : kLongAgo; }
  Duration paused() const { return pipe_ ? pipe_->paused() : 0us; }

  // The rest is for the reading thread, and with a pipe only after the first packet.

  AVFormatContext& format() { return *format_; }
  // Null if there is none. A further track may be private, such as the hosts' own call, so none is ever used.
  // A track of unknown content that comes before the first sound may be sound too, and is given in its place.
  AVStream* first_track(AVMediaType type) const;
  size_t count_tracks(AVMediaType type) const;
  bool lists(const AVStream& track) const { return std::ranges::count(tracks(), &track) > 0; }
  // It rises when a pipe's tracks have changed their codecs. All earlier tracks are gone then.
  size_t openings() const { return openings_; }
  Time began() const { return began_; }
  // The earliest time at which the last packet can have come out of the transport.
  Time earliest_arrival() const { return past_probe_ ? read_at_ : began_; }
  // How many packets of a track FFmpeg may hold back until later ones come.
  size_t held_packets() const;
  // As Pipe::take_loss, or nothing if the transport does not tell.
  std::optional<bool> take_loss() { return pipe_ ? std::optional(pipe_->take_loss()) : std::nullopt; }

 private:
  void open(const std::string& url, const AVInputFormat* container, const std::string& name);
  void check_pipe() const;
  bool is_mpegts() const { return std::string_view(format_->iformat->name) == "mpegts"; }
  // Those that the stream has now, in its own order.
  std::vector<AVStream*> tracks() const;
  // Of frames whose end FFmpeg has yet to find.
  int64_t unfinished_bytes() const;

  std::shared_ptr<Pipe> pipe_;
  const char* container_ = nullptr;
  std::stop_token stop_;
  std::atomic<bool> closed_ = false;
  bool live_ = true;
  bool overgrown_ = false;
  TrackTypes types_;
  size_t openings_ = 0;
  Time began_;
  Time read_at_;
  // FFmpeg gives out what it has read while opening before it reads on.
  std::atomic<bool> past_probe_ = false;
  av::Ptr<AVIOContext> pipe_reader_;
  av::Ptr<AVFormatContext> format_;
};

inline bool is_cover(const AVStream& track) { return (track.disposition & AV_DISPOSITION_ATTACHED_PIC) != 0; }

// Nothing for AV_NOPTS_VALUE, and for a time that only damage can give.
std::optional<Duration> time_of(int64_t ticks, AVRational time_base);

// Throws Refusal. Each thread beyond the first holds a frame back.
av::Ptr<AVCodecContext> open_decoder(const AVCodecParameters& codec, AVRational time_base, int threads = 1,
                                     int64_t most_pixels = INT_MAX);

}  // namespace duelcast::ingest
