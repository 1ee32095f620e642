#pragma once

#include <functional>
#include <map>

#include "ingest/webrtc/rtcp.h"
#include "ingest/webrtc/sdp.h"

namespace duelcast::webrtc {

// What a caller sends. Each packet goes on at once, in whatever order it comes, and those of her picture that
// are missing are asked for again. She is told how her packets arrive, and sets her bitrate by that.
class Uplink {
 public:
  // A picture's packet that is older is not asked for any more.
  static constexpr Duration kResendWithin = 600ms;

  struct Outlets {
    std::function<void(std::string)> send_rtcp;
    // Each comes once.
    std::function<void(const call::Packet&)> on_packet;
  };

  Uplink(const Agreement& agreement, Outlets outlets);

  void take(std::string_view packet, Time now);
  // Gives the kind of its source, if it is one of hers.
  std::optional<Kind> take(const rtcp::SenderReport& report, Time now);
  void heed(const call::Wish& wish, Time now);
  // Call it about ten times a second. It always sends, since her page takes silence for a dead node.
  void report(Time now);

 private:
  struct Hole {
    Time noticed;
    Time asked = kLongAgo;
  };
  struct Stream {
    std::optional<uint32_t> source;
    int64_t highest = 0;
    std::map<int64_t, Hole> holes;
    // Since the last report. A resent packet counts as lost, as it tells of the path.
    int64_t reported_highest = 0;
    int64_t received = 0;
    uint32_t lost = 0;
    uint64_t last_ntp = 0;
    Time last_report;
  };

  void note_arrival(uint16_t count, Time now);
  void take(const call::Packet& packet, uint32_t source, bool is_resent, Time now);
  void ask_again(Time now);
  void send_feedback(const std::string& part) const;
  std::vector<rtcp::Reception> take_receptions(Time now);
  std::string take_arrivals();

  const Agreement& agreement_;
  Outlets outlets_;
  uint8_t count_extension_ = 0;
  std::array<Stream, 2> streams_;
  // By Rtp::count, from `next_count_` on.
  std::map<int64_t, Time> arrivals_;
  std::optional<int64_t> next_count_;
  uint8_t arrivals_sent_ = 0;
  Time receptions_sent_ = kLongAgo;
  // The worst that a listener has lately told of.
  uint8_t listeners_loss_ = 0;
  Time listeners_loss_told_ = kLongAgo;
};

}  // namespace duelcast::webrtc
