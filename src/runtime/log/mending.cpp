// Members whose disks have lost entries fill each other's gaps while the log has no leader. An entry names
// the one before it, so a log that grows this way is still one that some leader had.
#include "runtime/log/log.h"

namespace duelcast::raft {
namespace {

constexpr size_t kPatchBytes = 1U << 20U;

}  // namespace

const Entry* Log::entry_after(Position previous) const {
  if (entries_.holds(previous) && previous != entries_.last()) return &entries_.at(previous.index + 1);
  const auto stray = strays_.find(previous);
  return stray == strays_.end() ? nullptr : &stray->second;
}

void Log::send_patch(Peer& peer, Position previous) {
  if (leader_ != nullptr || state_ == State::leader || peer.flow.bytes() > 0) return;
  Patch patch{.epoch = context_.epoch(), .log = number_, .previous = previous};
  for (size_t bytes = 0; bytes < std::min(kPatchBytes, peer.flow.room());) {
    const Entry* entry = entry_after(previous);
    if (entry == nullptr) break;
    patch.entries.push_back(*entry);
    previous = {entry->term, previous.index + 1};
    bytes += entry->data.size() + sizeof(Entry);
  }
  if (patch.entries.empty()) return;
  patch.serial = context_.next_serial();
  context_.send(peer, patch.serial, node_.pack(patch));
}

void Log::receive(Peer& /*from*/, const Patch& patch) {
  const bool idle = leader_ == nullptr && (state_ == State::follower || state_ == State::pre_candidate);
  if (!idle || astray_ || !damaged() || patch.previous != entries_.last()) return;
  const auto extend = [this](const Entry& entry) {
    if (entry.term > term()) return false;
    append(entry, kLongAgo);
    return true;
  };
  if (!std::ranges::all_of(patch.entries, extend)) return;
  for (const Entry* own = entry_after(entries_.last()); own != nullptr && extend(*own);)
    own = entry_after(entries_.last());
  context_.count("log_patches_total",
                 "Gaps in this node's logs that it filled from a member that did not lead.");
}

}  // namespace duelcast::raft
