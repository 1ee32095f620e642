// What release 0.1.0 stored, as copies that never change. They name no live type, so no change to one can
// alter how old data decodes. See thaw.h for the way to today's types.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/bytes.h"

namespace duelcast::frozen::format1 {

struct LogId {
  uint32_t epoch = 0;
  uint16_t cell = 0;
  uint16_t log = 0;

  auto operator<=>(const LogId&) const = default;
};
struct BattleId {
  static constexpr bool kWireRaw = true;
  LogId shard;
  uint64_t nonce = 0;
};
struct Poll {
  LogId shard;
  uint64_t serial = 0;
};
struct Points {
  uint64_t free = 0;
  uint64_t gift = 0;
};

// A battle, which is also a row of the result store.

struct Media {
  uint8_t codec = 0;
  uint16_t codec_version = 0;
  uint16_t segment_ms = 0;
  uint8_t fps = 0;
  std::array<uint32_t, 4> rung_bits_per_s{};
  uint32_t mix_cpu_us = 0;
};
struct HostSpec {
  std::string id;
  std::string name;
  std::string room;
};
struct BattleSpec {
  std::vector<HostSpec> hosts;
  Media media;
  uint32_t voting_ms = 0;
  uint32_t result_ms = 0;
  uint64_t focuses = 0;
  uint8_t sizes = 0;
  std::string reference;
};
struct Host {
  HostSpec spec;
  std::optional<uint8_t> seat;
  bool blanked = false;
  bool removed = false;
};
struct Ballot {
  Poll poll;
  std::vector<LogId> lanes;
  uint64_t key = 0;
};
struct Battle {
  BattleId id;
  uint64_t version = 0;
  BattleSpec spec;
  Ballot ballot;
  std::vector<Host> hosts;
  uint8_t seats_used = 0;
  uint8_t phase = 0;
  bool taken_down = false;
  std::optional<uint64_t> newest;
  uint8_t outcome = 0;
  std::vector<Points> points;
  uint64_t created_ms = 0;
  uint64_t closed_ms = 0;
  std::optional<BattleId> next;
};

// A shard's entry is the format, the leader's wall time as a varint, and steps.

struct Create {
  BattleSpec spec;
};
struct Read {};
struct SeatHost {
  HostSpec host;
};
struct UnseatHost {
  std::string host;
  bool remove = false;
};
struct BlankHost {
  std::string host;
  bool blanked = false;
};
struct Close {};
struct End {
  std::optional<BattleId> next;
};
struct TakeDown {};
// Only format 2 has it.
struct NameNext {
  std::optional<BattleId> next;
};

struct Run {
  uint64_t request = 0;
  BattleId battle;
  std::variant<Create, Read, SeatHost, UnseatHost, BlankHost, Close, End, TakeDown, NameNext> command;
  uint64_t searched = 0;
  std::vector<LogId> lanes;
  uint64_t key = 0;
  uint32_t window = 0;
};
struct Feed {
  uint32_t edge = 0;
  uint64_t id = 0;
  uint64_t ticket = 0;
};
struct OpenFeed {
  BattleId battle;
  uint8_t host = 0;
  Feed feed;
};
struct AddChunk {
  OpenFeed source;
  uint64_t sequence = 0;
  Bytes chunk;
};
// Its countdown was 2 s short and never stopped, and the cut at the end of the voting time closed the battle.
struct MakeCut {
  uint64_t serial = 0;
  bool stale = false;
  uint8_t skips = 0;
};
struct LaneReport {
  uint64_t serial = 0;
  uint8_t state = 0;
  std::vector<Points> points;
};
struct Count {
  LogId lane;
  // One LaneReport after another.
  Bytes reports;
};
struct CloseVoting {
  uint64_t serial = 0;
};
// The lanes took votes until they were sealed, and the final was what they then had.
struct Finalize {
  uint64_t serial = 0;
  std::vector<std::vector<Points>> sealed;
  bool lost = false;
  bool notify = false;
};
struct Notified {
  uint64_t serial = 0;
};
struct Settle {
  uint64_t serial = 0;
};
struct Retire {
  uint64_t sequence = 0;
};
using Step =
    std::variant<Run, OpenFeed, AddChunk, MakeCut, Count, CloseVoting, Finalize, Notified, Settle, Retire>;

// A shard's snapshot is a piece with the format, the books and each battle's state, and a piece for each
// chunk.

struct ShardBooks {
  uint64_t last_serial = 0;
  uint64_t last_ticket = 0;
  uint64_t retired = 0;
  uint64_t settled = 0;
  std::map<uint64_t, BattleId> unnotified;
};
struct SeatQueue {
  Feed feed;
  uint64_t sequence = 0;
  std::vector<uint64_t> waiting;
  uint64_t shown = 0;
  uint8_t held = 0;
};
struct CutHeader {
  uint64_t index = 0;
  uint8_t phase = 0;
  uint8_t flags = 0;
  uint64_t cut_ms = 0;
  uint64_t countdown = 0;
  uint64_t version = 0;
  std::array<uint8_t, 6> seating{};
  std::vector<uint64_t> counts;
};
enum class TileState : uint8_t {};
struct KeptCut {
  CutHeader header;
  std::array<TileState, 6> states{};
  std::array<uint64_t, 6> chunks{};
};
struct Timeline {
  uint32_t window = 0;
  std::array<SeatQueue, 6> seats;
  std::map<uint64_t, KeptCut> cuts;
  uint64_t last_chunk = 0;
  // These are empty, and the bytes follow as pieces.
  std::map<uint64_t, Bytes> chunks;
};
struct BattleState {
  Battle battle;
  Timeline timeline;
  std::vector<std::vector<Points>> maxima;
  uint32_t result_cuts = 0;
  bool ending = false;
  uint64_t sequence = 0;
};

// A lane's entry is the format, a head, and votes to its end.

struct LaneHead {
  bool full = false;
  std::vector<Poll> seal;
  std::vector<Poll> expire;
  std::vector<Poll> forget_below;
};
// A vote is a tag, [LogId], [serial as a varint], 16 bytes of ID, [gift as 32 bits]. A shard or serial holds
// until the next.
struct VoteTag {
  static constexpr uint8_t kHost = 0x1f;
  static constexpr uint8_t kGift = 0x20;
  static constexpr uint8_t kSerial = 0x40;
  static constexpr uint8_t kShard = 0x80;
};
struct VoteId {
  static constexpr bool kWireRaw = true;
  uint64_t low = 0;
  uint64_t high = 0;
};

// A lane's snapshot is a piece with the format and this. The other pieces are the battles' ID records.

struct SavedBox {
  Poll poll;
  uint8_t status = 0;
  std::vector<Points> points;
  uint64_t pieces = 0;
};
struct SavedLane {
  std::map<LogId, uint64_t> marks;
  std::vector<SavedBox> battles;
};

}  // namespace duelcast::frozen::format1
