#include "load/phone_link.h"

namespace duelcast::load {
namespace {

// A viewer may try several edges at once, and gives up on an attempt without a word.
constexpr size_t kConnectionsKept = 16;
constexpr Duration kSpansLast = 120s;

}  // namespace

Time PhoneLink::carry(Time now, const Packet& packet) {
  const Time arrives = pass(now, packet.up ? up_busy_until_ : down_busy_until_, packet.bytes);
  if (arrives == kNever) last_drop_ = now;
  log(now, packet, arrives);
  return arrives;
}

Time PhoneLink::pass(Time now, Time& busy_until, size_t bytes) {
  if (busy_until > now + kQueue) return kNever;
  const double bytes_per_s = path_.link_ratio * asked_ / 8;
  const Duration sending = bytes_per_s == 0 ? 0s : from_seconds(static_cast<double>(bytes) / bytes_per_s);
  busy_until = std::max(busy_until, now) + sending;
  return random_.chance(path_.loss_share) ? kNever : busy_until + path_.round_trip / 2;
}

void PhoneLink::log(Time now, const Packet& packet, Time arrives) {
  auto place = connections_.find(packet.port);
  if (packet.up && packet.syn &&
      (place == connections_.end() || place->second.up.syn_sequence != packet.sequence)) {
    if (connections_.size() >= kConnectionsKept) {
      connections_.erase(std::ranges::min_element(connections_, {}, [this](const auto& kept) {
        return kept.first == in_use_ ? kNever : kept.second.opened;
      }));
    }
    place = connections_.insert_or_assign(packet.port, Connection{now}).first;
  }
  if (place == connections_.end()) return;
  Direction& direction = packet.up ? place->second.up : place->second.down;
  if (packet.syn) direction.syn_sequence = packet.sequence;
  // Sequence numbers wrap, so the offset is the one nearest to the furthest so far.
  const uint64_t furthest = direction.log.end();
  const uint64_t begin = furthest + static_cast<int32_t>(packet.sequence - direction.syn_sequence - furthest);
  const size_t length = packet.syn ? 1 : packet.payload;
  if (length > 0) direction.log.add(now, begin, begin + length, arrives);
  if (packet.up) direction.log.forget(direction.log.end());
}

PacketLog& PhoneLink::use(Time now, uint16_t port) {
  if (port != in_use_) {
    earlier_spans_ = spans();
    std::erase_if(earlier_spans_, [now](PacketLog::Span span) { return span.until < now - kSpansLast; });
    for (PacketLog::Span& span : earlier_spans_) span.until = std::min(span.until, now);
    // The other may go on beside it, and is then the last to be forgotten.
    if (const auto other = connections_.find(std::exchange(in_use_, port)); other != connections_.end())
      other->second.opened = now;
  }
  return connections_[port].down.log;
}

std::vector<PacketLog::Span> PhoneLink::spans() const {
  std::vector<PacketLog::Span> spans = earlier_spans_;
  if (const auto place = connections_.find(in_use_); place != connections_.end()) {
    std::ranges::copy(place->second.up.log.held_twice(), std::back_inserter(spans));
    std::ranges::copy(place->second.down.log.held_twice(), std::back_inserter(spans));
  }
  std::ranges::sort(spans, {}, &PacketLog::Span::from);
  return spans;
}

Duration PhoneLink::held_twice(Time from, Time until) const {
  Duration held{};
  for (const PacketLog::Span& span : spans()) {
    const Time begin = std::max(span.from, from);
    const Time end = std::min(span.until, until);
    if (end <= begin) continue;
    held += end - begin;
    from = end;
  }
  return held;
}

}  // namespace duelcast::load
