// The heads of the log's records in releases 0.1.0 to 0.3.0. These copies never change.
#pragma once

#include <cstdint>
#include <variant>

namespace duelcast::frozen::log1 {

inline constexpr uint16_t kVersion = 1;

struct Position {
  uint64_t term = 0;
  uint64_t index = 0;
};

struct FileHead {
  uint16_t version = kVersion;
  uint32_t epoch = 0;
  uint16_t cell = 0;
  uint16_t logs = 0;
};
struct BallotHead {
  uint16_t log = 0;
  uint64_t term = 0;
  bool voted = false;
};
// Kind 0 is a command. The body of kinds 1 and 2 lists the node IDs and nonces that they admit.
struct EntryHead {
  uint16_t log = 0;
  Position previous;
  uint64_t term = 0;
  uint8_t kind = 0;
};
struct SnapshotHead {
  uint16_t log = 0;
  Position last;
  uint64_t term = 0;
  uint64_t pieces = 0;
};
struct PieceHead {};

using Head = std::variant<FileHead, BallotHead, EntryHead, SnapshotHead, PieceHead>;

}  // namespace duelcast::frozen::log1
