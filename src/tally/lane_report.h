#pragma once

#include "base/wire.h"
#include "model/battle.h"

namespace duelcast {

// One lane's committed points for one battle. Reports may repeat or come out of order.
struct LaneReport {
  enum class State : uint8_t {
    open,
    sealed,
    // The lane's cell was refounded, so its votes are gone.
    lost,
  };
  uint64_t serial = 0;
  State state = State::open;
  // By host number. It may be shorter than the roster.
  std::vector<Points> points;
};

// Reports travel, and lie in the stage's log, encoded one after another. Throws Refusal if they are
// malformed.
void for_each_report(const Bytes& reports, auto visit) {
  LaneReport report;
  for (wire::Reader reader(reports); !reader.rest().empty();) {
    reader.get(report);
    visit(std::as_const(report));
  }
}

// What a stage asks of a lane. Each order may be repeated.
struct LaneOrders {
  std::vector<Poll> seal;
  std::vector<Poll> expire;
  // Every battle of the shard with a lower serial has expired.
  std::vector<Poll> forget_below;

  bool empty() const { return seal.empty() && expire.empty() && forget_below.empty(); }
};

}  // namespace duelcast
