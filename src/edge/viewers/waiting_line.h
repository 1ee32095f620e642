#pragma once

#include <boost/intrusive/list.hpp>

#include "edge/load/admission.h"

namespace duelcast {

class Audience;

// The viewers whom an edge has no room for, and who keep their sockets. They cost it no time while they wait,
// their votes need no door, and each is told Ready when its Join is worth repeating. See
// journal/waiting-line.md.
class WaitingLine {
 public:
  // What admission has refused.
  struct Wish {
    uint32_t bits_per_s = 0;
    Newcomer who = Newcomer::fresh;
  };
  // A viewer's place. It leaves the line by `unlink`, or by its end.
  struct Ticket
      : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    Time since;
    uint32_t viewer = 0;
    Wish wish;
  };

  explicit WaitingLine(Audience& audience);

  // Whether a viewer who has had no picture may wait. All others may, since they may have votes to cast.
  bool takes_strangers() const;
  void add(Ticket& ticket, uint32_t viewer, Wish wish);
  // See Edge::count_connections.
  void count_connections(size_t in_use, size_t most) { has_connections_ = 2 * in_use <= most; }

 private:
  using Queue = boost::intrusive::list<Ticket, boost::intrusive::constant_time_size<false>>;

  void call();

  Audience& audience_;
  // Those who would resume a run go before the others.
  std::array<Queue, 2> queues_;
  uint64_t& entered_;
  bool has_connections_ = true;
  Timer call_;
};

}  // namespace duelcast
