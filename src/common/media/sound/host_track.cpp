#include "common/media/sound/host_track.h"

#include <opus.h>

#include <memory>

#include "base/wire.h"

namespace duelcast::sound {
namespace {

constexpr int kPacketSamples = 20 * kSamplesPerMs;
constexpr int kLongestPacket = 120 * kSamplesPerMs;
constexpr int kShortestPacket = 10 * kSamplesPerMs;
constexpr int kHostBitsPerS = 64'000;
constexpr int kOpusDefaultComplexity = 9;

template <class Packet>
struct HostTrack {
  // The decoded sample that goes with the chunk's first picture.
  uint64_t start = 0;
  std::vector<Packet> packets;
};

const uint8_t* bytes_of(std::string_view packet) { return reinterpret_cast<const uint8_t*>(packet.data()); }

// The limits bound the work of decoding.
HostTrack<std::string_view> read_host_track(const Media& media, std::string_view bytes) {
  auto track = wire::decode<HostTrack<std::string_view>>(bytes);
  size_t samples = 0;
  for (const std::string_view packet : track.packets) {
    const int count =
        packet.empty() ? 0 : opus_packet_get_nb_samples(bytes_of(packet), packet.size(), kSampleRate);
    if (count < kShortestPacket) throw Refusal(Code::malformed, "sound must be Opus packets of 10 to 120 ms");
    samples += count;
  }
  if (std::max<uint64_t>(samples, track.start) > span_size(media) + 2 * kLongestPacket)
    throw Refusal(Code::malformed,
                  "the sound is too long: send from 200 ms before the pictures to 45 ms after");
  return track;
}

OpusEncoder* encoder_in(std::vector<uint8_t>& state) { return reinterpret_cast<OpusEncoder*>(state.data()); }

std::vector<uint8_t> new_state(int complexity) {
  std::vector<uint8_t> state(opus_encoder_get_size(1));
  opus_encoder_init(encoder_in(state), kSampleRate, 1, OPUS_APPLICATION_RESTRICTED_LOWDELAY);
  opus_encoder_ctl(encoder_in(state), OPUS_SET_BITRATE(kHostBitsPerS));
  opus_encoder_ctl(encoder_in(state), OPUS_SET_COMPLEXITY(complexity));
  return state;
}

std::string packet_of(std::vector<uint8_t>& state, const int16_t* samples) {
  uint8_t packet[1500];
  const int size = opus_encode(encoder_in(state), samples, kPacketSamples, packet, sizeof packet);
  invariant(size > 0, "Opus encodes a packet");
  return {packet, packet + size};
}

}  // namespace

Bytes make_host_track(const Samples& span) { return HostTrackEncoder(kOpusDefaultComplexity).encode(span); }

Bytes HostTrackEncoder::encode(const Samples& span) {
  constexpr size_t kOverlap = kLeadIn + kLeadOut;
  if (span.size() == last_span_.size() && span.size() > kOverlap &&
      std::equal(last_span_.end() - kOverlap, last_span_.end(), span.begin())) {
    for (early_ += span.size() - kOverlap; early_ >= kPacketSamples; early_ -= kPacketSamples)
      packets_.pop_front();
  } else {
    *this = HostTrackEncoder(complexity_);
    state_ = new_state(complexity_);
  }
  last_span_ = span;
  size_t at = packets_.size() * kPacketSamples - early_;
  for (; at + kPacketSamples <= span.size(); at += kPacketSamples)
    packets_.push_back(packet_of(state_, &span[at]));

  opus_int32 delay = 0;
  opus_encoder_ctl(encoder_in(state_), OPUS_GET_LOOKAHEAD(&delay));
  HostTrack<std::string> track{early_ + kLeadIn + delay, {packets_.begin(), packets_.end()}};
  // The next span has the rest of the last packet, so a copy of the encoder pads it.
  std::vector<uint8_t> copy = state_;
  Samples rest(span.begin() + static_cast<ptrdiff_t>(at), span.end());
  rest.resize((rest.size() + delay + kPacketSamples - 1) / kPacketSamples * kPacketSamples);
  for (at = 0; at < rest.size(); at += kPacketSamples) track.packets.push_back(packet_of(copy, &rest[at]));
  return Bytes(wire::encode(track));
}

void check_host_track(const Media& media, std::string_view track) { read_host_track(media, track); }

Samples decode_host_track(const Media& media, std::string_view track) {
  const auto [start, packets] = read_host_track(media, track);
  const std::unique_ptr<OpusDecoder, decltype(&opus_decoder_destroy)> decoder(
      opus_decoder_create(kSampleRate, 1, nullptr), opus_decoder_destroy);
  if (!decoder) throw std::bad_alloc();
  Samples samples(kLeadIn);
  for (const std::string_view packet : packets) {
    int16_t decoded[kLongestPacket];
    const int count = opus_decode(decoder.get(), bytes_of(packet), packet.size(), decoded, kLongestPacket, 0);
    if (count < 0) throw Refusal(Code::malformed, "a packet of sound is damaged");
    samples.insert(samples.end(), decoded, decoded + count);
  }
  samples.resize(start + span_size(media));
  return {samples.begin() + start, samples.end()};
}

}  // namespace duelcast::sound
