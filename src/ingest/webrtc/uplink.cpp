#include "ingest/webrtc/uplink.h"

#include <algorithm>

#include "ingest/webrtc/octets.h"
#include "ingest/webrtc/rtp.h"

namespace duelcast::webrtc {
namespace {

constexpr Duration kAskAgainAfter = 90ms;
constexpr Duration kReceptionsEvery = 500ms;
constexpr Duration kListenersLossHolds = 3s;
// 5% turns Opus's repair on. Much more would let one listener lower her bitrate for all.
constexpr uint8_t kMostListenersLoss = 13;
// These keep a packet of feedback within a link's size.
constexpr int64_t kMostHoles = 250;
constexpr int64_t kMostCounted = 400;

}  // namespace

Uplink::Uplink(const Agreement& agreement, Outlets outlets)
    : agreement_(agreement), outlets_(std::move(outlets)) {
  for (const auto& format : agreement.sent) {
    if (format) count_extension_ = std::max(count_extension_, format->count_extension);
  }
}

void Uplink::take(std::string_view packet, Time now) {
  const std::optional<Rtp> rtp = read_rtp(packet, count_extension_);
  if (!rtp || rtp->type == 0) return;
  if (rtp->count) note_arrival(*rtp->count, now);
  for (size_t number = 0; number < call::kCodecs; ++number) {
    const auto codec = static_cast<Codec>(number);
    const std::optional<TrackFormat>& format = agreement_.sent[kind_of(codec)];
    if (format && format->types[number] == rtp->type) {
      take({codec, rtp->marker, rtp->sequence, rtp->timestamp, Bytes::copy(rtp->payload)}, rtp->source, false,
           now);
    } else if (format && format->resend_types[number] == rtp->type && rtp->payload.size() > 2) {
      // RFC 4588 puts the first number before the payload. A shorter one only probes the path.
      const auto sequence = static_cast<uint16_t>(number_at(rtp->payload, 0, 2));
      take({codec, rtp->marker, sequence, rtp->timestamp, Bytes::copy(rtp->payload.substr(2))}, 0, true, now);
    }
  }
}

void Uplink::take(const call::Packet& packet, uint32_t source, bool is_resent, Time now) {
  Stream& stream = streams_[kind_of(packet.codec)];
  if (!stream.source && !is_resent) {
    stream.source = source;
    stream.highest = stream.reported_highest = packet.sequence - 1;
  }
  if (!stream.source || (!is_resent && stream.source != source)) return;
  const int64_t sequence = unwrap(stream.highest, packet.sequence);
  if (sequence <= stream.highest && stream.holes.erase(sequence) == 0) return;
  const bool leaves_holes = sequence > stream.highest + 1;
  for (int64_t hole = std::max(stream.highest + 1, sequence - kMostHoles); hole < sequence; ++hole)
    stream.holes[hole] = {now};
  while (std::ssize(stream.holes) > kMostHoles) stream.holes.erase(stream.holes.begin());
  stream.highest = std::max(stream.highest, sequence);
  if (!is_resent) ++stream.received;
  outlets_.on_packet(packet);
  if (leaves_holes) ask_again(now);
}

void Uplink::note_arrival(uint16_t count, Time now) {
  if (!next_count_) next_count_ = count;
  const int64_t number = unwrap(*next_count_, count);
  if (number < *next_count_) return;
  if (number >= *next_count_ + kMostCounted) {
    if (!arrivals_.empty()) send_feedback(take_arrivals());
    next_count_ = std::max(*next_count_, number - kMostCounted / 2);
  }
  arrivals_.try_emplace(number, now);
}

std::optional<Kind> Uplink::take(const rtcp::SenderReport& report, Time now) {
  for (const Kind kind : call::kKinds) {
    if (streams_[kind].source != report.source) continue;
    streams_[kind].last_ntp = report.ntp;
    streams_[kind].last_report = now;
    return kind;
  }
  return std::nullopt;
}

void Uplink::heed(const call::Wish& wish, Time now) {
  if (const auto source = streams_[call::kPicture].source; source && wish.keyframe)
    send_feedback(rtcp::write(rtcp::KeyframeWanted{*source}));
  const uint8_t loss = std::min(wish.loss, kMostListenersLoss);
  if (loss < listeners_loss_ && now < listeners_loss_told_ + kListenersLossHolds) return;
  listeners_loss_ = loss;
  listeners_loss_told_ = now;
}

// Sound that is sent again comes too late to be played.
void Uplink::ask_again(Time now) {
  for (Stream& stream : streams_)
    std::erase_if(stream.holes,
                  [now](const auto& each) { return each.second.noticed < now - kResendWithin; });
  Stream& picture = streams_[call::kPicture];
  rtcp::Lost lost{picture.source.value_or(0), {}};
  for (auto& [sequence, hole] : picture.holes) {
    if (now < hole.asked + kAskAgainAfter) continue;
    hole.asked = now;
    lost.sequences.push_back(sequence);
  }
  if (!lost.sequences.empty()) send_feedback(rtcp::write(lost));
}

// FFmpeg ignores feedback that follows a report.
void Uplink::send_feedback(const std::string& part) const {
  outlets_.send_rtcp(agreement_.takes_bare_feedback ? part
                                                    : rtcp::write(std::vector<rtcp::Reception>()) + part);
}

void Uplink::report(Time now) {
  ask_again(now);
  outlets_.send_rtcp(rtcp::write(take_receptions(now)) + (arrivals_.empty() ? "" : take_arrivals()));
}

std::vector<rtcp::Reception> Uplink::take_receptions(Time now) {
  std::vector<rtcp::Reception> receptions;
  if (now < receptions_sent_ + kReceptionsEvery) return receptions;
  receptions_sent_ = now;
  for (const Kind kind : call::kKinds) {
    Stream& stream = streams_[kind];
    const int64_t expected = stream.highest - std::exchange(stream.reported_highest, stream.highest);
    const int64_t lost = std::max<int64_t>(0, expected - std::exchange(stream.received, 0));
    if (expected == 0) continue;
    const bool tells_of_listeners = kind == call::kSound && now < listeners_loss_told_ + kListenersLossHolds;
    const int64_t loss = lost * 256 / expected + (tells_of_listeners ? listeners_loss_ : 0);
    stream.lost += lost;
    receptions.push_back({*stream.source, static_cast<uint8_t>(std::min<int64_t>(loss, 255)), stream.lost,
                          static_cast<uint32_t>(stream.highest), stream.last_ntp,
                          stream.last_ntp == 0 ? 0us : now - stream.last_report});
  }
  return receptions;
}

std::string Uplink::take_arrivals() {
  rtcp::Arrivals feedback{static_cast<uint16_t>(*next_count_), {}};
  feedback.times.resize(arrivals_.rbegin()->first + 1 - *next_count_);
  for (const auto& [number, time] : arrivals_)
    feedback.times[number - *next_count_] = time.time_since_epoch();
  *next_count_ += std::ssize(feedback.times);
  arrivals_.clear();
  const uint32_t source = streams_[call::kPicture].source.value_or(streams_[call::kSound].source.value_or(0));
  return rtcp::write(feedback, source, arrivals_sent_++);
}

}  // namespace duelcast::webrtc
