#pragma once

#include "ingest/media/frame_queue.h"
#include "ingest/media/lateness.h"
#include "ingest/media/live_stream.h"
#include "ingest/media/passage.h"
#include "ingest/media/tape.h"

namespace duelcast::ingest {

// A live stream on the air, from the moment at which this is made.
//
// One rule times picture and sound, at every segment duration: a take ends at the sender's time that lies a
// *delay* before its beat, and the delay is the worst lateness of the stream's recent packets. Sound leads.
// While it flows, the delay changes only by playing a little faster or slower, by shortening a pause or by
// skipping a long backlog, and a frame that has not come in time is simply not shown yet.
class Playout final : public Source {
 public:
  explicit Playout(std::shared_ptr<LiveStream> stream, Time since = steady_now());
  Playout(const Playout&) = delete;
  Playout& operator=(const Playout&) = delete;
  ~Playout() override;

  // Waits for the beat, and for a sender that has sent nothing for a while.
  std::optional<Take> take(const Order& order, const std::stop_token& stop) override;
  struct Taken {
    // Nothing of it was sent before this.
    Time oldest = kLongAgo;
    // `none` if it has her own frames, under that Permit::number.
    Hindrance hindrance = Hindrance::no_permit;
    uint32_t permit = 0;
  };
  // For the taker, of the last take.
  const Taken& taken() const { return taken_; }
  // From any thread. Until then, every take has only decoded pictures.
  void allow(const Permit& permit);
  // From any thread. It stays within about a segment or a second of now, unless the taker hangs.
  Time taker_ran() const { return taker_ran_; }

 private:
  friend class LiveStream;

  struct Timing {
    Duration delay;
    // How far the picture's clock is behind the sound's, if they have nothing to do with each other.
    Duration skew;
  };
  using Lock = std::unique_lock<std::mutex>;

  // The stream calls these with its lock held.
  Time since() const { return since_; }
  void hear(const std::vector<SoundPiece>& pieces, Time sent, Time now);
  void expect_frame(const Arrivals::Arrival& arrival, const CodedFrames::Read& read, Time now);
  void see(TimedFrame frame, Time oldest);
  Time wants_frame_by(Duration place) const;
  bool needs_pictures() const { return passage_.needs_pictures(); }
  // Whether it is too late to show a frame of that place.
  bool has_passed(Duration place) const;

  Timing timing() const;
  bool has_run_dry(Time now) const;
  Time starts_at() const;
  // Gives the beat, or nothing if there will be no take.
  std::optional<Time> await_beat(Lock& lock, const Order& order, const std::stop_token& stop);
  // The samples that are due by then, and have not been given.
  int64_t backlog_at(Time beat) const;
  // Gives the number of samples that the next take is to use up.
  int64_t steer(Time beat, int64_t length);
  // Without a decoded picture, the next take must wait for one.
  void note_end_of_run();
  std::optional<Passed> pass(const Order& order, Duration from);

  std::shared_ptr<LiveStream> stream_;
  const Time since_;
  std::atomic<Time> taker_ran_ = steady_now();

  // Under the stream's lock.
  Lateness sound_lateness_;
  Lateness picture_lateness_;
  Tape tape_;
  // When the tape's packets were sent, by the place at which each ends.
  std::map<int64_t, Time> sound_sent_;
  FrameQueue frames_;
  Passage passage_;
  // From then on, her sound goes on air even without a picture.
  Time black_from_ = kNever;

  Taken taken_;
  bool playing_ = false;
  // The place at which the last take's span ended.
  int64_t head_ = 0;
  // Whether there was sound up to there.
  bool flowing_ = false;
  sound::Samples span_;
  TimedFrame shown_{};
  std::optional<FrameFitter> fitter_;
};

}  // namespace duelcast::ingest
