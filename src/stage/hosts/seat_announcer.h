#pragma once

#include "common/feeds/seats.h"
#include "stage/state/shard_state.h"

namespace duelcast::stage {

// Tells the ingest nodes who is seated, and what the shard knows of her devices, at each change and about
// once a second. See common/feeds/seats.h.
class SeatAnnouncer : public Observer {
 public:
  SeatAnnouncer(Node& node, const ShardState& state);

  void on_change(const Staged& staged) override;
  void on_cut(const Staged& staged) override;

 private:
  void tell(seats::Key key, const seats::Notices::Item& notice);
  void tell_past_devices();

  Node& node_;
  const ShardState& state_;
  Outbox<seats::Notices> outbox_;
  // Where the round of the devices that are told less often goes on.
  seats::Key next_key_ = 0;
  Timer repeat_{node_, [this] { tell_past_devices(); }};
};

}  // namespace duelcast::stage
