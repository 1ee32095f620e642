// What an edge tells a battle's shard of its voters. See stage/state/roster.h.
#pragma once

#include <absl/container/inlined_vector.h>

#include <limits>
#include <utility>
#include <vector>

#include "base/number_set.h"
#include "base/time.h"
#include "base/wire_sparse.h"
#include "contracts/messages/basics.h"
#include "contracts/model/ids.h"
#include "contracts/placement/fleet.h"

namespace duelcast::roster {

// An edge pings a voter that has said nothing for this long, and takes it for silent after the second span.
inline constexpr Duration kQuiet = 9s;
inline constexpr Duration kPongWait = 1500ms;
// It reports at least this often while it has voters.
inline constexpr Duration kReportEvery = 2500ms;
// The same once no screen shows time any more.
inline constexpr Duration kReportAtEnd = 750ms;
// Voters whose sockets end within this time may have been cut off together.
inline constexpr Duration kTogether = 6500ms;
// Fewer could all be on bad links of their own.
inline constexpr size_t kFewVoters = 4;
// One who was last heard this long before zero has gone for reasons of its own.
inline constexpr Duration kRecent = 60s;
// One who votes over HTTP counts as watching for this long.
inline constexpr Duration kVotedLately = 15s;

// Whether the edges of a battle that was created in that format number its voters, and list only some names.
constexpr bool is_numbered(Format created_in) { return created_in >= 11; }

// An edge gives each run that it counts the next of these, from 1 on.
using Number = uint64_t;

// A keyed hash of a token's `sub`, or else of the token. Nobody can aim for one.
using Name = uint64_t;

// A roster that has been halved so often keeps only the lowest names.
inline bool is_kept(Name name, uint8_t halvings) { return name <= UINT64_MAX >> halvings; }

// In a report, times are on the clock of its edge. In the roster they are ages of the battle.
using Stamp = std::chrono::duration<int32_t, std::milli>;
inline constexpr Stamp kNoStamp{std::numeric_limits<int32_t>::min() / 2};
constexpr Stamp stamp_of(Duration age) { return std::chrono::floor<Stamp>(age); }
// The roster's times are late by their report's way, so those from two edges have no order within this.
inline constexpr Stamp kReportDelay = 500ms;

// Most fields of a plain voter are empty, so from format 11 on they take no room.
void write_sparsely(wire::Writer& writer, const auto& value) {
  writer.format() >= 11 ? put_sparse(writer, value) : writer.put_fields(value);
}
void read_sparsely(wire::Reader& reader, auto& value) {
  reader.format() >= 11 ? get_sparse(reader, value) : reader.get_fields(value);
}

// A Stamp in a message or on disk.
struct When {
  int32_t ms = kNoStamp.count();

  Stamp operator*() const { return Stamp(ms); }
  explicit operator bool() const { return **this != kNoStamp; }
  void set(Stamp stamp) { ms = stamp.count(); }
  void shift(Stamp by) { ms += *this ? by.count() : 0; }
  bool operator==(const When&) const = default;
};

// One client's run at one edge. Its runs at other edges, and under other names, have the same `id`.
struct Visit {
  // One that `came_late` has seen no time at this edge, and one that has `signed_out` goes on there as a
  // spectator with no vote open. Neither says anything of its other runs.
  enum class State : uint8_t { open, came_late, signed_out, signed_off, left };

  uint64_t id = 0;
  State state = State::open;
  // It is among the runs of its Entry and Summary. Otherwise it only serves to clear the client's others.
  bool counted = false;
  // Over HTTP: when it last voted, opened HLS or signed off.
  When used{};
  // It has only fetched segments for a moment, and named no visit, as a page does for a preview.
  bool glance = false;
  wire::Since<11> since11{};
  // Of a run that is counted.
  Number number = 0;

  // Overtime takes that back.
  bool cleared_for_now() const { return state != State::open && state != State::left; }
  void reopen() {
    if (cleared_for_now()) state = State::open;
  }
  bool operator==(const Visit&) const = default;

  void write(wire::Writer& writer) const { write_sparsely(writer, *this); }
  void read(wire::Reader& reader) { read_sparsely(reader, *this); }
};

// Nearly every name has one, and a walk through a roster should not miss the cache for it.
struct Visits : absl::InlinedVector<Visit, 1> {
  using InlinedVector::InlinedVector;

  void write(wire::Writer& writer) const {
    writer.put<uint64_t>(size());
    for (const Visit& visit : *this) writer.put(visit);
  }
  void read(wire::Reader& reader) {
    clear();
    for (auto left = reader.get<uint64_t>(); left > 0; --left) reader.get(emplace_back());
  }
};

// All that one edge knows of one name.
struct Entry {
  // Of its sockets there. `answered` is `here`, after a pong to the last ping of the close.
  enum class State : uint8_t { none, here, answered, silent, left };
  enum Flag : uint16_t {
    // It has answered the last ping, and its votes until then are decided.
    kThrough = 1,
    // Only from edges of 0.9.0: a socket that resumed its run was cleared.
    kLeftAfterMove = 2,
    kSignedOffAfterMove = 4,
    // It has used HTTP, it has opened HLS, and it has signed off over HTTP.
    kHttp = 8,
    kPlayer = 16,
    kHttpSignedOff = 32,
    // At another edge, its client would name the battle even with no vote to send.
    kTraceable = 64,
    // It needs a new token to move, and would then have another name.
    kRenews = 128,
    // Its first run there went on from another connection.
    kResumed = 256,
    // It has not just joined and stayed: it has moved, used HTTP or a second socket, or gone missing.
    kSingled = 512,
    // From format 12 on: a ban has ended a visit, of which its client may know nothing.
    kBanned = 1024,
  };
  // So that one token cannot fill the roster.
  static constexpr size_t kMostVisits = 32;

