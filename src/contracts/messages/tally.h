// What the tally says to other nodes. A changed format takes a new type number.
#pragma once

#include <map>

#include "contracts/messages/basics.h"
#include "contracts/messages/lane_report.h"
#include "contracts/model/answer_list.h"
#include "contracts/placement/fleet.h"

namespace duelcast::tally {

// To a lane's leader, or to a relay or a stage member that passes them on. See ways.h.
struct Votes {
  static constexpr uint16_t kType = 300 | kNotice;
  uint64_t request = 0;
  LogId lane;
  // See vote_batch.h.
  Bytes batch;
  // Votes have waited on this way, so many may have come by another too. The lane logs only those it lacks.
  bool slow = false;
  // The sender has also given it to another node.
  bool copy = false;
  // See Line.
  uint64_t spilled = 0;
  uint32_t round = 0;
};
struct Answers {
  static constexpr uint16_t kType = 301 | kReply;
  uint64_t request = 0;
  // One for each vote. None means that this node no longer has the batch, as when it does not lead.
  std::vector<VoteAnswer> answers;
  wire::Since<11> eleven{};
  // How much sooner they would have come without the waits for their stage. Fewer votes would not shorten
  // those, so they must not shrink a window.
  uint32_t held_ms = 0;

  static Answers of(uint64_t request, std::vector<VoteAnswer> answers, Duration held) {
    return {request, std::move(answers), {}, static_cast<uint32_t>(held / 1ms)};
  }
  Duration held() const { return 1ms * held_ms; }

  void write(wire::Writer& writer) const {
    writer.put(request);
    if (writer.format() >= 11) writer.put(held_ms);
    write_answers(writer, answers);
  }
  void read(wire::Reader& reader) {
    reader.get(request);
    if (reader.format() >= 11) reader.get(held_ms);
    read_answers(reader, answers);
  }
};

// A shard and a lane that share a battle. No others talk.
struct Pair {
  LogId shard;
  LogId lane;

  auto operator<=>(const Pair&) const = default;
};

// The votes that share batches, and so wait for each other. A battle that has spilled has lines of its own,
// since it also needs other cells.
struct Line {
  Pair pair;
  // That battle's serial, or 0.
  uint64_t spilled = 0;
  // See Spill.
  uint32_t round = 0;

  auto operator<=>(const Line&) const = default;
};

// From a stage node to the members of a tally cell. It replaces the sender's last, and brings all counts of
// the pairs that are new in it.
struct Watch {
  static constexpr uint16_t kType = 310;
  std::vector<Pair> pairs;
};
// Asks any replica for all its counts of lanes whose leader is silent.
struct Recount {
  static constexpr uint16_t kType = 311;
  std::vector<LogId> lanes;
};
// A stretch of a lane's log, as it bears on one shard.
struct Reach {
  Pair pair;
  // 0 if it starts at the beginning.
  uint64_t after = 0;
  uint64_t index = 0;
};
// A battle holds or gets more votes than a cell should take from one.
struct Outgrown {
  // With `refusing`, it is so far beyond its room that new IDs are told to retry. That is said until it ends.
  enum class Cause : uint8_t { room, rate, refusing };
  Pair pair;
  uint64_t serial = 0;
  // The one in which the lane takes new IDs. See Spill.
  uint32_t round = 0;
  Cause cause = Cause::room;
};
// Whether a cell from which a battle has spilled has room for it now.
struct Vacancy {
  Pair pair;
  uint64_t serial = 0;
  uint32_t round = 0;
  bool room = false;
  // The lane has logged a cap, and waits to hear that all have.
  bool waits = false;
};
// What a lane has done on a shard's orders. A log that has gone back may not know of them.
struct Obeyed {
  struct Item {
    uint64_t serial = 0;
    bool expired = false;
    // See Bar and Spill.
    uint32_t barred = 0;
    uint32_t shut_rounds = 0;
    // See Standing.
    std::optional<HostSet> winners{};
    wire::Since<10> since10{};
    Ending ending{};
    // See Bar.
    uint32_t added_ms = 0;
  };
  uint64_t forgotten_below = 0;
  // In rising order, without those that have had no such order.
  std::vector<Item> items;
  wire::Since<10> since10{};
  // How long ago this member asked for its last lease from the shard, if it has had one.
  std::optional<uint64_t> leased_ms_ago{};
  wire::Since<11> since11{};
  // As that lease had it, or as the lane has logged it, if that is more.
  uint64_t roster_reports = 0;
  // The lane's last vote came at least so long ago, by a boot clock. One that has stood still only makes it
  // less.
  uint64_t without_votes_ms = 0;
  wire::Since<12> since12{};
  // The lane has been elected by all from copies of its folders, and the shard may not have heard it since.
  bool from_backup = false;
  // When that last happened, or 0. A shard that has heard of it may go back again.
  WallMs restored_ms = 0;

