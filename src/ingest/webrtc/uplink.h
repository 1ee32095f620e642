#pragma once

#include <functional>
#include <map>

#include "ingest/webrtc/numbering.h"
#include "ingest/webrtc/rtp.h"
#include "ingest/webrtc/sdp.h"

namespace duelcast::webrtc {

// What a caller sends. Each packet goes on at once, in whatever order it comes, and those of her picture that
// are missing are asked for again. She is told how her packets arrive, and sets her bitrate by that.
class Uplink {
 public:
  // A picture's packet that is older is not asked for any more.
  static constexpr Duration kResendWithin = 600ms;

  // The first two are as Kind. The last is a feed's small picture for the call.
  enum Layer : uint8_t { kVoice, kCamera, kSmall, kLayers };

  struct Outlets {
    std::function<void(std::string)> send_rtcp;
    // Each comes once, with the numbers of its Numbering.
    std::function<void(Layer, const call::Packet&)> on_packet;
  };

  Uplink(const Agreement& agreement, Outlets outlets);

  void take(std::string_view packet, Time now);
  // Gives the layer of its source, if it is one of hers, and then rewrites it as Numbering does.
  std::optional<Layer> take(rtcp::SenderReport& report, Time now);
  void ask_for_keyframe(Layer layer) const;
  // See call::Wish.
  void note_listeners_loss(uint8_t loss, Time now);
  // Call it about ten times a second. It always sends, since her page takes silence for a dead node.
  void report(Time now);

 private:
  struct Hole {
    Time noticed;
    Time asked = kLongAgo;
  };
  struct Stream {
    Numbering numbering;
    std::optional<uint32_t> resend_source{};
    int64_t highest = 0;
    std::map<int64_t, Hole> holes{};
    // Since the last report. A resent packet counts as lost, as it tells of the path.
    int64_t reported_highest = 0;
    int64_t received = 0;
    uint32_t lost = 0;
    uint64_t last_ntp = 0;
    Time last_report{};
  };

  void note_arrival(uint16_t count, Time now);
  Layer layer_of(const Rtp& rtp, Kind kind, bool is_resent);
  void take(Layer layer, call::Packet packet, std::optional<uint32_t> source, Time now);
  void ask_again(Layer layer, Time now);
  void send_feedback(const std::string& part) const;
  std::vector<rtcp::Reception> take_receptions(Time now);
  std::string take_arrivals();

  const Agreement& agreement_;
  Outlets outlets_;
  uint8_t count_extension_ = 0;
  std::array<Stream, kLayers> streams_{
      {{Numbering(call::kSound)}, {Numbering(call::kPicture)}, {Numbering(call::kPicture)}}};
  // By Rtp::count, from `next_count_` on.
  std::map<int64_t, Time> arrivals_;
  std::optional<int64_t> next_count_;
  uint8_t arrivals_sent_ = 0;
  Time receptions_sent_ = kLongAgo;
  Time report_wished_ = kLongAgo;
  // The worst that a listener has lately told of.
  uint8_t listeners_loss_ = 0;
  Time listeners_loss_told_ = kLongAgo;
};

}  // namespace duelcast::webrtc
