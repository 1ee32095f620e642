#include "ingest/sound_queue.h"

#include <algorithm>

namespace duelcast::tools {
namespace {

// Timestamps are rounded and jitter, so sound runs on unbroken while they are no further off than this.
constexpr int64_t kLeeway = 30 * sound::kSamplesPerMs;
constexpr int64_t kLongestQueue = 20 * sound::kSampleRate;

}  // namespace

void SoundQueue::add(const AVFrame& frame, std::optional<int64_t> place) {
  if (const std::array form = {frame.sample_rate, frame.format, frame.ch_layout.nb_channels}; form != form_) {
    AVChannelLayout mono{};
    AVChannelLayout given = frame.ch_layout;
    av_channel_layout_default(&mono, 1);
    if (given.order != AV_CHANNEL_ORDER_NATIVE) av_channel_layout_default(&given, given.nb_channels);
    SwrContext* resampler = nullptr;
    swr_alloc_set_opts2(&resampler, &mono, AV_SAMPLE_FMT_S16, sound::kSampleRate, &given,
                        static_cast<AVSampleFormat>(frame.format), frame.sample_rate, 0, nullptr);
    resampler_.reset(resampler);
    form_ = form;
    if (resampler_ && swr_init(resampler) < 0) resampler_.reset();
  }
  if (!resampler_) return;
  sound::Samples converted(std::max(0, swr_get_out_samples(resampler_.get(), frame.nb_samples)));
  auto* out = reinterpret_cast<uint8_t*>(converted.data());
  const int count = swr_convert(resampler_.get(), &out, converted.size(),
                                const_cast<const uint8_t**>(frame.extended_data), frame.nb_samples);
  const int64_t gap = place ? *place - front_ - std::ssize(samples_) : 0;
  if (samples_.empty() || gap < -kLeeway || std::ssize(samples_) + gap > kLongestQueue) {
    front_ += std::ssize(samples_) + (std::abs(gap) > kLeeway ? gap : 0);
    samples_.clear();
  } else if (gap > kLeeway) {
    samples_.resize(samples_.size() + gap);
  }
  samples_.insert(samples_.end(), converted.begin(), converted.begin() + std::max(count, 0));
}

void SoundQueue::take(int64_t place, int64_t count, sound::Samples& out) {
  const auto drop = [&](int64_t dropped) {
    samples_.erase(samples_.begin(), samples_.begin() + dropped);
    front_ += dropped;
  };
  const size_t end = out.size() + count;
  if (place - front_ > kLeeway) drop(std::min(place - front_, std::ssize(samples_)));
  if (front_ - place > kLeeway) out.resize(out.size() + std::min(front_ - place, count));
  const int64_t taken = std::min<int64_t>(end - out.size(), samples_.size());
  out.insert(out.end(), samples_.begin(), samples_.begin() + taken);
  drop(taken);
  out.resize(end);
}

}  // namespace duelcast::tools
