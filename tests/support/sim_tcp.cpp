#include "support/sim_tcp.h"

#include "support/sim.h"

namespace duelcast::test {
namespace {

constexpr size_t kPacketBytes = 1448;
// Linux's first timeouts. Each later one is twice as long.
constexpr Duration kSynTimeout = 1s;
constexpr Duration kTimeout = 200ms;
// The SYN and its answer.
constexpr int kSynLegs = 2;
// A phone or a browser cannot shorten its back-off as a node does.
constexpr Duration kLongestClientResend = 120s;

Duration backed_off(Duration first, int timeouts, Duration longest) {
  return std::min(first * (1U << std::min<unsigned>(timeouts, 10)), longest);
}

}  // namespace

void SimTcp::dial(const std::shared_ptr<void>& owner, Traffic traffic, int legs) {
  owner_ = owner;
  set_up_ = traffic;
  legs_ = legs;
  send_leg(0, 0);
}

void SimTcp::send_leg(int leg, int timeouts) {
  if (ways_[dialler].abandoned || ways_[listener].abandoned) return;
  const auto delay = network_.carry(machines_[leg % 2], machines_[1 - leg % 2], set_up_);
  if (delay == 0us) return finish_leg(leg, timeouts);
  if (delay) return after(*delay, [=, this] { finish_leg(leg, timeouts); });
  resend_leg(leg, timeouts);
}

void SimTcp::resend_leg(int leg, int timeouts) {
  after(backed_off(leg < kSynLegs ? kSynTimeout : kTimeout, timeouts, network_.longest_resend),
        [this, leg, timeouts] {
          if (legs_done_ <= leg) send_leg(leg, timeouts + 1);
        });
}

// Every SYN is answered, but only the first answer leads on.
void SimTcp::finish_leg(int leg, int timeouts) {
  if (leg == 0 && admits && !admits()) return resend_leg(leg, timeouts);
  if (leg > 0 && leg < legs_done_) return;
  legs_done_ = std::max(legs_done_, leg + 1);
  if (leg + 1 < legs_) return send_leg(leg + 1, 0);
  for (const End end : {dialler, listener}) send_waiting(end);
  if (opened) opened();
}

void SimTcp::send(End from, Traffic traffic, size_t bytes, Passed passed) {
  Way& way = ways_[from];
  if (way.abandoned) return;
  if (stuck(from)) {
    way.waiting.push_back({traffic, bytes, std::move(passed)});
    // Once a resend has failed, nothing new is sent. Until then, an acknowledgement can show the gap.
    if (!open() || way.timeouts > 0) return;
    if (const auto delay = transmit(from, traffic, bytes)) resend_in(from, 2 * *delay + 1ms);
  } else if (const auto delay = transmit(from, traffic, bytes)) {
    if (*delay > 0us || way.delayed > 0) return pass_in(from, *delay, std::move(passed));
    time_way(way, 0us);
    passed();
  } else {
    way.waiting.push_back({traffic, bytes, std::move(passed)});
    resend_in(from, kTimeout);
  }
}

void SimTcp::abandon(End end) {
  ways_[end].abandoned = true;
  ways_[end].waiting.clear();
}

std::optional<Duration> SimTcp::transmit(End from, Traffic traffic, size_t bytes) {
  Way& way = ways_[from];
  const Time now = network_.sim().now();
  if (std::exchange(way.sent_at, now) != now) way.room = 0;
  const size_t packets = bytes < way.room ? 0 : (bytes - way.room) / kPacketBytes + 1;
  if (packets > 0 || way.delay)
    way.delay = network_.carry(machines_[from], machines_[1 - from], traffic, packets, bytes);
  way.packets += packets;
  way.room += packets * kPacketBytes;
  way.room -= bytes;
  return way.delay;
}

void SimTcp::pass_in(End from, Duration delay, Passed passed) {
  Way& way = ways_[from];
  const Time now = network_.sim().now();
  way.last_arrival = std::max(way.last_arrival, now + delay);
  ++way.delayed;
  after(way.last_arrival - now, [this, &way, delay, passed = std::move(passed)] {
    --way.delayed;
    time_way(way, std::max(delay - crossing(), 0us));
    passed();
  });
}

// An acknowledgement meets the same queues. Messages of one moment share theirs.
void SimTcp::time_way(Way& way, Duration delay) {
  const Time now = network_.sim().now();
  if (std::exchange(way.timed_at, now) != now) way.queue_delay += (2 * delay - way.queue_delay) / 8;
}

Duration SimTcp::crossing() const {
  const auto [from, to] = machines_;
  return from == nullptr || to == nullptr ? 0us : network_.crossing(from->region, to->region);
}

Duration SimTcp::queue_delay(End from) const {
  return network_.sim().now() < ways_[from].timed_at + 1s ? ways_[from].queue_delay : 0us;
}

// An earlier time stays.
void SimTcp::resend_in(End from, Duration delay) {
  const Time when = network_.sim().now() + delay;
  if (when >= ways_[from].resend_at) return;
  ways_[from].resend_at = when;
  after(delay, [this, from, when] {
    if (ways_[from].resend_at != when) return;
    ways_[from].resend_at = kNever;
    ++ways_[from].resends;
    ++ways_[from].timeouts;
    send_waiting(from);
  });
}

void SimTcp::send_waiting(End from) {
  Way& way = ways_[from];
  if (way.waiting.empty()) return;
  size_t bytes = 0;
  for (const Message& message : way.waiting) bytes += message.bytes;
  way.room = 0;
  const auto delay = transmit(from, way.waiting.front().traffic, bytes);
  const Duration longest = machines_[from] == nullptr ? kLongestClientResend : network_.longest_resend;
  if (!delay) return resend_in(from, backed_off(kTimeout, way.timeouts, longest));
  way.timeouts = 0;
  for (Message& message : std::exchange(way.waiting, {})) pass_in(from, *delay, std::move(message.passed));
}

void SimTcp::after(Duration delay, std::function<void()> action) {
  network_.sim().after(delay, [owner = owner_.lock(), action = std::move(action)] { action(); });
}

}  // namespace duelcast::test
