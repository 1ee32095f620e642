#pragma once

#include <deque>
#include <set>

#include "load/agenda.h"
#include "load/context.h"
#include "load/roads.h"

namespace duelcast::load {

class ScriptedViewer;

// One part's viewers, and their votes wherever those go.
class ViewerPool {
 public:
  struct Seen {
    BattleNumber battle = 0;
    Layout layout;
    Index index = 0;
  };

  ViewerPool(Context& context, Share share, uint64_t key);
  ~ViewerPool();

  // Any action but those of hosts and battles.
  void perform(Time now, const Action& action);
  // Starts to load the viewers of these actions, all side by side.
  void expect(std::span<const Action> actions) const;
  // Says whether none is left.
  bool dismiss_some(Time now);
  // After the last close. Viewers on bad links leave at once, and with `overdue` so do the others.
  void wind_down(Time now, bool overdue);

  // From now on viewers travel. The arguments are as for Roads.
  void open_roads(Agenda& agenda, const std::vector<Roads::Endpoint>& parts, client::EdgeNumber own);
  // While this is set, none leaves that way.
  void keep_viewers(bool keep) { keeps_viewers_ = keep; }
  uint64_t departures() const { return departures_; }
  uint64_t welcomes() const { return welcomes_; }
  // Whether a viewer of the rank has come or gone that way.
  bool has_shared(Rank rank) const { return travelled_.contains(rank); }

  // How many have ever had a first segment.
  size_t served() const { return served_; }
  bool idle() const;
  size_t open_votes() const;
  // The newest segment of a random viewer of the part's own battles.
  std::optional<Seen> sample(Random& random) const;

 private:
  friend class ScriptedViewer;

  struct Duplicate {
    Time due;
    BulkVoter::Parcel parcel;
    std::weak_ptr<ScriptedViewer> voter;
  };

  void vote(Time now, const Action& action, ScriptedViewer& viewer);
  void dismiss(Time now, Slot slot);
  // Sends it once more later, if the scenario draws it so.
  void answered(Time now, BulkVoter::Parcel parcel, VoteAnswer answer, std::weak_ptr<ScriptedViewer> voter);
  void send_duplicates(Time now);
  bool has_road_to(client::EdgeNumber edge) const;
  // False if the viewer must dial that edge from here.
  bool book(std::weak_ptr<ScriptedViewer> viewer, client::EdgeNumber edge);
  void send_off();
  void welcome(std::string_view packed);
  bool goes_elsewhere() { return random_.chance(context_.scenario.votes.elsewhere_share); }

  Context& context_;
  uint64_t key_;
  Random random_;
  Tastes tastes_;
  ReceptionCounter receptions_;
  ReceptionCounter plain_receptions_;
  BulkVoter bulk_;
  std::deque<Duplicate> duplicates_;
  client::Alarm duplicate_alarm_;
  absl::flat_hash_map<Slot, std::shared_ptr<ScriptedViewer>> viewers_;
  // The next gift takes that ID.
  absl::flat_hash_map<BattleNumber, VoteId> last_free_ids_;
  Duration last_free_at_{};
  size_t served_ = 0;
  Agenda* agenda_ = nullptr;
  std::optional<Roads> roads_;
  std::vector<std::weak_ptr<ScriptedViewer>> booked_;
  client::Alarm departure_{context_.network, [this](Time) { send_off(); }, client::Alarm::at_once};
  std::set<Rank> travelled_;
  bool keeps_viewers_ = false;
  uint64_t departures_ = 0;
  uint64_t welcomes_ = 0;
};

}  // namespace duelcast::load
