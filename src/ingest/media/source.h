// Pictures and sound that a host may send, one segment duration at a time.
#pragma once

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <optional>
#include <stop_token>

#include "common/media/h264/picture.h"
#include "common/media/sound/samples.h"

namespace duelcast::ingest {

// Everything that works on media goes by this clock, on any thread.
inline Time steady_now() { return std::chrono::time_point_cast<Duration>(std::chrono::steady_clock::now()); }

inline void sleep_until(Time time, const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_until(lock, stop, time, [] { return false; });
}

constexpr int64_t samples_in(Duration time) { return time.count() * sound::kSamplesPerMs / 1000; }
constexpr Duration time_of(int64_t samples) { return Duration(samples * 1000 / sound::kSamplesPerMs); }

// The largest picture that is wanted, whichever way up it is.
struct Bounds {
  int short_side = 720;
  int long_side = 1280;

  bool operator==(const Bounds&) const = default;
};

struct Order {
  Media media;
  size_t frames = 1;
  Bounds bounds{};
  // When a live source is to give it. Beats that are a segment duration apart give unbroken sound.
  Time beat = steady_now();
};

struct CodedFrame;

// The part of a take that is her own frames.
struct Passed {
  // So many of the take's pictures come before it.
  size_t lead = 0;
  // In the order of decoding.
  std::vector<std::shared_ptr<const CodedFrame>> frames{};
  // As in Showing.
  std::vector<uint64_t> shown{};
  // Nothing of it was sent sooner.
  Time oldest;
};

struct Take {
  // All of one size. With `passed`, only its lead.
  h264::Clip pictures;
  // A span.
  sound::Samples sound;
  // The order's, or a later one if a live source had to wait for its sender.
  Time beat{};
  // The next beat may be so much more than a segment duration away, with no break in the sound.
  Duration leeway{};
  std::optional<Passed> passed{};
  // A live source's sender sent none of its sound sooner. kNever if it has none.
  Time sound_sent = kNever;
  // Otherwise she may have captured it any time before she sent it.
  bool is_dated = true;
};

// A picture of another size replaces those before it, since a chunk has one size.
inline void add_to_clip(h264::Clip& clip, const h264::Picture& picture) {
  clip.push_back(picture);
  if (clip.front().bounds() != clip.back().bounds()) std::ranges::fill(clip, h264::Picture(clip.back()));
}

// What has gone wrong with some streams and what they have cost, counted by their threads.
struct Troubles {
  // Times that the transport has lost something.
  std::atomic<uint64_t> losses = 0;
  // Times that sound which was flowing on air has broken off.
  std::atomic<uint64_t> sound_gaps = 0;
  // For want of CPU.
  std::atomic<uint64_t> frames_left_out = 0;
  std::atomic<uint64_t> frames_decoded = 0;
};

class Source {
 public:
  virtual ~Source() = default;

  // Whether a sender sets the pace.
  virtual bool live() const { return true; }
  // Not during a `take`. Nothing that a sender has sent so far will be given.
  virtual void go_on_air() {}
  // Nothing once `stop` is requested, or if no more will ever come.
  virtual std::optional<Take> take(const Order& order, const std::stop_token& stop) = 0;
};

}  // namespace duelcast::ingest
