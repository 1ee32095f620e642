#pragma once

#include <boost/asio/ip/tcp.hpp>

#include "base/descriptor.h"

namespace duelcast::http {

// Has the kernel ignore a listener's SYNs beyond a ration, for as long as it lives.
//
// A short queue cannot do that: clients who are a round trip away are all answered, with cookies, before the
// first of them fills it. A socket filter needs privileges. So a further listener shares the port, its queue
// is kept full, and a share of the SYNs is steered to it at random. See journal/receipts.md.
class SynGate {
 public:
  // The listener must outlive it, and steer by `share` whenever that may have changed. With no descriptors to
  // spare, the gate has no effect.
  SynGate(int listener, const boost::asio::ip::tcp::endpoint& endpoint);

  // Call it at even times. About so many clients get in until the next call, if they come as since the last.
  // Gives the number of SYNs that it has ignored since then.
  size_t ration(size_t clients);
  // True if it has shut, because a rush has begun since the last ration.
  bool count_accepted();
  // Of the SYNs, to be let in.
  double share() const { return sink_ ? share_ : 1; }

 private:
  uint32_t ignored() const;

  int listener_;
  Descriptor sink_;
  // Fills the sink's queue.
  Descriptor plug_;
  uint32_t ignored_before_ = 0;
  double share_ = 0;
  size_t ration_ = 0;
  size_t accepted_ = 0;
};

}  // namespace duelcast::http
