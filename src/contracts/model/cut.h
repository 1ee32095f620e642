// A cut is the agreed input of one index of one battle. A segment is a pure function of a cut and a layout,
// and a chained one also of the earlier cuts of its group.
#pragma once

#include "base/wire.h"
#include "contracts/model/battle.h"

namespace duelcast {

enum class TileState : uint8_t { live = 0, held = 1, placeholder = 2, blanked = 3 };

// What a cut tells apps. Every segment of the index carries it.
struct CutHeader {
  Index index = 0;
  Phase phase = Phase::voting;
  uint8_t flags = 0;
  WallMs cut_ms = 0;
  // The time that the countdown shows at the start of this segment, in segments.
  uint64_t countdown = 0;
  // The battle's version, which tells an app when to read the battle again.
  uint64_t version = 0;
  Seating seating{};
  // Points by host number, hosts who left included. In the result phase they are the final, unless kLost.
  std::vector<uint64_t> counts;

  // A lane is silent, so the counts may be frozen.
  static constexpr uint8_t kStale = 1;
  // The battle's last index.
  static constexpr uint8_t kLast = 2;
  static constexpr uint8_t kLost = 4;
  // The battle cannot take votes, so its countdown stands still.
  static constexpr uint8_t kClockStopped = 8;
  // The final has that Outcome.
  static constexpr uint8_t kCapped = 16;
  static constexpr uint8_t kForced = 32;
  // Voting has yet to start. The clock is stopped too.
  static constexpr uint8_t kLobby = 64;
  static constexpr uint8_t kOvertime = 128;
  // Either says that the final may lack valid votes.
  static constexpr uint8_t kInexact = kCapped | kForced;
  bool has(uint8_t flag) const { return (flags & flag) != 0; }
  bool operator==(const CutHeader&) const = default;
};

struct Tile {
  TileState state = TileState::placeholder;
  std::string name;
  // As the host sent it, for a live or held tile. A held tile shows its last frame.
  Bytes chunk;
  bool muted = false;
  wire::Since<11> since11{};
  // If the chunk follows others: those from its anchor on, whether a cut has shown them or not.
  std::vector<Bytes> earlier{};
  // For a stream: the battle's numbers for those, and then for the chunk. See common/battles/known_chunks.h.
  std::vector<uint64_t> numbers{};
};

// Without its chunks, a cut is enough for a bridge.
enum class Chunks : uint8_t { included = 0, left_out = 1, gone = 2 };

// How much CPU the encoder spends to save bits.
enum class Effort : uint8_t { lean = 0, standard = 1, high = 2 };

struct Cut {
  Media media;
  CutHeader header;
  // By seat.
  std::array<Tile, kSeats> tiles;
  Chunks chunks = Chunks::included;
  // The hosts who cannot win. From the close on, these stay the same.
  HostSet removed = 0;
  // Pictures go by these two from codec version 5 on. The winners count only in the result phase.
  HostSet winners = 0;
  // Those of `in_front()` who have no seat, with their names.
  std::vector<std::pair<HostNumber, std::string>> absent{};
  std::vector<Team> teams{};
  Style style{};
  std::string banner{};
  // By host number: the length of her side's bar, in 255ths. Empty unless it is H.264 from version 5 on.
  std::vector<uint8_t> bars{};
  // A crowded layout has the high one instead. A chain keeps the effort of its group's first cut.
  Effort effort = Effort::standard;
  std::vector<Layout> crowded{};
  // For automatic sizes. No picture depends on it.
  uint8_t top_rung = kRungs - 1;

  Effort effort_of(Layout layout) const {
    return std::ranges::count(crowded, layout) > 0 ? Effort::high : effort;
  }
  // The winners, or until there is a result, those who would win now.
  HostSet in_front() const {
    return header.phase >= Phase::result ? winners : duelcast::in_front(header.counts, ~removed, teams);
  }
  // Leaves out the hosts who came later.
  void set_teams(std::vector<Team> all) {
    teams = std::move(all);
    for (Team& team : teams) team.hosts &= only_host(header.counts.size()) - 1;
  }
  // Call it once the rest is complete. `name_of` takes a host's number.
  void name_absent(const auto& name_of) {
    const HostSet front = in_front();
    for (size_t host = 0; host < header.counts.size(); ++host) {
      if (has_host(front, host) && std::ranges::count(header.seating, host) == 0)
        absent.emplace_back(host, name_of(host));
    }
  }
};

using CutPtr = std::shared_ptr<const Cut>;

}  // namespace duelcast
