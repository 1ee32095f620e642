// A host's sound track: Opus packets, as docs/protocol.md defines it.
#pragma once

#include <deque>

#include "common/media/sound/samples.h"

namespace duelcast::sound {

Bytes make_host_track(const Samples& span);

// Makes the tracks of one host's spans in order. Where a span goes on from the last, it encodes only what is
// new, which is half by default.
class HostTrackEncoder {
 public:
  // As Opus takes it, from 0 to 10.
  explicit HostTrackEncoder(int complexity) : complexity_(complexity) {}

  Bytes encode(const Samples& span);

 private:
  int complexity_;
  // Opus's, which may be copied as it lies in memory.
  std::vector<uint8_t> state_;
  Samples last_span_;
  // Whole ones, of which the first begins so many samples before the last span.
  std::deque<std::string> packets_;
  size_t early_ = 0;
};

// Throws Refusal if it breaks the format's rules or limits. It decodes nothing.
void check_host_track(const Media& media, std::string_view track);

// Its span, with silence where it has no packet. Throws Refusal for damage.
Samples decode_host_track(const Media& media, std::string_view track);

}  // namespace duelcast::sound
