// A sender's frames as she has encoded them, in the form that a stream's chunks take.
#pragma once

#include <memory>
#include <optional>

#include "ingest/media/frame_queue.h"
#include "ingest/media/nal_units.h"
#include "ingest/passing.h"

namespace duelcast::ingest {

// The frames from one IDR frame up to the next.
struct Group {
  // The number of that frame.
  uint64_t key = 0;
  size_t frames = 0;
  Duration span{};
  // From the frame that has it on, none of the group can be passed.
  Hindrance flaw = Hindrance::keyframe;
};

struct CodedFrame {
  // In the order of decoding.
  uint64_t number = 0;
  // Annex B with only slices and parameter sets, of which an IDR frame has all that it needs. Empty with a
  // flaw.
  std::string bytes{};
  Time sent;
  // Since the frame before it.
  Duration step{};
  // Up to and with this frame.
  Group group{};
  // Only for an IDR frame: the whole group before it, and whether that had the same SPS.
  Group before{};
  bool has_same_format = false;

  bool is_key() const { return number == group.key; }
};

// Takes a stream's video packets in order, and decodes nothing.
class CodedFrames {
 public:
  struct Read {
    std::shared_ptr<const CodedFrame> frame;
    // Those whose turn is now known, in the order of showing.
    std::vector<TimedFrame> in_order;
  };
  struct Timing {
    // On the sender's clock.
    Duration decoded_at;
    std::optional<Duration> shown_at;
    Time sent;
  };

  // Before the first packet, and whenever the settings change.
  void set_codec(const AVCodecParameters& video);
  Read take(const AVPacket& packet, const Timing& timing, bool damaged);

 private:
  void note_sets(const h264::Units& units);
  // Gives its flaw.
  Hindrance fill(CodedFrame& frame, const h264::Units& units, const Timing& timing);

  bool is_h264_ = false;
  size_t prefix_bytes_ = 0;
  // The newest SPS and PPS units, and the SPSs that the last IDR frame had.
  std::vector<std::string> sets_;
  std::string format_;
  // Some have come outside a frame, so the chunks lack them until the next IDR frame.
  bool has_loose_sets_ = false;
  uint64_t last_number_ = 0;
  std::optional<Duration> last_decoded_at_;
  // Of the group's frames.
  Duration latest_shown_at_{};
  Group group_;
  // Sorted. A later frame may be shown before these.
  std::vector<TimedFrame> unordered_;
};

}  // namespace duelcast::ingest
