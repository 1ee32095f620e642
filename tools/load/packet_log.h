#pragma once

#include <deque>
#include <map>

#include "check/path.h"

namespace duelcast::load {

// What became of the bytes that one side of a viewer's TCP connection sent. Offsets count from its SYN, which
// is 0.
class PacketLog {
 public:
  struct Span {
    Time from;
    Time until;
  };

  // A packet sent at `now`, which will arrive at `arrives`, or was dropped if that is kNever.
  void add(Time now, uint64_t begin, uint64_t end, Time arrives);
  // The end of the furthest packet.
  uint64_t end() const { return end_; }

  // When each of these bytes first arrived.
  std::vector<check::Piece> pieces(uint64_t begin, uint64_t end) const;
  // Forgets the bytes before `offset`, as far as they have arrived.
  void forget(uint64_t offset);
  // From the first drop to the arrival, for bytes that were dropped twice. Only the latest are kept.
  std::vector<Span> held_twice() const;

 private:
  struct Packets {
    uint64_t end = 0;
    Time arrived = kNever;
    Time entered = kNever;
    Time first_dropped = kNever;
    uint32_t drops = 0;
  };

  void split(uint64_t offset);

  // By their first bytes, with no gap up to `end_`.
  std::map<uint64_t, Packets> runs_;
  std::deque<Span> held_;
  uint64_t end_ = 0;
};

}  // namespace duelcast::load
