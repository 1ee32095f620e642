#pragma once

#include "ingest/media/coded_frames.h"
#include "ingest/media/source.h"

namespace duelcast::ingest {

// Cuts one playout's takes out of her own frames, for as long as they can be passed on.
//
// A *run* of such takes begins at an IDR frame that she has sent under the present permit, so nothing older
// leaves with it. Transcoding is the way in and the way back: the take in which a run begins has decoded
// pictures up to that frame, and a run that is hindered goes on until there are decoded pictures again.
class Passage {
 public:
  // What the decoder knows at a take.
  struct Pictures {
    // It has the take's.
    bool ready = false;
    // A mixer would show its latest as it is meant.
    bool plain = false;
  };

  void allow(const Permit& permit, Time now);
  void see(const CodedFrames::Read& read);
  // The next take follows none.
  void end_run();

  bool is_running() const { return running_; }
  bool needs_pictures() const { return !running_ || hindrance_ != Hindrance::none; }
  // Why the last take had none of her frames, or the next should have none.
  Hindrance hindrance() const { return hindrance_; }
  uint32_t permit() const { return permit_.number; }

  // The frames of that stretch of her time. A run goes on at least until the pictures are ready.
  std::optional<Passed> take(const Order& order, Duration from, Pictures pictures);

 private:
  using Picks = std::vector<TimedFrame>;

  // A rate that the stream may pass only for a moment.
  struct Debt {
    void add(double amount, double per_s, Duration step);
    // In seconds of that rate.
    double seconds = 0;
  };

  void charge(const Media& media);
  Hindrance judge(const Group& group) const;
  std::optional<Passed> go_on(const Media& media, const Picks& picks, Pictures pictures);
  std::optional<Passed> begin_run(const Media& media, Picks picks, Pictures pictures);
  // Takes the frames that the picks from `first` on need, or else says why no chunk can have them.
  std::optional<Passed> cut(const Media& media, const Picks& picks, size_t first);

  Permit permit_;
  Time permitted_ = kNever;
  // In the order of decoding.
  std::deque<std::shared_ptr<const CodedFrame>> unsent_;
  uint64_t last_charged_ = 0;
  Debt frames_;
  Debt bytes_;
  FrameQueue queue_;
  TimedFrame shown_{};
  Hindrance hindrance_ = Hindrance::no_permit;

  bool running_ = false;
  // Of the run: the frame that it sends next, the last that it has shown, and its takes since the last with a
  // keyframe and the last with any frame.
  uint64_t next_ = 0;
  std::shared_ptr<const CodedFrame> last_shown_;
  size_t since_key_ = 0;
  size_t since_frame_ = 0;
};

}  // namespace duelcast::ingest
