// One TCP connection over the simulated network: its set-up, its order and its resends. It carries no bytes,
// and only says when each message has got through.
#pragma once

#include <functional>

#include "support/sim_network.h"

namespace duelcast::test {

class SimTcp {
 public:
  enum End : uint8_t { dialler, listener };
  // On a clear network it is called at once, from within `send`.
  using Passed = std::function<void()>;

  SimTcp(SimNetwork& network, SimNetwork::Machine* from, SimNetwork::Machine* to)
      : network_(network), machines_{from, to} {}

  // The set-up takes so many packets, to and fro. `owner` holds this object, and is kept while any is under
  // way.
  void dial(const std::shared_ptr<void>& owner, Traffic traffic, int legs);
  // Messages wait for the set-up. Those of one moment share their packets.
  void send(End from, Traffic traffic, size_t bytes, Passed passed);
  // That end sends and resends nothing more. It also ends a set-up.
  void abandon(End end);

  // Whether the listener answers a SYN now.
  std::function<bool()> admits;
  // Hears when the set-up is done.
  std::function<void()> opened;

  bool open() const { return legs_done_ == legs_; }
  // It is not set up yet, or waits to resend.
  bool stuck(End from) const { return !open() || !ways_[from].waiting.empty(); }
  uint32_t packets(End from) const { return ways_[from].packets; }
  uint32_t resends(End from) const { return ways_[from].resends; }
  // What queues and lags add to its smoothed round trip, or 0 if nothing has got through for a second.
  Duration queue_delay(End from) const;
  // One way, if its machines are in different regions.
  Duration crossing() const;

 private:
  struct Message {
    Traffic traffic;
    size_t bytes;
    Passed passed;
  };
  struct Way {
    // A lost message, and those behind it.
    std::vector<Message> waiting;
    size_t delayed = 0;
    Time last_arrival;
    // The last packet: when it left, what room it has, and how it fared.
    Time sent_at;
    size_t room = 0;
    std::optional<Duration> delay;
    Time resend_at = kNever;
    int timeouts = 0;
    uint32_t packets = 0;
    uint32_t resends = 0;
    Duration queue_delay{};
    Time timed_at;
    bool abandoned = false;
  };

  void send_leg(int leg, int timeouts);
  void resend_leg(int leg, int timeouts);
  void finish_leg(int leg, int timeouts);
  std::optional<Duration> transmit(End from, Traffic traffic, size_t bytes);
  void pass_in(End from, Duration delay, Passed passed);
  void time_way(Way& way, Duration delay);
  void resend_in(End from, Duration delay);
  void send_waiting(End from);
  void after(Duration delay, std::function<void()> action);

  SimNetwork& network_;
  std::array<SimNetwork::Machine*, 2> machines_;
  std::weak_ptr<void> owner_;
  Traffic set_up_ = Traffic::dials;
  int legs_ = -1;
  int legs_done_ = 0;
  std::array<Way, 2> ways_;
};

}  // namespace duelcast::test
