#include "load/packet_log.h"

#include <algorithm>

namespace duelcast::load {
namespace {

constexpr size_t kSpansKept = 256;

}  // namespace

void PacketLog::add(Time now, uint64_t begin, uint64_t end, Time arrives) {
  if (end > end_) {
    runs_[end_] = {end};
    end_ = end;
  }
  split(begin);
  split(end);
  for (auto place = runs_.lower_bound(begin); place != runs_.end() && place->first < end; ++place) {
    Packets& run = place->second;
    if (run.arrived != kNever) continue;
    run.arrived = arrives;
    run.entered = now;
    if (arrives == kNever && run.drops++ == 0) run.first_dropped = now;
    if (arrives != kNever && run.drops >= 2) held_.push_back({run.first_dropped, arrives});
  }
  while (held_.size() > kSpansKept) held_.pop_front();
}

void PacketLog::split(uint64_t offset) {
  const auto after = runs_.lower_bound(offset);
  if (after == runs_.begin()) return;
  Packets& run = std::prev(after)->second;
  if (run.end <= offset) return;
  runs_.emplace_hint(after, offset, run);
  run.end = offset;
}

std::vector<check::Piece> PacketLog::pieces(uint64_t begin, uint64_t end) const {
  std::vector<check::Piece> pieces;
  for (const auto& [first, run] : runs_) {
    if (first >= end) break;
    if (run.end <= begin) continue;
    pieces.push_back(
        {run.arrived, static_cast<uint32_t>(std::min(run.end, end) - std::max(first, begin)), run.entered});
  }
  return pieces;
}

void PacketLog::forget(uint64_t offset) {
  runs_.erase(runs_.begin(), std::ranges::find_if(runs_, [offset](const auto& place) {
                return place.second.end > offset || place.second.arrived == kNever;
              }));
}

std::vector<PacketLog::Span> PacketLog::held_twice() const {
  std::vector<Span> spans(held_.begin(), held_.end());
  for (const auto& [begin, run] : runs_) {
    if (run.drops >= 2 && run.arrived == kNever) spans.push_back({run.first_dropped, kNever});
  }
  return spans;
}

}  // namespace duelcast::load
