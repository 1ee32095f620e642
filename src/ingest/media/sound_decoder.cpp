#include "ingest/media/sound_decoder.h"

#include <algorithm>

#include "ingest/media/demuxer.h"
#include "ingest/media/source.h"

namespace duelcast::ingest {
namespace {

// No jitter is this large, so a timestamp that is further off is followed at once.
constexpr int64_t kMostJitter = samples_in(400ms);
// A smaller difference counts once it has lasted this long.
constexpr int64_t kJudged = samples_in(500ms);
// Up to this much of it is rounding, and up to the next is made up for by the speed, before lips seem wrong.
constexpr int64_t kRounding = samples_in(10ms);
constexpr int64_t kMostDrift = samples_in(70ms);
// In each `kJudged`: a twelfth of a semitone.
constexpr int64_t kMostBend = kJudged / 200;
constexpr int kMostChannels = 32;
// The resampler's filter grows with the rate.
constexpr int kHighestRate = 768'000;
// A few bytes can stand for a frame, so a packet's size does not bound its sound.
constexpr Duration kLongestPacket = 30s;

// The usual ones for a mix down to stereo, halved. So a voice is as loud in any layout, where FFmpeg's own
// would lower it by 8 dB in 5.1.
double weight_of(AVChannel channel, int number) {
  if (channel == AV_CHAN_LOW_FREQUENCY || channel == AV_CHAN_LOW_FREQUENCY_2) return 0;
  if (channel == AV_CHAN_FRONT_CENTER) return M_SQRT1_2;
  return number < 2 ? 0.5 : M_SQRT1_2 / 2;
}

}  // namespace

SoundDecoder::SoundDecoder(const AVStream& track)
    : decoder_(open_decoder(*track.codecpar, track.time_base)),
      is_exact_(track.codecpar->codec_id == AV_CODEC_ID_OPUS) {}

std::vector<SoundPiece> SoundDecoder::decode(const AVPacket& packet) {
  std::vector<SoundPiece> pieces;
  if (packet.size == 0) return pieces;
  Duration total{};
  avcodec_send_packet(decoder_.get(), &packet);
  for (const auto frame = av::own(av_frame_alloc());
       avcodec_receive_frame(decoder_.get(), frame.get()) == 0;) {
    if (frame->sample_rate < 1 || frame->sample_rate > kHighestRate) continue;
    const Duration length = Duration(1s) * frame->nb_samples / frame->sample_rate;
    total += length;
    if (total > kLongestPacket)
      throw Refusal(Code::too_large, "one packet of the stream has over 30 s of sound");
    prepare_resampler(*frame);
    if (!resampler_) continue;
    if (const auto time = time_of(frame->best_effort_timestamp, decoder_->pkt_timebase))
      follow(samples_in(*time));
    sound::Samples samples(std::max(0, swr_get_out_samples(resampler_.get(), frame->nb_samples)));
    auto* out = reinterpret_cast<uint8_t*>(samples.data());
    samples.resize(
        std::max(0, swr_convert(resampler_.get(), &out, samples.size(),
                                const_cast<const uint8_t**>(frame->extended_data), frame->nb_samples)));
    const int64_t place = place_.value_or(0);
    place_ = place + std::ssize(samples);
    pieces.push_back({place, std::move(samples), length});
  }
  return pieces;
}

void SoundDecoder::prepare_resampler(const AVFrame& frame) {
  const int channels = frame.ch_layout.nb_channels;
  const std::array<uint64_t, 4> form = {static_cast<uint64_t>(frame.sample_rate),
                                        static_cast<uint64_t>(frame.format), static_cast<uint64_t>(channels),
                                        av_channel_layout_subset(&frame.ch_layout, UINT64_MAX)};
  if (std::exchange(form_, form) == form) return;
  resampler_.reset();
  if (channels < 1 || channels > kMostChannels) return;
  std::vector<double> weights(channels, 1);
  for (int number = 0; number < channels && channels > 1; ++number)
    weights[number] = weight_of(av_channel_layout_channel_from_index(&frame.ch_layout, number), number);
  // With weights of its own, the resampler needs only the number of channels.
  AVChannelLayout mono{};
  AVChannelLayout given{};
  av_channel_layout_default(&mono, 1);
  av_channel_layout_from_mask(&given, (uint64_t{1} << channels) - 1);
  SwrContext* resampler = nullptr;
  swr_alloc_set_opts2(&resampler, &mono, AV_SAMPLE_FMT_S16, sound::kSampleRate, &given,
                      static_cast<AVSampleFormat>(frame.format), frame.sample_rate, 0, nullptr);
  resampler_ = av::own(resampler);
  av_opt_set_sample_fmt(resampler, "internal_sample_fmt", AV_SAMPLE_FMT_FLTP, 0);
  // Or else the first bend would start it afresh, with a click.
  av_opt_set_int(resampler, "flags", SWR_FLAG_RESAMPLE, 0);
  if (swr_set_matrix(resampler, weights.data(), channels) < 0 || swr_init(resampler) < 0) resampler_.reset();
}

void SoundDecoder::follow(int64_t stamped) {
  const int64_t ahead = stamped - place_.value_or(stamped);
  least_ahead_ = std::min(least_ahead_, ahead);
  most_ahead_ = std::max(most_ahead_, ahead);
  is_exact_ &= ahead > -kRounding || ahead < -kMostJitter;
  if (!place_ || (is_exact_ && ahead > kRounding) ||
      std::abs(ahead) > (after_loss_ ? kMostDrift : kMostJitter)) {
    place_ = stamped;
  } else if (*place_ - judged_from_ >= kJudged) {
    const int64_t lasting = std::clamp<int64_t>(0, least_ahead_, most_ahead_);
    if (std::abs(lasting) > kMostDrift) {
      *place_ += lasting;
    } else if (std::abs(lasting) > kRounding) {
      swr_set_compensation(resampler_.get(), std::clamp(lasting, -kMostBend, kMostBend), kJudged);
    }
  } else {
    return;
  }
  judged_from_ = *place_;
  least_ahead_ = INT64_MAX;
  most_ahead_ = INT64_MIN;
  after_loss_ = false;
}

}  // namespace duelcast::ingest
