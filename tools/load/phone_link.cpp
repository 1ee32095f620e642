#include "load/phone_link.h"

namespace duelcast::load {
namespace {

// A viewer may try several edges at once, and gives up on an attempt without a word.
constexpr size_t kConnectionsKept = 16;
constexpr Duration kSpansLast = 120s;
// The link behind a policer is so many times as fast.
constexpr int kBehindPolicer = 10;
constexpr double kLongestGapS = 1e9;

}  // namespace

Time PhoneLink::carry(Time now, const Packet& packet) {
  const Time arrives = pass(now, packet.up ? up_ : down_, packet.bytes);
  if (arrives == kNever) last_drop_ = now;
  log(now, packet, arrives);
  return arrives;
}

Time PhoneLink::pass(Time now, Way& way, size_t bytes) {
  const double bytes_per_s = now < dip_until_ ? dip_bytes_per_s_ : path_.link_ratio * asked_ / 8;
  const auto time_for = [&](double size) { return bytes_per_s == 0 ? 0s : from_seconds(size / bytes_per_s); };
  Duration sending = time_for(static_cast<double>(bytes));
  if (path_.bucket_bytes > 0) {
    const Time full_at = std::max(way.full_at, now) + sending;
    if (full_at > now + time_for(path_.bucket_bytes)) return kNever;
    way.full_at = full_at;
    sending /= kBehindPolicer;
  }
  if (way.busy_until > now + path_.queue) return kNever;
  way.busy_until = std::max(way.busy_until, now) + sending;
  if (loses(now)) return kNever;
  const Duration jitter = path_.jitter > 0s ? from_seconds(random_.unit() * to_seconds(path_.jitter)) : 0s;
  way.last_arrival =
      std::max({way.busy_until + path_.round_trip / 2 + jitter, way.last_arrival, held_until_});
  return way.last_arrival;
}

bool PhoneLink::loses(Time now) {
  if (path_.burst == 0s || path_.loss_share == 0) return random_.chance(path_.loss_share);
  const double burst_s = to_seconds(path_.burst);
  const double gap_s = std::min(burst_s * (1 - path_.loss_share) / path_.loss_share, kLongestGapS);
  while (!burst_ || burst_->until <= now) {
    const Time from = (burst_ ? burst_->until : now) + from_seconds(random_.exponential(gap_s));
    burst_ = {from, from + from_seconds(random_.exponential(burst_s))};
  }
  return burst_->from <= now;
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
