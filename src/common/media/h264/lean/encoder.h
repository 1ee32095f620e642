// The lean H.264 encoder, for renditions with few viewers. It takes about a quarter of x264's CPU for the
// same bits and quality, because it knows what a mixer's pictures hold: each host's motion is searched once
// for all layouts, what is drawn changes only between segments, and layouts of one size have the same panel.
//
// It writes High profile with the commonest tools alone: CABAC, one reference frame, one vector for a
// macroblock, and intra blocks of 4x4 or 8x8. It computes only with integers. See journal/lean-encoder.md.
#pragma once

#include <map>
#include <mutex>

#include "common/media/h264/encoder.h"
#include "common/media/h264/lean/budget.h"
#include "common/media/h264/lean/motion.h"
#include "common/media/h264/lean/owned_frame.h"

namespace duelcast::h264::lean {

// A keyframe's rows of text are a slice of their own. This keeps it for all encoders whose pictures begin
// with the same rows. Any thread may use it.
class SharedPanel {
 public:
  struct Slice {
    std::string unit;
    OwnedFrame decoded;
  };

  const Slice& at(int qp, const std::function<Slice()>& make);

 private:
  std::mutex mutex_;
  std::map<int, Slice> slices_;
};

struct Segment {
  size_t frames = 0;
  // The bytes that they should take, and those that they may.
  size_t aim = 0;
  size_t most = 0;
  // Outside the windows, all its frames are the same. They may be asked for again from the first.
  FrameSource source;
  std::vector<Window> windows;
  SharedPanel* panel = nullptr;
  // It tries fewer vectors, and every other frame is disposable. That saves a sixth of the CPU, and loses
  // 0.3 to 0.4 dB at equal bits. See journal/mixing-floor.md.
  bool brisk = false;
};

class Encoder {
 public:
  explicit Encoder(const Encoding& encoding);

  // One string for each frame. The first segment begins with a keyframe. The frames fit unless the bytes are
  // too few even at the coarsest QP, so the caller must check.
  std::vector<std::string> encode(const Segment& segment);
  // Undoes the last segment, so that a plainer one can follow the same frame without a new keyframe.
  void take_back();

  // What a decoder makes of the latest frame that is not disposable.
  const OwnedFrame& latest() const { return latest_; }

 private:
  struct Before {
    Budget budget;
    size_t since_keyframe = 0;
    bool disposed = false;
    std::vector<uint64_t> fingerprints;
    OwnedFrame latest{};
  };

  std::vector<std::string> encode_once(const Segment& segment);
  std::string encode_keyframe(Job job, SharedPanel& shared);
  SharedPanel::Slice encode_panel(Job job) const;
  // From the job's first row on. `above` is the frame's slice before that.
  std::string encode_slice(Job job, const std::string& above);

  int columns_;
  int rows_;
  int text_rows_;
  // What all its jobs have in common.
  Job usual_;
  Budget budget_;

  OwnedFrame latest_;
  // Without the disposable frames.
  size_t since_keyframe_ = 0;
  // Whether the last frame was such a one.
  bool disposed_ = false;
  // Of each macroblock that did not move in the last segment, if the segments are chained.
  std::vector<uint64_t> fingerprints_;
  std::optional<Before> before_;
};

// A drawn picture as a keyframe at that QP, and a frame that repeats it.
std::vector<std::string> encode_still(const Encoding& encoding, const Picture& picture, int qp);

}  // namespace duelcast::h264::lean
