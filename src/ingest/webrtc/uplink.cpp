#include "ingest/webrtc/uplink.h"

#include <algorithm>

#include "ingest/webrtc/octets.h"

namespace duelcast::webrtc {
namespace {

constexpr Duration kAskAgainAfter = 90ms;
constexpr Duration kReceptionsEvery = 500ms;
constexpr Duration kListenersLossHolds = 3s;
// 5% turns Opus's repair on. Much more would let one listener lower her bitrate for all.
constexpr uint8_t kMostListenersLoss = 13;
// These keep a packet of feedback within a link's size.
constexpr int64_t kMostHoles = Numbering::kLongestStep;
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
    const bool is_resent = format && format->resend_types[number] == rtp->type;
    if (!format || (!is_resent && format->types[number] != rtp->type)) continue;
    const Layer layer = layer_of(*rtp, kind_of(codec), is_resent);
    // RFC 4588 puts a resend's first number before its payload. One without a payload only probes the path.
    const auto sequence = static_cast<uint16_t>(is_resent ? number_at(rtp->payload, 0, 2) : rtp->sequence);
    const std::string_view payload = part_of(rtp->payload, is_resent ? 2 : 0);
    if (is_resent && payload.empty()) return;
    return take(layer, {codec, rtp->marker, sequence, rtp->timestamp, Bytes::copy(payload)},
                is_resent ? std::nullopt : std::optional(rtp->source), now);
  }
}

// A sender names a source's layer only until it has had a report on that source.
Uplink::Layer Uplink::layer_of(const Rtp& rtp, Kind kind, bool is_resent) {
  if (kind == call::kSound) return kVoice;
  Stream& small = streams_[kSmall];
  const uint8_t extension = is_resent ? agreement_.resent_layer_extension : agreement_.layer_extension;
  const bool is_named = rtp.extension(extension) == kCallLayer;
  if (is_named && is_resent) small.resend_source = rtp.source;
  return is_named || rtp.source == (is_resent ? small.resend_source : small.numbering.source()) ? kSmall
                                                                                                : kCamera;
}

void Uplink::take(Layer layer, call::Packet packet, std::optional<uint32_t> source, Time now) {
  Stream& stream = streams_[layer];
  if (!stream.numbering.source()) stream.highest = stream.reported_highest = packet.sequence - 1;
  Time sent_after = kLongAgo;
  for (const Stream& each : streams_) sent_after = std::max(sent_after, each.numbering.lag().due());
  const Numbering::Fate fate = stream.numbering.take(packet, source, sent_after, now);
  if (fate == Numbering::Fate::dropped) return;
  const int64_t sequence = unwrap(stream.highest, packet.sequence);
  if (fate == Numbering::Fate::after_break) {
    stream.holes.clear();
    stream.highest = sequence - 1;
    if (layer != kVoice) ask_for_keyframe(layer);
  }
  if (sequence <= stream.highest && stream.holes.erase(sequence) == 0) return;
  const bool leaves_holes = sequence > stream.highest + 1;
  for (int64_t hole = stream.highest + 1; hole < sequence; ++hole) stream.holes[hole] = {now};
  while (std::ssize(stream.holes) > kMostHoles) stream.holes.erase(stream.holes.begin());
  stream.highest = std::max(stream.highest, sequence);
  if (source) ++stream.received;
  outlets_.on_packet(layer, packet);
  if (leaves_holes) ask_again(layer, now);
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

std::optional<Uplink::Layer> Uplink::take(rtcp::SenderReport& report, Time now) {
  const auto stream = std::ranges::find_if(
      streams_, [&](const Stream& each) { return each.numbering.source() == report.source; });
  if (stream == streams_.end()) return std::nullopt;
  stream->last_ntp = report.ntp;
  stream->last_report = now;
  const auto layer = static_cast<Layer>(stream - streams_.begin());
  // Only sound has timestamps that count samples. An encoder's reports may also pass a queue of its own for a
  // rest, but its picture then lags as much.
  const Duration least_lag = layer != kVoice ? Duration::max()
                             : agreement_.purpose == Purpose::feed
                                 ? now - streams_[kCamera].numbering.lag().due()
                                 : 0us;
  stream->numbering.take(report, least_lag, now);
  return layer;
}

void Uplink::ask_for_keyframe(Layer layer) const {
  if (const auto source = streams_[layer].numbering.source())
    send_feedback(rtcp::write(rtcp::KeyframeWanted{*source}));
}

void Uplink::note_listeners_loss(uint8_t loss, Time now) {
  loss = std::min(loss, kMostListenersLoss);
  if (loss < listeners_loss_ && now < listeners_loss_told_ + kListenersLossHolds) return;
  listeners_loss_ = loss;
  listeners_loss_told_ = now;
}

void Uplink::ask_again(Layer layer, Time now) {
  Stream& stream = streams_[layer];
  std::erase_if(stream.holes, [now](const auto& each) { return each.second.noticed < now - kResendWithin; });
  // Sound that is sent again comes too late to be played.
  if (layer == kVoice) return;
  rtcp::Lost lost{stream.numbering.source().value_or(0), {}};
  for (auto& [sequence, hole] : stream.holes) {
    if (now < hole.asked + kAskAgainAfter) continue;
    hole.asked = now;
    lost.sequences.push_back(stream.numbering.her_sequence(sequence));
  }
  if (!lost.sequences.empty()) send_feedback(rtcp::write(lost));
}

// FFmpeg ignores feedback that follows a report.
void Uplink::send_feedback(const std::string& part) const {
  outlets_.send_rtcp(agreement_.takes_bare_feedback ? part
                                                    : rtcp::write(std::vector<rtcp::Reception>()) + part);
}

void Uplink::report(Time now) {
  for (const Layer layer : {kVoice, kCamera, kSmall}) ask_again(layer, now);
  if (const Numbering& voice = streams_[kVoice].numbering;
      voice.wants_report(now) && now >= report_wished_ + kReceptionsEvery) {
    report_wished_ = now;
    send_feedback(rtcp::write(rtcp::ReportWanted{*voice.source()}));
  }
  outlets_.send_rtcp(rtcp::write(take_receptions(now)) + (arrivals_.empty() ? "" : take_arrivals()));
}

std::vector<rtcp::Reception> Uplink::take_receptions(Time now) {
  std::vector<rtcp::Reception> receptions;
  if (now < receptions_sent_ + kReceptionsEvery) return receptions;
  receptions_sent_ = now;
  for (Stream& stream : streams_) {
    const int64_t expected = stream.highest - std::exchange(stream.reported_highest, stream.highest);
    const int64_t lost = std::max<int64_t>(0, expected - std::exchange(stream.received, 0));
    if (expected == 0) continue;
    const bool tells_of_listeners =
        &stream == &streams_[kVoice] && now < listeners_loss_told_ + kListenersLossHolds;
    const int64_t loss = lost * 256 / expected + (tells_of_listeners ? listeners_loss_ : 0);
    stream.lost += lost;
    receptions.push_back(
        {*stream.numbering.source(), static_cast<uint8_t>(std::min<int64_t>(loss, 255)), stream.lost,
         static_cast<uint32_t>(unwrap(stream.highest, stream.numbering.her_sequence(stream.highest))),
         stream.last_ntp, stream.last_ntp == 0 ? 0us : now - stream.last_report});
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
  const uint32_t source =
      streams_[kCamera].numbering.source().value_or(streams_[kVoice].numbering.source().value_or(0));
  return rtcp::write(feedback, source, arrivals_sent_++);
}

}  // namespace duelcast::webrtc
