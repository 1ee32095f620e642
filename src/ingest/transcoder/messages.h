// What a node and a sender's transcoder say to each other. Both run the same program, so none of it is a
// format. Times are given as spans, since the two need not have the same clock.
#pragma once

#include <variant>

#include "base/bytes.h"
#include "base/error.h"
#include "contracts/model/media.h"
#include "ingest/passing.h"

namespace duelcast::ingest::transcoding {

// The program's command that runs a transcoder.
inline constexpr const char* kCommand = "transcode";
// The transcoder's descriptors. The first brings one Head and then Pieces. The second brings Orders and
// takes Reports.
inline constexpr int kStreamSocket = 0;
inline constexpr int kControlSocket = 1;

// As in Demuxer and Pipe.
struct Head {
  std::string format;
  int64_t delay_us = 0;
};
struct Piece {
  bool follows_loss = false;
  Bytes bytes;
};

// Asks for chunks of what she sends from now on.
struct Start {
  uint64_t encoder = 0;
  Media media;
};
struct Advice {
  uint64_t encoder = 0;
  uint8_t rung = kRungs - 1;
  // As Chunker takes them.
  int64_t spare_us = 0;
  Index offset = 0;
  Permit permit{};

  bool operator==(const Advice&) const = default;
};
struct Stop {
  uint64_t encoder = 0;
};
// A thread that has got no further for so long is stuck, though perhaps not for good.
inline constexpr Duration kStuckAfter = 2s;
// It is answered with Counts, unless the decoder or an encoder is stuck.
struct Pulse {
  // Since Pipe::answered.
  int64_t unanswered_us = 0;
};
using Order = std::variant<Start, Advice, Stop, Pulse>;

struct FirstPicture {};
struct Made {
  uint64_t encoder = 0;
  uint32_t number = 0;
  // Nothing in it was sent sooner after the encoder's Start.
  uint64_t oldest_us = 0;
  Bytes chunk;
  // As in ChunkSource.
  Hindrance hindrance = Hindrance::no_permit;
  uint32_t permit = 0;
  // As `oldest_us`, for its sound alone.
  uint64_t sound_us = 0;
  bool is_dated = true;
};
// The Troubles since the last Counts.
struct Counts {
  uint64_t losses = 0;
  uint64_t sound_gaps = 0;
  uint64_t frames_left_out = 0;
  uint64_t frames_decoded = 0;
};
// An Error says why the stream has ended.
using Report = std::variant<FirstPicture, Made, Counts, Error>;

}  // namespace duelcast::ingest::transcoding
