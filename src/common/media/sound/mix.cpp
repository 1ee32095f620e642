#include "common/media/sound/mix.h"

#include <algorithm>
#include <span>

#include "common/media/h264/ffmpeg.h"
#include "common/media/sandbox/decoding.h"
#include "common/media/tracks.h"

namespace duelcast::sound {
namespace {

// With fewer frames before a segment, its first 40 ms are noisy.
constexpr int64_t kFramesBefore = 4;
constexpr int64_t kFramesAfter = 2;
static_assert((kFramesBefore + 1) * kFrameSamples <= kLeadIn && kFramesAfter * kFrameSamples <= kLeadOut);

// Three quarters of full scale.
constexpr int64_t kKnee = 24'576;

// Lowers the gain round each peak above the knee. The gain at a block's start is the mean of kRamp holds,
// each of which covers the blocks on both sides. So it depends only on samples that neighbouring cuts share.
void turn_down(std::span<int32_t> samples) {
  constexpr int64_t kBlock = 256;
  constexpr int64_t kHold = 12;
  constexpr int64_t kRamp = 4;
  constexpr int64_t kUnity = 1 << 16;
  static_assert(kHold * kBlock <= (kFramesBefore - 1) * kFrameSamples &&
                kRamp * kBlock <= (kFramesAfter - 1) * kFrameSamples);
  const int64_t blocks = std::ssize(samples) / kBlock;
  // With quiet blocks before and after.
  std::vector<int32_t> peaks(kHold - 1 + blocks + kRamp, kKnee);
  for (int64_t at = 0; at < std::ssize(samples); ++at) {
    int32_t& peak = peaks[kHold - 1 + at / kBlock];
    peak = std::max(peak, std::abs(samples[at]));
  }
  std::vector<int64_t> gains(blocks + 1);
  for (int64_t block = 0; block <= blocks; ++block) {
    for (int64_t hold = block; hold < block + kRamp; ++hold)
      gains[block] += kUnity / kRamp * kKnee / std::ranges::max(std::span(peaks).subspan(hold, kHold));
  }
  for (int64_t at = 0; at < std::ssize(samples); ++at) {
    const auto [block, within] = std::div(at, kBlock);
    const int64_t gain = gains[block] + (gains[block + 1] - gains[block]) * within / kBlock;
    samples[at] = static_cast<int32_t>(samples[at] * gain / kUnity);
  }
}

// Above the knee it bends towards the limit. It has no memory, which would cross cuts.
float limited(int32_t sum) {
  constexpr int64_t kHeadroom = 7'000;
  const int64_t over = std::max<int64_t>(std::abs(sum) - kKnee, 0);
  const int64_t level = std::abs(sum) - over + kHeadroom * over / (kHeadroom + over);
  return static_cast<float>(sum < 0 ? -level : level) / 32'768;
}

std::vector<int32_t> sum_of_hosts(const Cut& cut) {
  std::vector<int32_t> sum(span_size(cut.media));
  for (const Tile& tile : cut.tiles) {
    if (tile.state != TileState::live || tile.muted) continue;
    try {
      const auto track = find_track(tile.chunk.view(), TrackKind::sound);
      if (track) std::ranges::transform(sum, decoding::sound_of(cut.media, *track), sum.begin(), std::plus());
    } catch (const Refusal&) {
      continue;
    }
  }
  return sum;
}

av::Ptr<AVCodecContext> open_aac_encoder(uint32_t bits_per_s) {
  av::silence_log();
  const AVCodec* codec = avcodec_find_encoder_by_name("aac");
  auto encoder = av::own(avcodec_alloc_context3(codec));
  encoder->sample_fmt = AV_SAMPLE_FMT_FLTP;
  encoder->sample_rate = kSampleRate;
  av_channel_layout_default(&encoder->ch_layout, 1);
  encoder->bit_rate = bits_per_s;
  encoder->flags |= AV_CODEC_FLAG_BITEXACT;
  // Substituted noise would not match across a seam.
  av::check(av_set_options_string(encoder->priv_data, "aac_coder=fast:aac_pns=0", "=", ":"), "set up AAC");
  av::check(avcodec_open2(encoder.get(), codec, nullptr), "open an AAC encoder");
  return encoder;
}

// Leaves out the frames before and after.
std::vector<std::string> encode_aac(std::span<const int32_t> samples, uint32_t bits_per_s) {
  const auto encoder = open_aac_encoder(bits_per_s);
  const auto packet = av::own(av_packet_alloc());
  std::vector<std::string> packets;
  for (int64_t at = 0; at < std::ssize(samples); at += kFrameSamples) {
    const auto frame = av::own(av_frame_alloc());
    frame->format = encoder->sample_fmt;
    frame->ch_layout = encoder->ch_layout;
    frame->nb_samples = kFrameSamples;
    frame->pts = at;
    av::check(av_frame_get_buffer(frame.get(), 0), "hold sound");
    std::ranges::transform(samples.subspan(at, kFrameSamples), reinterpret_cast<float*>(frame->data[0]),
                           limited);
    av::check(avcodec_send_frame(encoder.get(), frame.get()), "encode sound");
    while (av::got(avcodec_receive_packet(encoder.get(), packet.get()), "encode sound")) {
      if (packet->pts >= kFramesBefore * kFrameSamples)
        packets.emplace_back(packet->data, packet->data + packet->size);
    }
  }
  return packets;
}

size_t total_size(const std::vector<std::string>& packets) {
  size_t size = 0;
  for (const std::string& packet : packets) size += packet.size();
  return size;
}

}  // namespace

uint32_t bits_per_s(const Media& media) { return std::min<uint32_t>(media.rung_bits_per_s[0] / 6, 96'000); }

std::vector<std::string> mix_packets(const Cut& cut) {
  const Media& media = cut.media;
  const int64_t first = first_frame(media, cut.header.index);
  const int64_t frames = first_frame(media, cut.header.index + 1) - first;
  const int64_t offset =
      kLeadIn + (first - kFramesBefore) * kFrameSamples - first_sample(media, cut.header.index);
  std::vector<int32_t> sum = sum_of_hosts(cut);
  const auto samples =
      std::span(sum).subspan(offset, (kFramesBefore + frames + kFramesAfter) * kFrameSamples);
  turn_down(samples);
  // The encoder's rate is not a guarantee. Silence always fits.
  const size_t most = size_t{bits_per_s(media)} * media.segment_ms / 8000 * 3 / 2;
  for (const uint32_t divisor : {1, 2}) {
    std::vector<std::string> packets = encode_aac(samples, bits_per_s(media) / divisor);
    if (total_size(packets) <= most) return packets;
  }
  std::ranges::fill(sum, 0);
  return encode_aac(samples, bits_per_s(media));
}

}  // namespace duelcast::sound