  Item of(uint64_t serial) const {
    const auto found = std::ranges::lower_bound(items, serial, {}, &Item::serial);
    return found != items.end() && found->serial == serial ? *found : Item{serial, serial < forgotten_below};
  }
};
struct Counts {
  static constexpr uint16_t kType = 312;
  // A watcher hears from a tally node at least this often.
  static constexpr Duration kHeartbeat = 200ms;
  struct Group {
    Reach reach;
    // Of each battle that has changed in that stretch. See for_each_report.
    Bytes reports;
    // Only with all the counts of a member that leads the lane or follows its leader.
    std::optional<Obeyed> obeyed{};
    wire::Since<12> since12{};
    WithdrawalsOf withdrawals{};
  };
  // Many votes wait for these counts to be confirmed.
  bool urgent = false;
  // The lanes that the sender leads, and whose counts are current with this message.
  std::vector<LogId> leading;
  std::vector<Group> groups;
  // Lanes of a Recount whose cell has been founded anew.
  std::vector<LogId> lost;
  // Lanes of a Recount in which the sender is current, with their leaders.
  std::vector<std::pair<LogId, NodeId>> following;
  std::vector<Outgrown> outgrown;
  std::vector<Vacancy> vacancies;
};
// The shards have committed these counts, except as the orders say.
struct Confirm {
  static constexpr uint16_t kType = 313;
  struct Item {
    Reach reach;
    LaneOrders orders;
    // Only if the counts came with Obeyed, which had every bar and spill but the spills of these battles, by
    // serial. See Briefing.
    std::optional<std::vector<uint64_t>> unspilled{};
  };
  std::vector<Item> items;
};
// From a tally node that leads a lane to its watchers, with each heartbeat. See Leases.
struct AskLease {
  static constexpr uint16_t kType = 350 | kNotice;
  static constexpr Format kSince = 10;
  static constexpr Duration kLength = 850ms;
  // By the sender's clock.
  uint64_t asked_us = 0;
};
// It is for the pairs that the sender watches, but for those in which the shard has yet to hear the lane.
struct Lease {
  static constexpr uint16_t kType = 351 | kReply;
  static constexpr Format kSince = 10;
  uint64_t asked_us = 0;
  std::vector<Pair> unheard{};
  wire::Since<11> since11{};
  // By shard: how many reports of voters its log has. A lane tells that back after the stage's restart.
  std::map<LogNumber, uint64_t> roster_reports{};
};
// These battles' votes have found no way from a lane to the next for a second. The lane's leader says so to
// its watchers, and to its followers, who tell theirs.
struct NoWay {
  static constexpr uint16_t kType = 352 | kNotice;
  static constexpr Format kSince = 10;
  static constexpr Duration kAfter = 1s;
  std::vector<Poll> polls;
};
// From a stage node to a lane's leader, or to a follower that passes it on. It may be lost.
struct Orders {
  static constexpr uint16_t kType = 314;
  LogId lane;
  LaneOrders orders;
};
// The answer to an order that was not needed: the lane takes no new votes for these hosts.
struct Barred {
  static constexpr uint16_t kType = 332;
  LogId lane;
  Bar bar;
};
// The answer to a seal with winners or a take-down that was not needed.
struct Sealed {
  static constexpr uint16_t kType = 339;
  LogId lane;
  Poll poll;
  wire::Since<10> since10{};
  bool taken_down = false;
};
// Any member in which a lane works answers this.
struct Probe {
  static constexpr uint16_t kType = 316 | kNotice;
};
struct Working {
  static constexpr uint16_t kType = 317 | kReply;
};
// From a stage node, whose logs may have gone back, to a member that is current in the lane.
struct AskSerials {
  static constexpr uint16_t kType = 318;
  uint64_t request = 0;
  LogId lane;
};
struct SerialsTold {
  static constexpr uint16_t kType = 319;
  uint64_t request = 0;
  LogId lane;
  // The lane has never had this serial or a higher one from the asker's cell.
  uint64_t unused = 0;
  // For each of that cell's shards: the lane takes no votes under a lower serial.
  std::vector<Poll> forgotten_below{};
};
// Every few seconds from a lane's leader to each shard that it keeps anything of. Orders say what may go.
struct Holdings {
  static constexpr uint16_t kType = 315 | kNotice;
  Pair pair;
  uint64_t forgotten_below = 0;
  // The battles that have not expired.
  std::vector<uint64_t> serials;
};

}  // namespace duelcast::tally