  State state = State::none;
  uint16_t flags = 0;
  // The runs that it began there, how many of those are cleared, and how many of these by the last ping.
  uint32_t runs = 0;
  uint32_t cleared = 0;
  uint32_t signed_off = 0;
  When came;
  // If it is silent, it vanished between these two. If it has left, it did so at the first.
  When heard;
  When missed;
  // If it came from another connection: when it last had a picture there.
  When pictured;
  // Over HTTP.
  When voted;
  wire::Since<10> since10{};
  Visits visits{};
  wire::Since<11> since11{};
  // The name of its token's `sub`, by which it can be banned, unless that is its own.
  Name person = 0;

  bool has(Flag flag) const { return (flags & flag) != 0; }
  // By an edge whose own sample has been halved so often.
  bool is_listed(Name name, uint8_t sample) const { return has(kSingled) || is_kept(name, sample); }
  bool connected() const { return state == State::here || state == State::answered; }
  // Voting goes on, so only those who have left can have no timely vote.
  void reopen() {
    cleared -= std::exchange(signed_off, 0);
    flags &= ~(kThrough | kSignedOffAfterMove | kHttpSignedOff);
    if (state == State::answered) state = State::here;
    for (Visit& visit : visits) visit.reopen();
  }
  // It is one run that has joined and stayed. The log learns of its last answer by its number alone.
  bool is_plain() const { return !has(kSingled) && connected() && visits.size() == 1 && visits[0].counted; }

  void write(wire::Writer& writer) const { write_sparsely(writer, *this); }
  void read(wire::Reader& reader) { read_sparsely(reader, *this); }
};

// One socket's stay at an edge, while it watches and may not vote. Only battles from format 10 have these.
struct Spectator {
  // A life lists so many. A later one takes the place of one who has gone.
  using Place = uint16_t;
  static constexpr Place kPlaces = 1024;

  uint64_t visit = 0;
  When came;
  When went{};
};

// Of one life. The counts are of all its runs, whether or not their names are kept.
struct Summary {
  uint64_t began = 0;
  // Those that were no further voter: a resume that no visit ties to its last run.
  uint64_t repeats = 0;
  // The two kinds of clearing. Overtime voids the second.
  uint64_t left = 0;
  uint64_t signed_off = 0;
  // When an HLS player last asked for a playlist.
  When polled;
  // Most voters of the edge, of all its battles, are silent.
  bool deaf = false;
  // A voter who is answering has yet to be heard to the end.
  bool busy = false;
  // Its clearings are of the battle's overtime.
  bool overtime = false;
  wire::Since<10> since10{};
  // These can become voters while the edge is cut off: the sockets that only watch, and whoever uses HTTP.
  uint32_t spectators = 0;
  bool serves_http = false;
  // No screen shows time any more.
  bool past_taps = false;
  // The edge is short of CPU, and has yet to hear many of its voters to the end. Their votes may lie unread.
  bool behind = false;

  void write(wire::Writer& writer) const { write_sparsely(writer, *this); }
  void read(wire::Reader& reader) { read_sparsely(reader, *this); }
};

// A voter's number at another edge, or in an earlier run, as its pass proves.
struct Pass {
  uint64_t life = 0;
  Number number = 0;
};

// What has become of a life's numbers. Each set has those whose last change was that one.
struct Numbers {
  // The highest so far. A new one is open.
  Number given = 0;
  NumberSet reopened{};
  NumberSet heard{};
  // These two are final. One that is withdrawn was no voter's.
  NumberSet left{};
  NumberSet withdrawn{};
  // Each new number takes the place of that pass.
  std::vector<std::pair<Number, Pass>> moves{};
  // The visits of new numbers whose clients take no pass, in rising order.
  std::vector<std::pair<Number, uint64_t>> passless{};
  wire::Since<12> since12{};
  // The same for visits over HTTP, which have a number at each edge that they call.
  std::vector<std::pair<Number, uint64_t>> http{};
};

// A *life* is a time in which one process of an edge keeps a battle's voters. Each of its reports has all
// changes since the one that it comes `after`, so any may be lost, late or repeated.
struct Report {
  BattleId battle;
  NodeId edge = NodeId::none;
  uint64_t life = 0;
  uint64_t number = 0;
  When now;
  Summary summary;
  std::vector<std::pair<Name, Entry>> entries{};
  // Each node that gets it adds its sender, and the answer goes back that way.
  std::vector<NodeId> way{};
  wire::Since<10> since10{};
  std::vector<std::pair<Spectator::Place, Spectator>> spectators{};
  wire::Since<11> since11{};
  uint64_t after = 0;
  // The last that was answered. A log that lacks it has gone back.
  uint64_t saved = 0;
  Numbers numbers{};
  // See Entry::is_listed.
  uint8_t sample = 0;
};

// The log has that report.
struct Reported {
  BattleId battle;
  uint64_t life = 0;
  uint64_t number = 0;
  uint8_t halvings = 0;
  std::vector<NodeId> way{};
};

// From a leader that doubts its cell's wall clocks, to the edge of a life in the battle's roster.
struct AskStamp {
  static constexpr uint16_t kType = 244 | kNotice;
  static constexpr Format kSince = 10;
  BattleId battle;
  uint64_t life = 0;
};
// There is none if that life is over.
struct StampTold {
  static constexpr uint16_t kType = 245 | kReply;
  static constexpr Format kSince = 10;
  BattleId battle;
  uint64_t life = 0;
  When now;
};

void send_back(auto& outbox, auto reported) {
  if (reported.way.empty()) return;
  const NodeId to = reported.way.back();
  reported.way.pop_back();
  outbox.send(to, std::move(reported));
}

}  // namespace duelcast::roster
