#pragma once

#include <map>
#include <span>

#include "base/wire.h"
#include "contracts/model/battle.h"

namespace duelcast {

// The votes of a battle that one leader of a lane has counted in one spell. If a whole cell returns with old
// disks, its next reign begins before the end of one that the stage has seen.
struct Reign {
  // Random, and never 0.
  uint32_t id = 0;
  // The battle's position in the lane at its start.
  uint64_t from = 0;
};

// The one that counted the point at that position, or 0 if that is no longer known.
inline uint32_t reign_at(std::span<const Reign> reigns, uint64_t position) {
  const auto after = std::ranges::lower_bound(reigns, position, {}, &Reign::from);
  return after == reigns.begin() ? 0 : std::prev(after)->id;
}

// One lane's committed points for one battle. Reports may repeat or come out of order.
struct LaneReport {
  enum class State : uint8_t {
    open,
    sealed,
    // Votes that the lane had committed are gone.
    lost,
    // Not sealed, but out of room for the battle's IDs.
    full,
    // Sealed, by a stage that said what the final is. One whose log has gone back takes that over.
    exact,
    capped,
    forced,
  };
  uint64_t serial = 0;
  State state = State::open;
  // By host number. It may be shorter than the roster.
  std::vector<Points> points;
  // The newest, in their order.
  std::vector<Reign> reigns{};

  bool sealed() const { return state == State::sealed || state >= State::exact; }
};

// How many gifts a lane has refused for good in one battle, as when the platform withdraws them. They change
// no points, so only this shows that a lane which has gone back has forgotten some.
struct Withdrawals {
  uint64_t count = 0;
  // The newest, with positions that count these gifts.
  std::vector<Reign> reigns{};
};
// By serial, for the battles of some reports that have any.
using WithdrawalsOf = std::map<uint64_t, Withdrawals>;

// Reports travel, and lie in the stage's log, encoded one after another. Throws Refusal if they are
// malformed.
void for_each_report(const Bytes& reports, auto visit, Format format = kFormat) {
  LaneReport report;
  for (wire::Reader reader(reports); !reader.rest().empty();) {
    reader.in_format(format).get(report);
    visit(std::as_const(report));
  }
}

// Every vote is worth a point at least, so a battle's points in a lane tell how many of its IDs they cover.
inline uint64_t position_of(std::span<const Points> points) {
  uint64_t position = 0;
  for (const Points& host : points) position += host.total();
  return position;
}

// What the platform's call said, if one closed the battle.
struct Ending {
  std::optional<HostNumber> forfeit;
  bool taken_down = false;
};

// How far a stage has taken a battle's votes from a lane.
struct Standing {
  // The final is capped. A lane that has answered `full` then goes on doing so.
  static constexpr uint8_t kCapped = 1;
  // Whether the close ran out of time. Neither is set before lane format 6, or while a lane is unheard.
  static constexpr uint8_t kInTime = 2;
  static constexpr uint8_t kForced = 4;
  // From a stage that may have gone back, for a battle that it has taken down. The lane's leader raises the
  // position over the votes that may have been acknowledged, and logs the seal without this flag.
  static constexpr uint8_t kOrAsAnswered = 128;

  Poll poll;
  uint64_t position = 0;
  // Of a seal.
  uint8_t flags = 0;
  // The Reign that counted its last point, or 0.
  uint32_t reign = 0;
  wire::Since<9> since9{};
  // Of a seal, once no lane is unheard. A stage whose log has gone back takes them over.
  std::optional<HostSet> winners{};
  wire::Since<10> since10{};
  // Its forfeit goes with the winners. A take-down may come in any later seal.
  Ending ending{};

  // Whether a lane that has come this far did so with other votes.
  bool contradicts(std::span<const Reign> reigns) const {
    const uint32_t other = reign_at(reigns, position);
    return reign != 0 && other != 0 && other != reign;
  }
};

// The lane takes no new ID of the battle in this round any more. It forwards each to one of these lanes, by
// its hash under `key`. If there are none, the battle is capped there.
//
// Edges send their votes in round 0. A lane gets those of a later round only from lanes that lack them and
// take no new ID themselves, so it can take them although it has shut the rounds before.
struct Spill {
  // A flag on a round: its votes are only looked up, and none counts anew.
  static constexpr uint32_t kLookOnly = 1U << 31U;

  Poll poll;
  std::vector<LogId> to;
  uint64_t key = 0;
  uint32_t round = 0;
  uint32_t to_round = 0;
  // The hosts whom the battle's lanes are all known to refuse. See Bar.
  uint32_t barred = 0;
  // Of a cap: every lane has logged it. Until then new IDs get no answer, so that none counts after a `full`.
  bool everywhere = false;
};

// Hosts who take no new votes, one bit each.
struct Bar {
  Poll poll;
  uint32_t hosts = 0;
  wire::Since<10> since10{};
  // Battle::added_ms. The lane only keeps it, for a stage whose log has gone back.
  uint32_t added_ms = 0;

  bool operator==(const Bar&) const = default;
};

// What a stage asks of a lane. Each order states a committed fact, so it may come late, or twice.
struct LaneOrders {
  // The battle has closed there. The IDs beyond are not in the final.
  std::vector<Standing> seal;
  // The stage has more than was reported. Either the report was old, or the lane has lost votes.
  std::vector<Standing> audit;
  std::vector<Poll> expire;
  // Every battle of the shard with a lower serial has expired.
  std::vector<Poll> forget_below;
  std::vector<Bar> bar;
  // The shard has another epoch now. A battle that is still open loses its votes, and any other expires.
  std::vector<Poll> abandon;
  std::vector<Spill> spill;

  bool empty() const {
    return seal.empty() && audit.empty() && expire.empty() && forget_below.empty() && bar.empty() &&
           abandon.empty() && spill.empty();
  }
};

}  // namespace duelcast
