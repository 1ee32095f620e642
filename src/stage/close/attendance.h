#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_set.h>

#include "contracts/model/deadlines.h"
#include "contracts/placement/fleet.h"
#include "stage/state/roster.h"

namespace duelcast::stage {

// Whether a closing battle's voters are being heard, by its roster. This decides only how long the close
// waits: the roster's count is true whenever it comes.
//
// A voter is *missing* if it has not been heard to the end, has not said goodbye, and answers nowhere. Those
// who go missing one by one have gone. When most do so together, or a quarter of a lost edge's or a silent
// region's voters, they may be *cut off*, and the close waits for them. It then waits for the rest too, while
// some keep returning.
class Attendance {
 public:
  // All times are ages of the battle.
  using Stamp = roster::Stamp;
  struct Moment {
    Stamp now;
    Stamp zero;
    Stamp deadline;
    // The marks have reached the deadline.
    bool due = false;
    // A host is on air, and when one last was.
    bool fed = false;
    Stamp last_fed;
    // The battle's.
    CellNumber cell = 0;
    // No edge would report these if they came back.
    const absl::flat_hash_set<roster::Name>* banned = nullptr;

    Stamp last_ping() const { return zero + roster::stamp_of(deadline::kGrace - deadline::kLastTap); }
  };

  // Says whether the close need not wait for anyone.
  bool heard(const Roster& roster, const Fleet& fleet, const Moment& moment);
  // An edge has answered a call, in that life of its process.
  void answered(NodeId edge, uint64_t life, Stamp now);
  // The lost edges of missing voters. The close must call them, whether or not they watch.
  const absl::btree_set<NodeId>& sought() const { return sought_; }
  // That life is lost, and most whom it served at the end have left or are heard elsewhere.
  bool is_vacated(uint64_t life) const { return vacated_.contains(life); }
  // An edge that was lost in the last minute had somebody who has been heard nowhere since.
  bool has_stranded() const { return has_stranded_; }
  // HLS is in use, and a voter on HTTP has yet to sign off.
  bool has_players() const { return has_players_; }
  // An edge was lost while it served playlists.
  bool has_lost_players() const { return has_lost_players_; }
  // A lost edge of a region that is awaited, or none.
  NodeId silent_abroad() const { return silent_abroad_; }
  // When voters were last cut off, or one of them last came back.
  Stamp stirred() const { return stirred_; }
  // The last leader may have been waiting then.
  void inherit(Stamp waiting) {
    stirred_ = waiting;
    awaited_from_ = roster::kNoStamp;
  }

 private:
  struct Audience;
  // A time through which a lost edge has answered calls, in one life.
  struct Return {
    uint64_t life = 0;
    Stamp from;
    Stamp to;

    // Its voters have had the time to come back to it.
    bool sufficed() const;
  };

  bool is_back(const Roster& roster, const Roster::Life& lost) const;
  std::optional<Stamp> stranded(const Roster& roster, const Audience& audience, Stamp zero) const;
  std::optional<Stamp> parted(const Roster& roster, const Audience& audience, const Fleet& fleet,
                              const Moment& moment);

  void find_vacated(const Roster& roster, const Audience& audience, const Moment& moment);

  absl::flat_hash_set<uint64_t> vacated_;
  bool has_stranded_ = false;
  bool has_players_ = false;
  bool has_lost_players_ = false;
  NodeId silent_abroad_ = NodeId::none;
  absl::btree_set<NodeId> sought_;
  // When each of those last answered.
  absl::btree_map<NodeId, Stamp> answered_;
  // Since when a region has been sought in vain.
  Stamp parted_since_ = Stamp::max();
  absl::btree_map<NodeId, Return> returns_;
  Stamp stirred_ = roster::kNoStamp;
  // Those who were missed from then on are awaited, and so many still were at the last look.
  Stamp awaited_from_ = Stamp::max();
  size_t awaited_ = 0;
  bool players_were_cut_off_ = false;
};

}  // namespace duelcast::stage
