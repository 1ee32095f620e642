// Fills one thread's record. Each viewer reports through a Witness, and the owner tells the rest here.
// Anything about a battle may be told to any one recorder. Outages must be told to all.
#pragma once

#include "check/record.h"
#include "client/viewer.h"

namespace duelcast::check {

// What a vote's viewer knows of it.
struct Standing {
  // It counts for the service bar.
  bool timed = true;
  // It was tapped while the viewer's countdown showed time.
  bool timely = false;
  // When the viewer's own link first failed while it was open.
  Time link_failed = kNever;
  // See MissedVote.
  bool screen_behind = false;
  bool lossy = false;
  uint16_t round_trip_ms = 0;
  client::EdgeNumber edge = 0;
  client::Edges edges;
  // The same for all votes of one viewer.
  uint64_t voter = 0;
  // The platform sends its own votes in their battle's region.
  std::optional<Vantage> vantage{};
};

enum class Close : uint8_t { call, clock };

class Recorder {
 public:
  // `now` and `now_ms` are one moment on both clocks. `key` is the same for all recorders of a run.
  Recorder(Time now, WallMs now_ms, uint64_t key);

  // The chunk whose first frame a host captured at `captured`, one segment duration before it can be sent.
  // If it is synthetic, its frame numbers are capture times and its payloads come from the key, so any
  // recorder can tell a host's frames and their age with no list of what was sent. H.264 keeps to `size`.
  Bytes capture(const BattleId& battle, HostNumber host, const Media& media, Time captured,
                std::optional<protocol::FeedSize> size = {}) const;

  // Call it just before the battle is first asked for.
  void create(const BattleId& battle, const BattleSpec& spec, Time now);
  // The creation was answered. The time that it took does not make the close late.
  void confirm(const BattleId& battle, Time now) {
    keep_earliest(record_.battles[battle].close.confirmed, wall(now));
  }
  // One of the battle's hosts lives in that region.
  void place_host(const BattleId& battle, uint8_t region) {
    if (record_.regions.sides(region, battle).abroad()) record_.battles[battle].host_abroad = true;
  }
  // The earliest of several counts.
  void schedule_close(const BattleId& battle, Time when, Close by = Close::call);
  // A battle read with a final: its points by host number, and its `closed_ms`. Read it more than once to
  // check that it never changes. It is `exact`, or `forced` if spells made the close 60 s late.
  void read_final(const BattleId& battle, std::vector<uint64_t> points, WallMs closed_ms,
                  Outcome outcome = Outcome::exact);
  // Two more fields of such a read. The winners never change.
  void read_winners(const BattleId& battle, std::vector<std::string> hosts) {
    record_.battles[battle].close.winners.push_back(std::move(hosts));
  }
  void read_unheard_voters(const BattleId& battle, uint64_t voters) {
    record_.battles[battle].close.unheard_voters.push_back(voters);
  }
  // A battle whose result was `lost`, or never came.
  void miss_final(const BattleId& battle);
  // A segment that the named mixer made for `?mixer=N`.
  void sample(const BattleId& battle, std::string_view segment, std::string mixer);

  // For votes that no Witness sees, such as gifts. Each is told once when first sent, and once with its first
  // verdict that is not worth retrying. A duplicate is told only with its answer. All must be valid votes.
  void vote_sent(const client::Cast& cast);
  void vote_answered(Time now, const client::Cast& cast, VoteAnswer answer, const Standing& standing = {});
  Vantage vantage_of(const client::Cast& cast, const Standing& standing) const;
  // That edge has a viewer or a vote of the battle.
  void use_edge(const BattleId& battle, client::EdgeNumber edge, Time now) {
    keep_earliest(record_.battles[battle].close.edges[edge], wall(now));
  }
  // An edge that works has ignored or refused a valid client.
  void turn_away(Time now) { record_.turned_away.add(wall(now), wall(now)); }
  void dial_ignored(client::EdgeNumber edge, Time when) {
    record_.ignored_dials[edge].add(wall(when), wall(when), Record::kDialGapMs);
  }

  // For an outage, a lag or a spell: `from` is when it is in place, and `until` just before it is undone.
  // Both may be told ahead of time. A blackout must be known by the time that it ends.
  void begin_outage(Fault::Kind kind, Time from, Scope battles = {}, std::optional<uint8_t> region = {});
  void end_outage(Fault::Kind kind, Time until, const Scope& battles = {},
                  std::optional<uint8_t> region = {});

  // A stage's wall clock is off by more than clocks may differ, so the times that it states prove nothing.
  void doubt_stated_times() { believes_stated_times_ = false; }

  WallMs wall(Time time) const;
  Time time(WallMs wall) const;
  Record& record() { return record_; }

  // The rest is for Witness.

  // Whether an outage of this battle, or the 5 s after it, overlaps this span.
  bool in_outage(const BattleId& battle, Time from, Time until, Sides sides) const;
  // The part of a wait that counts for the service bar, if any does.
  std::optional<Duration> timed_part(const BattleId& battle, Time from, Time until,
                                     const Vantage& vantage) const;
  // The latest that has begun, or null.
  const Fault* last_blackout(const BattleId& battle, Time now) const;
  bool tally_is_out(const BattleId& battle, Time now) const {
    return check::tally_is_out(record_.faults, battle, wall(now));
  }
  // Verifies a segment in full if it is new here, and otherwise by its hash. Null if it cannot be read. The
  // result lasts until the next call.
  IndexRecord* receive(Time now, const BattleId& id, BattleRecord& battle, const Media& media,
                       const client::Arrival& segment);

  // How long the client's own process may have kept the input waiting that it reads now. Such bytes were not
  // sent faster.
  std::function<Duration(Time)> unread_for = [](Time) { return Duration::zero(); };

 private:
  void verify(const BattleId& id, const Media& media, std::string_view segment, IndexRecord& index);

  Time origin_;
  WallMs origin_ms_;
  uint64_t key_;
  bool believes_stated_times_ = true;
  Record record_;
};

}  // namespace duelcast::check
