#pragma once

#include "common/feeds/seats.h"
#include "stage/state/shard_state.h"

namespace duelcast::stage {

// Tells the ingest nodes who is seated, at each change and about once a second. See common/feeds/seats.h.
class SeatAnnouncer : public Observer {
 public:
  explicit SeatAnnouncer(Node& node) : node_(node), outbox_(node) {}

  void on_change(const Staged& staged) override;
  void on_cut(const Staged& staged) override;

 private:
  Node& node_;
  Outbox<seats::Notices> outbox_;
};

}  // namespace duelcast::stage
