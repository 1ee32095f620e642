#include "ingest/webrtc/downlink.h"

#include <algorithm>

#include "ingest/webrtc/octets.h"

namespace duelcast::webrtc {
namespace {

using call::kPicture;
using call::kSound;

// A moderator's bar ends new packets at once, and resends of earlier ones within this time.
constexpr Duration kKeptFor = 500ms;
constexpr size_t kMostKept = 256;
constexpr Duration kResendRest = 20ms;
constexpr Duration kWishEvery = 150ms;
constexpr size_t kOverheadBytes = 64;
// Longer steps would confuse the count of rollovers that SRTP keeps at either end, for all later speakers.
constexpr int kLongestStep = 500;

}  // namespace

Downlink::Downlink(const Agreement& agreement, Outlets outlets) : outlets_(std::move(outlets)) {
  for (const Kind kind : call::kKinds) {
    for (const TrackFormat& format : agreement.received[kind]) {
      const auto slot = static_cast<uint8_t>(tracks_[kind].size());
      tracks_[kind].push_back({slot, format, source_of(slot, kind)});
    }
  }
}

void Downlink::play(uint8_t slot, uint32_t run, const call::Packet& packet, Time now) {
  const Kind kind = kind_of(packet.codec);
  const auto codec = static_cast<size_t>(packet.codec);
  if (slot >= tracks_[kind].size() || codec >= call::kCodecs) return;
  Track& track = tracks_[kind][slot];
  track.bytes += packet.payload.size() + kOverheadBytes;
  if (track.format.types[codec] == 0 || !track.has_room) return;
  const auto step = static_cast<int16_t>(packet.sequence + track.sequence_shift - track.highest);
  if (std::abs(step) > kLongestStep) track.run.reset();
  if (track.run != run) {
    if (kind == kPicture && !starts_keyframe(packet.codec, packet.payload.view()))
      return wish_keyframe(track, now);
    begin_run(track, run, packet, now);
  }
  call::Packet own = packet;
  own.sequence += track.sequence_shift;
  own.timestamp += track.timestamp_shift;
  const int64_t sequence = unwrap(track.highest, own.sequence);
  // It has come late, and is from before the run: perhaps from a time when she was barred.
  if (sequence < track.first_of_run) return;
  if (sequence > track.highest) {
    track.highest = sequence;
    track.last_timestamp = own.timestamp;
    track.last_sent = now;
  }
  send(track,
       {track.format.types[codec],
        own.marker,
        own.sequence,
        own.timestamp,
        track.source,
        {},
        own.payload.view()},
       now);
  if (kind == kSound) return;
  track.kept.push_back({std::move(own), now});
  if (track.kept.size() > kMostKept) track.kept.pop_front();
}

// The track's clock goes on by the time that has passed.
void Downlink::begin_run(Track& track, uint32_t run, const call::Packet& packet, Time now) {
  track.run = run;
  track.first_of_run = track.highest + 1;
  track.sequence_shift = static_cast<uint16_t>(track.first_of_run - packet.sequence);
  track.timestamp_shift =
      track.last_timestamp + ticks_in(kind_of(packet.codec), now - track.last_sent) + 1 - packet.timestamp;
  track.kept.clear();
}

void Downlink::send(const Track& track, Rtp rtp, Time now) {
  constexpr size_t kRtpHeadBytes = 20;
  if (track.format.count_extension != 0)
    rtp.count = gauge_.note_sent(rtp.payload.size() + kRtpHeadBytes, now);
  outlets_.send_rtp(write_rtp(rtp, track.format.count_extension));
}

Downlink::Track* Downlink::picture_with(uint32_t source) {
  const auto found = std::ranges::find(tracks_[kPicture], source, &Track::source);
  return found == tracks_[kPicture].end() ? nullptr : &*found;
}

// A resend has a source and a number of its own (RFC 4588), as SRTP must never use one number for other
// bytes.
void Downlink::take(const rtcp::Lost& lost, Time now) {
  Track* track = picture_with(lost.source);
  if (track == nullptr) return;
  for (auto& [packet, sent, resent] : track->kept) {
    const uint8_t type = track->format.resend_types[static_cast<size_t>(packet.codec)];
    if (type == 0 || now > sent + kKeptFor || now < resent + kResendRest ||
        std::ranges::count(lost.sequences, packet.sequence) == 0)
      continue;
    resent = now;
    std::string payload;
    append(payload, packet.sequence, 2);
    payload += packet.payload.view();
    send(*track, {type, packet.marker, ++track->resends, packet.timestamp, track->source + 1, {}, payload},
         now);
  }
}

void Downlink::take(const rtcp::KeyframeWanted& wish, Time now) {
  if (Track* track = picture_with(wish.source); track != nullptr && track->has_room)
    wish_keyframe(*track, now);
}

void Downlink::take(const rtcp::Arrivals& arrivals, Time now) {
  gauge_.take(arrivals, now);
  if (gauge_.room(now) > 0) return;
  for (Track& track : tracks_[kPicture]) {
    track.has_room = false;
    track.run.reset();
    track.kept.clear();
  }
}

void Downlink::wish_keyframe(Track& track, Time now) {
  if (now < track.keyframe_wished + kWishEvery) return;
  track.keyframe_wished = now;
  outlets_.on_wish(track.slot, {.keyframe = true});
}

void Downlink::look_after(Time now) {
  if (now < measured_ + 1s) return;
  for (auto& tracks : tracks_) {
    for (Track& track : tracks)
      track.bytes_per_s = std::exchange(track.bytes, 0) / to_seconds(now - measured_);
  }
  measured_ = now;
  for (const Track& track : tracks_[kSound]) {
    if (track.bytes_per_s > 0 && gauge_.loss() > 0) outlets_.on_wish(track.slot, {.loss = gauge_.loss()});
  }
  share_room(now);
}

// One picture comes back at a time, since each begins with a keyframe.
void Downlink::share_room(Time now) {
  double room = gauge_.room(now);
  for (const auto& tracks : tracks_) {
    for (const Track& track : tracks) room -= track.has_room ? track.bytes_per_s : 0;
  }
  const auto fits = [room](const Track& track) {
    return !track.has_room && track.bytes_per_s > 0 && track.bytes_per_s < room;
  };
  if (const auto next = std::ranges::find_if(tracks_[kPicture], fits); next != tracks_[kPicture].end())
    next->has_room = true;
}

}  // namespace duelcast::webrtc
