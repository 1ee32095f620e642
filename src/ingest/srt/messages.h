// What a node and its SRT child say to each other. Both run the same program, so none of it is a format.
#pragma once

#include <variant>

#include "base/bytes.h"
#include "base/error.h"
#include "base/time.h"

namespace duelcast::ingest::srt {

// The program's command that runs the child.
inline constexpr const char* kCommand = "srt";
// The child's descriptors. The first brings Orders and takes Reports.
inline constexpr int kNodeSocket = 0;
inline constexpr int kUdpSocket = 1;

inline constexpr Duration kBeat = 250ms;
// Each side gives the other up after so long, as an SRT encoder does with both.
inline constexpr Duration kPatience = 5s;

// Answers Called. See SrtPort::Check.
struct Verdict {
  Error refusal;
  std::string passphrase;
};
struct Close {
  uint64_t caller = 0;
};
using Order = std::variant<Verdict, Close>;

// The child takes no packet until it has the Verdict.
struct Called {
  std::string stream_id;
};
struct TurnedAway {
  std::string why;
};
struct Connected {
  uint64_t caller = 0;
  std::string stream_id;
  uint32_t delay_ms = 0;
};
struct Received {
  uint64_t caller = 0;
  bool follows_loss = false;
  Bytes bytes;
};
struct Closed {
  uint64_t caller = 0;
};
// With the callers who have shown since the last that they are there. See Pipe::answered.
struct Beat {
  std::vector<uint64_t> answered;
};
// An Error says why the child cannot work.
using Report = std::variant<Called, TurnedAway, Connected, Received, Closed, Beat, Error>;

}  // namespace duelcast::ingest::srt
