// What the clients of one thread sent and received, reduced to what the promises need. Records merge in any
// order, across threads and machines, so all their times are wall times.
#pragma once

#include <absl/container/btree_map.h>

#include "check/pleas.h"
#include "check/spans.h"
#include "check/timings.h"
#include "contracts/model/battle.h"
#include "contracts/model/cut.h"

namespace duelcast::check {

// Points or viewers over time, by host, in steps of kStepMs.
struct Series {
  static constexpr WallMs kStepMs = 10;

  // The key is the step times 256, plus the host.
  absl::btree_map<uint64_t, uint64_t> amounts;

  void add(WallMs at, HostNumber host, uint64_t amount) { amounts[at / kStepMs * 256 + host] += amount; }
  void merge(const Series& other);
};

// The first copy of one layout's segment.
struct Copy {
  Layout layout;
  uint32_t hash = 0;

  bool operator==(const Copy&) const = default;
};

struct IndexRecord {
  CutHeader header;
  WallMs first_received = 0;
  // The latest receipt whose 3 s count back from itself, or 0. The others count back from the cut.
  WallMs fresh_at = 0;
  // The first receipt of its bridge, or 0.
  WallMs first_bridged = 0;
  // The earliest that it can have been cut: the header's time, if what the clients saw bears that out.
  WallMs cut_from = 0;
  // The next four are not merged. The latest that it can have been cut, likewise.
  WallMs cut_by = 0;
  // When it would have been cut if every earlier index had been as soon as its chunks were sent.
  WallMs paced = 0;
  // The first frame number of each live tile.
  std::vector<uint32_t> live_frames;
  // A digest of the hosts' frames that were verified, which spares the other layouts that work.
  uint64_t pictures = 0;
  std::vector<Copy> copies;
  // The edge of the receipt at `fresh_at`.
  uint32_t fresh_edge = 0;
};

// A segment fetched from a named mixer.
struct Sample {
  Index index = 0;
  Copy copy;
  std::string mixer;
};

// A vote that was tapped while its viewer's countdown showed time, and answered closed.
struct MissedVote {
  // Rounded up to Plea::kStepMs, so that votes which fared alike share one entry.
  WallMs tapped = 0;
  // When the viewer's own link first failed while it was open.
  WallMs link_failed = kStillOpen;
  // The viewer's own link had put its screen over 4 s behind.
  bool screen_behind = false;
  bool lossy = false;
  uint16_t round_trip_ms = 0;
  // The edge that it was first sent to, and all that the viewer knew.
  uint32_t edge = 0;
  std::vector<uint32_t> edges;

  auto operator<=>(const MissedVote&) const = default;
};

// Its times are 0 if unknown.
struct CloseRecord {
  // When the battle's creation was answered.
  WallMs confirmed = 0;
  // When its own clock should close it, and when a call was made to.
  WallMs timed = 0;
  WallMs called = 0;
  // As the system states it.
  WallMs stated = 0;
  WallMs first_closed_answer = 0;
  // When the last vote that was answered as saved was first sent.
  WallMs last_saved_sent = 0;
  std::map<MissedVote, uint64_t> missed;
  // The same, by voter.
  std::map<uint64_t, uint64_t> short_voters;
  // Some viewer's own link was in trouble, or it lost its connection.
  bool voter_fell_silent = false;
  // As each read of the final gave them.
  std::vector<Outcome> outcomes;
  std::vector<std::vector<std::string>> winners;
  std::vector<uint64_t> unheard_voters;
  // While a vote on a working link waited over 1 s.
  Spans slow_votes;
  // When each edge first had one of the battle's viewers or votes.
  std::map<uint32_t, WallMs> edges;
  // By edge, from its last word to a viewer until an overdue next one, or the first of another edge.
  std::map<uint32_t, Spans> silences;
  // When each other region first had one of the battle's viewers or voters.
  std::map<uint8_t, WallMs> voters_abroad;

  void merge(const CloseRecord& other);
};

struct BattleRecord {
  absl::btree_map<Index, IndexRecord> indexes;
  // Copies that were compared, and then dropped from `indexes`.
  uint64_t pruned_copies = 0;
  std::vector<Sample> samples;
  // Points of distinct votes: when first sent, and when first answered as saved.
  Series sent;
  Series saved;
  // Points that were answered as not counted, by host.
  Series rejected;
  // When viewers who had seen the voting were shown the final. In place of the host it has their region.
  Series finals_shown;
  // Every final that was read over HTTP, by host.
  std::vector<std::vector<uint64_t>> finals;
  Pleas pleas;
  // When runs ended without their last segment, on a link in trouble or in an outage.
  std::map<WallMs, uint64_t> cut_short;
  // When the battle was first asked for, and with what, or 0 if unknown.
  WallMs created = 0;
  uint32_t voting_ms = 0;
  uint16_t segment_ms = 0;
  CloseRecord close;
  bool host_abroad = false;
  // With regions: of its viewers at home, whose limit depends on the battle.
  Histogram camera_to_screen;

  bool anybody_abroad() const { return host_abroad || !close.voters_abroad.empty(); }
};

struct Regions {
  // By stage cell. Empty for a fleet of one region.
  std::map<CellNumber, uint8_t> of_cells;
  // Between any two.
  uint16_t round_trip_ms = 0;

  Sides sides(uint8_t viewer, const BattleId& battle) const;
};

struct Record {
  static constexpr WallMs kDialGapMs = 100;

  Scores scores;
  // Of the viewers who live in their battle's region.
  Timings timings;
  std::map<BattleId, BattleRecord> battles;
  std::vector<Fault> faults;
  // When an edge that works turned a valid client away.
  Spans turned_away;
  // By edge: when it did not answer a dial, whether or not it worked. A span begins and ends with such a
  // dial, and has one in every kDialGapMs.
  std::map<uint32_t, Spans> ignored_dials;
  // Runs that brought a segment. In place of the host it has 0 for their beginnings, and 1 for their ends.
  Series runs;
  // Distinct votes.
  uint64_t votes_sent = 0;
  uint64_t votes_answered = 0;
  uint64_t votes_counted = 0;
  uint64_t segments_received = 0;
  uint64_t bridges_received = 0;
  uint64_t bytes_received = 0;
  Regions regions;
  // Of the other viewers, by the region where they live.
  std::map<uint8_t, Timings> abroad;

  Timings& timings_of(Sides sides) { return sides.abroad() ? abroad[sides.viewer] : timings; }
  void merge(Record other);
};

// Adds a copy to what is known of its index, and says whether its bytes are new. Other bytes for a known
// layout are a violation.
bool add_copy(const BattleId& battle, IndexRecord& index, const Copy& copy, Scores& scores);
// For the times where 0 means unknown.
void keep_earliest(WallMs& kept, WallMs other);
// Such as "segment 12 of 5e1c...", for messages.
std::string describe(const BattleId& battle, Index index);

}  // namespace duelcast::check
