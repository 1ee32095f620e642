#pragma once

#include "fleet/joining/spares.h"
#include "fleet/joining/voting.h"
#include "fleet/joining/watch.h"

namespace duelcast::joining {

// The part of a machine that writes editions, while its edition names it as a keeper. Keepers tell each other
// all that they hear, and any of them may write. There is no election: each leaves a change to the earlier
// ones for a while, and the vote settles a clash.
class Keeper {
 public:
  explicit Keeper(Exchange& exchange) : exchange_(exchange), proposer_(exchange) {}

  // Hears each answer to its calls of other keepers.
  std::function<void(const Answer&)> on_answer = [](const Answer&) {};

  // Also for the first, with none before it.
  void on_edition(const Edition& before);
  // Takes any call's card, and gives whether it is a keeper's. That one's report is then heard here, and must
  // not be passed on.
  bool meet(const Card& card, const Report& report = {});
  // In each period, with what has come from below.
  void tick(Report report);

  // Another keeper that is in touch, if there is one.
  std::optional<Peer> any_other() const;
  bool has_seat() const { return watch_.has_value(); }
  const std::map<std::string, double>& use() const { return watch_.value().use(); }

 private:
  // Keepers know each other by name, so they find a quorum even if all have new addresses.
  struct Contact {
    Card card;
    Time heard;
  };

  std::vector<Peer> peers() const;
  void greet(const Peer& peer, Report report = {});
  // With this one.
  std::vector<Seat> present() const;
  // The keepers before this one that could write.
  size_t rank() const;
  bool is_in_place(const Peer& keeper) const;
  bool may_write() const;
  void look_for_others(bool has_quorum);
  void inspect_if_due(const std::vector<std::string>& lost);
  void write_if_due();
  void propose(Diff diff, uint64_t reasons);

  Exchange& exchange_;
  Proposer proposer_;
  std::optional<Watch> watch_;
  std::map<std::string, Contact> contacts_;
  Numbers heard_from_keepers_;
  uint64_t searches_ = 0;
  bool writing_ = false;
  // What the last inspection has found. It holds for a moment, and only while no member moves.
  Moves moves_;
  Time moves_until_;
  uint64_t reseatings_ = 0;
  Time next_inspection_;
  Time edition_at_;
  Time due_since_ = kNever;
  // A hash of changes of which none could be made, and when to try them again.
  uint64_t stuck_ = 0;
  Time stuck_until_;
};

}  // namespace duelcast::joining
