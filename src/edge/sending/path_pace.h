#pragma once

#include <array>
#include <optional>

#include "base/time.h"

namespace duelcast {

// How fast a viewer's path carries pictures, as learnt from their delays. No delay includes the round trip.
class PathPace {
 public:
  struct Arrival {
    Time sent;
    Duration delay{};
    // The least time that the edge itself gave its sending.
    Duration paced{};
    uint32_t bytes = 0;
    // It may have been delayed by a loss, or by a late acknowledgement.
    bool disturbed = false;
    // Of a plain picture of its rung.
    uint32_t plain_bytes = bytes;
    // Its end was kept back for a margin, so it does not show the path's pace.
    bool guarded = false;
  };

  void learn(const Arrival& picture, Duration period);
  // Call it with each picture that is sent.
  void expect(size_t plain_bytes);
  // TCP may soon send no more than this in a round trip.
  void limit_window(std::optional<size_t> bytes, Duration round_trip, Duration period);

  // Of the last picture, or 0.
  size_t last_bytes() const { return last_bytes_; }
  Duration last_delay() const { return last_arrival_ - last_sent_; }
  // What a narrow link or a standing queue adds to the way of every such picture.
  Duration usual(size_t bytes) const;
  // The same, or more on a link that barely fits.
  Duration steady(size_t bytes) const;
  // How long so many bytes would take at the pace of the last picture, aside from what the edge itself held
  // back. Empty before the first.
  std::optional<Duration> delay_of(size_t bytes) const;
  // Whether such a picture would arrive with time to spare, by the last one and by the largest of late. None
  // does until that is known.
  bool fits(size_t bytes, Duration period) const;
  // Whether it would arrive within a period, even if the last one's delay was `understated`. Only a picture
  // of a rung with such `plain_bytes` can show that.
  bool surely_carries(size_t bytes, size_t plain_bytes, Duration understated, Duration period) const;
  // For a rung of such plain pictures. The last few were of no higher one and each took nearly as long as it
  // plays, or TCP's window is too small.
  bool too_slow(size_t bytes) const {
    return (too_slow_ && !smaller(bytes, last_plain_bytes_)) || smaller(most_bytes_, bytes);
  }
  bool too_slow() const { return too_slow(last_plain_bytes_); }
  // The last three pictures took about equally long, as on a narrow link and not at a busy client.
  bool even() const;
  // When a link that is too slow will have carried so many bytes beyond the last picture.
  Time free_at(size_t bytes) const;

 private:
  using Span = std::chrono::duration<int32_t, std::micro>;

  // By a rung or more.
  static bool smaller(size_t bytes, size_t than) { return bytes * 5 / 4 < than; }
  void learn_service(const Arrival& picture, Duration period);

  // Of the last 2 s of pictures or more. One hiccup after another must not pass for the path's pace.
  std::array<float, 8> us_per_byte_{};
  Time last_sent_;
  Time last_arrival_;
  // A chain's small pictures multiply each error in their delays.
  Time largest_sent_;
  uint32_t largest_bytes_ = 0;
  Span largest_delay_{};
  uint32_t last_bytes_ = 0;
  uint32_t last_plain_bytes_ = 0;
  uint32_t most_bytes_ = UINT32_MAX;
  Span last_delay_{};
  Span most_usual_{};
  // What the last pictures took by themselves, and not behind the one before. The newest is first.
  std::array<Span, 3> own_{};
  // The least of two, or of three short ones, and at most a period.
  Span service_{};
  bool too_slow_ = false;
};

}  // namespace duelcast
