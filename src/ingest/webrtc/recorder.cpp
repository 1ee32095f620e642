#include "ingest/webrtc/recorder.h"

#include <utility>

#include "ingest/webrtc/octets.h"
#include "ingest/webrtc/rtp.h"

namespace duelcast::webrtc {
namespace {

// By kind. A picture's packet is asked for again, and a sound's can only be late.
constexpr std::array<Duration, 2> kLongestHole = {40ms, 400ms};
constexpr size_t kMostWaiting = 4096;
constexpr size_t kMostFrameBytes = 8 << 20;
// A battle gets her picture from a keyframe on, and a loss heals at one.
constexpr Duration kKeyframeEvery = 2s;
constexpr Duration kKeyframeRest = 500ms;
// Her reports move the picture against the sound if it is off by more than the first. Beyond the second, they
// are taken to be wrong.
constexpr Duration kLeastSkew = 30ms;
constexpr Duration kMostSkew = 1s;
constexpr int kBufferBytes = 40 * 188;
constexpr int kStreamTicksPerS = 90'000;
constexpr std::string_view kStartCode{"\0\0\0\1", 4};

// RFC 6184's types of packet, beyond those of one whole unit.
constexpr uint32_t kSeveralUnits = 24;
constexpr uint32_t kPieceOfUnit = 28;
constexpr uint32_t kSlice = 1;
constexpr uint32_t kKeyframeSlice = 5;
constexpr uint32_t kSequenceSet = 7;
constexpr uint32_t kPictureSet = 8;

Duration span_of(int64_t ticks, call::Kind kind) {
  return Duration(av_rescale(ticks, 1'000'000, kTicksPerS[kind]));
}

}  // namespace

Recorder::Recorder(bool has_sound, Write write)
    : write_(std::move(write)), muxer_(avformat_alloc_context(), avformat_free_context) {
  av::silence_log();
  const auto pass_on = [](void* opaque, uint8_t* bytes, int size) {
    auto& self = *static_cast<Recorder*>(opaque);
    self.write_({reinterpret_cast<char*>(bytes), static_cast<size_t>(size)},
                std::exchange(self.tells_loss_, false));
    return size;
  };
  out_ = av::own(avio_alloc_context(static_cast<uint8_t*>(av_malloc(kBufferBytes)), kBufferBytes, 1, this,
                                    nullptr, pass_on, nullptr));
  muxer_->oformat = av_guess_format("mpegts", nullptr, nullptr);
  muxer_->pb = out_.get();
  muxer_->max_delay = 0;
  AVCodecParameters& picture = *avformat_new_stream(muxer_.get(), nullptr)->codecpar;
  picture.codec_type = AVMEDIA_TYPE_VIDEO;
  picture.codec_id = AV_CODEC_ID_H264;
  if (has_sound) {
    AVCodecParameters& sound = *avformat_new_stream(muxer_.get(), nullptr)->codecpar;
    sound.codec_type = AVMEDIA_TYPE_AUDIO;
    sound.codec_id = AV_CODEC_ID_OPUS;
    sound.sample_rate = kTicksPerS[call::kSound];
    av_channel_layout_default(&sound.ch_layout, 2);
  }
  // Each packet leaves at once, and states its length so that the demuxer need not wait for the next.
  AVDictionary* options = nullptr;
  av_dict_parse_string(&options, "pes_payload_size=0:omit_video_pes_length=0", "=", ":", 0);
  const int result = avformat_write_header(muxer_.get(), &options);
  av_dict_free(&options);
  av::check(result, "begin the stream");
}

void Recorder::take(const call::Packet& packet, Time now) {
  const call::Kind kind = kind_of(packet.codec);
  Track& track = tracks_[kind];
  if (!began_) began_ = now;
  if (!track.next_sequence) {
    track.next_sequence = packet.sequence;
    track.timestamp = packet.timestamp;
    // The picture may have to move back.
    track.start = now - *began_ + kMostSkew;
  }
  const int64_t sequence = unwrap(*track.next_sequence, packet.sequence);
  if (sequence >= *track.next_sequence) track.waiting.try_emplace(sequence, Waiting{packet, now});
  release(kind, now);
}

void Recorder::take(call::Kind kind, const rtcp::SenderReport& report) {
  Track& track = tracks_[kind];
  // GStreamer's can be wrong by all the time that it has run, and then tell nothing.
  if (!track.next_sequence ||
      std::chrono::abs(span_between(kind, track.timestamp, report.timestamp)) > kMostSkew)
    return;
  const Duration her_time(av_rescale(static_cast<int64_t>(report.ntp >> 1U), 1'000'000, 1LL << 31U));
  track.start_by_her_clock =
      her_time - span_of(track.ticks + static_cast<int32_t>(report.timestamp - track.timestamp), kind);
  auto& [sound, picture] = tracks_;
  if (!sound.start_by_her_clock || !picture.start_by_her_clock) return;
  const Duration start = sound.start + *picture.start_by_her_clock - *sound.start_by_her_clock;
  const Duration skew = std::chrono::abs(start - picture.start);
  if (skew > kLeastSkew && skew < kMostSkew) picture.start = start;
}

void Recorder::look_after(Time now) {
  for (const call::Kind kind : call::kKinds) release(kind, now);
}

void Recorder::release(call::Kind kind, Time now) {
  Track& track = tracks_[kind];
  while (!track.waiting.empty()) {
    const auto& [sequence, first] = *track.waiting.begin();
    const bool follows_hole = sequence != track.next_sequence;
    if (follows_hole && now < first.came + kLongestHole[kind] && track.waiting.size() < kMostWaiting) return;
    track.next_sequence = sequence + 1;
    const call::Packet packet = std::move(track.waiting.extract(track.waiting.begin()).mapped().packet);
    if (kind == call::kPicture && follows_hole) {
      note_loss(now);
      follows_hole_ = true;
    }
    if (packet.payload.empty()) continue;
    const bool is_later = packet.timestamp != track.timestamp;
    if (kind == call::kPicture && is_later) finish_frame(now);
    track.ticks += static_cast<int32_t>(packet.timestamp - track.timestamp);
    track.timestamp = packet.timestamp;
    kind == call::kSound ? write(kind, packet.payload.view()) : take_picture(packet, is_later, now);
  }
}

void Recorder::note_loss(Time now) {
  follows_loss_ = frame_.is_damaged = true;
  keyframe_due_ = now;
}

void Recorder::take_picture(const call::Packet& packet, bool is_later, Time now) {
  const bool follows_hole = std::exchange(follows_hole_, false);
  if (is_later) frame_.follows_hole = follows_hole;
  const bool follows_marker = std::exchange(is_marked_, false) && !is_later;
  add_to_frame(packet.payload.view());
  if (follows_marker) {
    trusts_markers_ = false;
    // The frame has been written without this slice.
    if (frame_.has_slice) note_loss(now);
  }
  is_marked_ = packet.marker && trusts_markers_ && frame_.has_slice;
  if (is_marked_) finish_frame(now);
}

void Recorder::add_to_frame(std::string_view payload) {
  if (frame_.bytes.size() > kMostFrameBytes)
    throw Refusal(Code::too_large, "a frame of the stream is too large");
  const auto begin_unit = [this](uint32_t head, std::string_view rest) {
    const uint32_t type = head & 31U;
    if (type == kSlice || type == kKeyframeSlice) {
      // A slice begins with the number of its first block, and 0 is one set bit.
      const bool is_top = (number_at(rest, 0, 1) & 0x80U) != 0;
      frame_.is_damaged |= frame_.follows_hole && !frame_.has_slice && !is_top;
      frame_.has_slice = true;
    }
    frame_.is_key |= type == kKeyframeSlice;
    append(frame_.bytes += kStartCode, head, 1);
    frame_.bytes += rest;
  };
  const auto add_unit = [&](std::string_view unit) {
    // GStreamer repeats the parameter sets before each slice of a keyframe, and a demuxer would cut it there.
    const uint32_t type = number_at(unit, 0, 1) & 31U;
    if (frame_.is_key && (type == kSequenceSet || type == kPictureSet)) return;
    begin_unit(number_at(unit, 0, 1), part_of(unit, 1));
  };
  const uint32_t head = number_at(payload, 0, 1);
  if ((head & 31U) == kPieceOfUnit) {
    const uint32_t flags = number_at(payload, 1, 1);
    if ((flags & 0x80U) != 0) {
      begin_unit((head & 0xe0U) | (flags & 31U), part_of(payload, 2));
    } else {
      frame_.is_damaged |= frame_.follows_hole && !frame_.has_slice;
      if (frame_.is_in_unit) frame_.bytes += part_of(payload, 2);
    }
    frame_.is_in_unit = (frame_.is_in_unit || (flags & 0x80U) != 0) && (flags & 0x40U) == 0;
  } else if ((head & 31U) == kSeveralUnits) {
    for (size_t at = 1; at + 2 < payload.size(); at += 2 + number_at(payload, at, 2))
      add_unit(part_of(payload, at + 2, number_at(payload, at, 2)));
  } else {
    add_unit(payload);
  }
}

void Recorder::finish_frame(Time now) {
  if (!frame_.bytes.empty() && !frame_.is_damaged) {
    tells_loss_ |= std::exchange(follows_loss_, false);
    write(call::kPicture, frame_.bytes);
    if (frame_.is_key) keyframe_due_ = now + kKeyframeEvery;
  }
  frame_ = {};
}

// WebRTC has no B-frames, so each packet is shown when it is decoded. The muxer takes only times that rise.
void Recorder::write(call::Kind kind, std::string_view bytes) {
  Track& track = tracks_[kind];
  const int64_t time =
      av_rescale((track.start + span_of(track.ticks, kind)) / 1us, kStreamTicksPerS, 1'000'000);
  const auto packet = av::own(av_packet_alloc());
  av::check(av_new_packet(packet.get(), static_cast<int>(bytes.size())), "keep a packet");
  bytes.copy(reinterpret_cast<char*>(packet->data), bytes.size());
  packet->stream_index = kind == call::kPicture ? 0 : 1;
  packet->pts = packet->dts = track.last_written = std::max(time, track.last_written + 1);
  if (kind == call::kSound || frame_.is_key) packet->flags |= AV_PKT_FLAG_KEY;
  // A packet that the muxer refuses is damaged, and is left out as a decoder would.
  av_write_frame(muxer_.get(), packet.get());
  av_write_frame(muxer_.get(), nullptr);
  avio_flush(out_.get());
}

bool Recorder::take_wish_for_keyframe(Time now) {
  if (now < keyframe_due_ || now < keyframe_wished_ + kKeyframeRest) return false;
  keyframe_wished_ = now;
  return true;
}

}  // namespace duelcast::webrtc
