// The rules by which a shard applies an entry. An entry keeps those of its own format, also where that keeps
// a bug, since replicas would differ otherwise.
#pragma once

#include "base/format.h"

namespace duelcast::stage {

struct EntryRules {
  Format format = kFormat;

  bool audits_lanes = format >= 2;
  bool declines_votes_after_the_close = format >= 3;
  // `end` leaves the result on air if a next battle follows.
  bool end_waits_for_next = format >= 4;
  bool dates_cuts = format >= 4;

  bool awaits_ledgers = format >= 5;
  bool dates_changes = format >= 5;
  bool numbers_follow_the_clock = format >= 5;
  bool notices_forgotten_hosts = format >= 6;
  bool orders_feeds_by_date = format >= 6;

  bool has_roster = format >= 9;
  bool has_chronicle = format >= 9;
  bool has_revisions = format >= 9;
  bool keeps_late_results = format >= 9;
  bool keeps_removals = format >= 9;
  bool parts_gifts_from_votes = format >= 9;

  bool counts_visits = format >= 10;
  bool closes_futile_lobbies = format >= 10;
  bool keeps_every_post = format >= 10;
  bool recalls_closes = format >= 10;
  bool records_every_change = format >= 10;
  bool reserves_next = format >= 10;

  // No edge reports the voters of a roster that lacks visits, so its count could be too low.
  bool states_voters_only_by_visits = format >= 11;
  // A time of the close that moves makes a new version.
  bool tells_later_closes = format >= 11;
  bool notices_lost_voters = format >= 11;
  bool knows_devices = format >= 11;
  bool counts_liftings = format >= 11;

  // What becomes of a chunk depends on its seat's queue alone, and on nothing that an outline leaves out.
  bool goes_by_queues = format >= 12;
  bool notices_two_backups = format >= 12;
  bool doubts_each_lane_apart = format >= 12;
  // Also one that is named after `end`.
  bool late_next_keeps_the_result = format >= 12;
};

}  // namespace duelcast::stage
