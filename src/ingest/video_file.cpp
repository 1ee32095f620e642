#include "ingest/video_file.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <regex>

namespace duelcast::tools {
namespace {

// A live stream keeps this much in hand, and a skip must gain as much again.
constexpr Duration kInHand = 100ms;
// Longer than the pauses of a source that comes in bursts, such as HLS.
constexpr Duration kLongestBurst = 12s;
constexpr Duration kAtOnce = 100ms;
constexpr size_t kSteadyTakes = 3;
// With the longest segment, that is still before the tile would show a placeholder.
constexpr Duration kLongestWait = 750ms;

}  // namespace

VideoFile::VideoFile(std::string path, std::string key) : path_(std::move(path)), key_(std::move(key)) {
  // swscale would warn about every frame of some formats.
  av_log_set_level(AV_LOG_ERROR);
  const bool listens = std::regex_search(path_, std::regex("://.*[?&](mode=listener|listen(=[12])?)(&|$)"));
  while (!current_) {
    const auto began = std::chrono::steady_clock::now();
    try {
      current_ = open();
    } catch (const Refusal& refusal) {
      // An address that cannot be listened at fails at once. A later failure is a sender's.
      if (!listens || std::chrono::steady_clock::now() - began < kAtOnce) throw;
      spdlog::warn("waiting for the next sender: {}", refusal.what());
    }
  }
  live_ = current_->live();
  if (live_) opener_ = std::jthread([this, listens] { keep_opening(listens); });
}

std::shared_ptr<Opening> VideoFile::open() {
  return std::make_shared<Opening>(path_, key_, closing_, interrupted_);
}

// FFmpeg's listeners take one sender each, so another listens while the last one's sender is read.
void VideoFile::keep_opening(bool listens) {
  for (bool told = false; !closing_; std::this_thread::sleep_for(told ? 200ms : 20ms)) {
    if (const std::scoped_lock lock(mutex_); !listens && (current_ || waiting_)) continue;
    try {
      std::shared_ptr<Opening> opening = open();
      const std::scoped_lock lock(mutex_);
      if (current_) current_->packets().end();
      std::swap(waiting_, opening);
      told = false;
    } catch (const Refusal& refusal) {
      if (!std::exchange(told, true) && !closing_)
        spdlog::warn("waiting for the next sender: {}", refusal.what());
    }
  }
}

void VideoFile::go_to_next_opening() {
  backlogs_.clear();
  if (!live_) return void(current_ = open());
  for (std::unique_lock lock(mutex_); !(current_ = std::exchange(waiting_, nullptr)); lock.lock()) {
    lock.unlock();
    if (interrupted_) throw WaitInterrupted();
    std::this_thread::sleep_for(20ms);
  }
}

void VideoFile::forget_what_is_read() {
  frames_.clear();
  shown_ = {};
  sound_.assign(sound::kLeadIn, 0);
  time_ = read_;
}

void VideoFile::go_on_air() {
  if (!live_) return;
  on_air_since_ = arrival_stamp();
  backlogs_.clear();
  forget_what_is_read();
}

void VideoFile::read_until(Duration time) {
  while (read_ <= time) {
    if (interrupted_) throw WaitInterrupted();
    const size_t sound_before = sound_.size();
    Opening::Frame frame = current_ ? current_->next(sound_) : Opening::Frame();
    if (frame.decoded && live_ && frame.arrived < on_air_since_) {
      sound_.resize(sound_before);
    } else if (frame.decoded) {
      const Duration start = std::exchange(read_, read_ + frame.length);
      frames_.push_back({start, std::move(frame)});
    } else {
      // What the last sender left is old by the time that another comes.
      if (live_) {
        time += read_ - time_;
        forget_what_is_read();
      }
      go_to_next_opening();
    }
  }
}

void VideoFile::pass(Duration time) {
  while (frames_.size() > 1 && frames_[1].time <= time) frames_.pop_front();
}

// A backlog that does not shrink from take to take is never made up. One that does is a burst being played,
// and only what outlasts the longest burst is spare.
Duration VideoFile::lasting_backlog(Duration period) {
  if (!current_) return 0us;
  backlogs_.push_front(current_->packets().backlog());
  const auto longest = static_cast<size_t>(kLongestBurst / period);
  backlogs_.resize(std::min(backlogs_.size(), longest));
  bool steady = backlogs_.size() >= kSteadyTakes;
  for (size_t at = 1; steady && at < kSteadyTakes; ++at)
    steady = backlogs_[at - 1] > backlogs_[at] - period / 2;
  if (!steady && backlogs_.size() < longest) return 0us;
  const Duration spare =
      *std::min_element(backlogs_.begin(), backlogs_.begin() + (steady ? kSteadyTakes : longest)) - kInHand;
  if (spare < kInHand) return 0us;
  backlogs_.clear();
  return spare;
}

VideoFile::Take VideoFile::take(const Media& media, Index index) {
  if (current_) {
    current_->packets().wait_only_until(shown_.owner ? Packets::Clock::now() + kLongestWait
                                                     : Packets::Clock::time_point::max());
  }
  try {
    return take_next(media, index);
  } catch (const SenderRests&) {
    return {h264::Clip(media.frames_in(index), shown_), sound::Samples(sound::span_size(media))};
  }
}

VideoFile::Take VideoFile::take_next(const Media& media, Index index) {
  // In steps, so that few frames are held.
  for (Duration skip = live_ ? lasting_backlog(media.segment()) : 0us; skip > 0us; skip -= kInHand) {
    time_ += std::min(skip, kInHand);
    read_until(time_);
    pass(time_);
  }
  read_until(time_ + media.segment() + 1ms * (sound::kLeadOut / sound::kSamplesPerMs));

  Take take;
  const auto count = static_cast<int64_t>(media.frames_in(index));
  for (int64_t k = 0; k < count; ++k) {
    // In the middle of a frame's time, rounded timestamps cannot tip the choice.
    pass(time_ + media.segment() * (2 * k + 1) / (2 * count));
    if (Opening::Frame& due = frames_.front().frame; due.decoded)
      shown_ = due.fitter->fit(*std::exchange(due.decoded, nullptr));
    take.pictures.push_back(shown_);
    if (take.pictures[0].bounds() != shown_.bounds()) std::ranges::fill(take.pictures, shown_);
  }
  const int64_t needed = samples_in(read_) - samples_in(time_) + sound::kLeadIn;
  sound_.erase(sound_.begin(), sound_.end() - std::min(needed, std::ssize(sound_)));
  take.sound = sound_;
  take.sound.resize(sound::span_size(media));
  time_ += media.segment();
  return take;
}

}  // namespace duelcast::tools
