// Bringing each follower's log up to the leader's, within the link's window and without repeating anything.
#include "runtime/log/log.h"

namespace duelcast::raft {
namespace {

constexpr size_t kMessageBytes = 1U << 20U;
// What one follower may have in one log that its disk has not saved.
constexpr size_t kUnsavedBytes = 8U << 20U;
// A snapshot is held for so long for a follower whose link has broken.
constexpr Duration kResumeWithin = 10s;

}  // namespace

// Returns whether the follower is now known to take entries.
bool Log::track(Progress& progress, const Ack& ack) {
  if (progress.snapshot) {
    const bool astray = progress.next == 0;
    if ((astray || ack.agreed < entries_.base().index) && ack.agreed < progress.snapshot->last().index) {
      if (std::exchange(progress.interrupted, kNever) != kNever) progress.snapshot->resume(ack.snapshot);
      return false;
    }
    progress.snapshot.reset();
  } else if (progress.probing && ack.agreed + 1 < progress.next) {
    return false;
  }
  progress.next = std::max(progress.next, ack.agreed + 1);
  progress.probing = false;
  return true;
}

void Log::receive(Peer& from, const Reject& reject) {
  if (!meet_term(reject.term) || state_ != State::leader) return;
  Progress& progress = progress_[from.number];
  if (progress.snapshot || (progress.probing && reject.previous + 1 != progress.next)) return;
  progress.next = reject.astray ? 0 : entries_.last_candidate(reject.hint) + 1;
  probe(from);
}

void Log::probe(const Peer& peer) {
  Progress& progress = progress_[peer.number];
  progress.probing = true;
  if (progress.next > entries_.base().index) node_.send(peer.id, append_after(progress.next - 1));
}

void Log::drop_stale_snapshot(Progress& progress) {
  if (!progress.snapshot || progress.interrupted == kNever) return;
  if (progress.snapshot->last().index < entries_.base().index ||
      node_.now() > progress.interrupted + kResumeWithin)
    progress.snapshot.reset();
}

LogIndex Log::needed_by_followers() const {
  LogIndex after = commit_;
  for (const Peer& peer : context_.peers) {
    const Progress& progress = progress_[peer.number];
    if (!context_.takes_part(peer)) continue;
    after = std::min(after, progress.snapshot ? progress.snapshot->last().index : progress.synced);
  }
  return after;
}

void Log::replicate(Peer& peer) {
  if (state_ != State::leader || !peer.disk_works || !node_.healthy(peer.id)) return;
  const Progress& progress = progress_[peer.number];
  if (progress.snapshot || progress.next <= entries_.base().index) {
    send_snapshot(peer);
  } else if (!progress.probing) {
    send_entries(peer);
  }
}

Append Log::append_after(LogIndex index) const {
  return {.epoch = context_.epoch(),
          .log = number_,
          .term = term(),
          .previous = entries_.position(index),
          .commit = commit_,
          .origin = committed_roll().origin()};
}

void Log::encode_entries(LogIndex first, size_t room) {
  const uint64_t start = entries_.offset(first - 1);
  Append message = append_after(first - 1);
  message.serial = context_.next_serial();
  LogIndex last = first - 1;
  while (last < entries_.last().index && entries_.offset(last) - start < room) {
    message.entries.push_back(entries_.at(++last));
    message.proposed.push_back(aged_moment(entries_.proposed(last), node_));
  }
  std::string bytes;
  bytes.reserve(sizeof message + entries_.offset(last) - start);
  const uint16_t type = node_.fleet_format().stamp(Append::kType);
  wire::Writer(bytes, node_.format()).put(std::tie(type, message));
  encoded_ = {first, last, message.serial, Bytes(std::move(bytes))};
}

void Log::send_entries(Peer& peer) {
  Progress& progress = progress_[peer.number];
  // Until the follower has confirmed something, the count starts where this leader did.
  const uint64_t saved = entries_.offset(progress.synced > 0 ? progress.synced : opening_ - 1);
  while (progress.next <= entries_.last().index && peer.flow.room() > 0) {
    const uint64_t start = entries_.offset(progress.next - 1);
    if (start >= saved + kUnsavedBytes) return;
    const size_t room = std::min(kMessageBytes, peer.flow.room());
    if (encoded_.first != progress.next || entries_.offset(encoded_.last - 1) - start >= room)
      encode_entries(progress.next, room);
    context_.send(peer, encoded_.serial, encoded_.message);
    progress.next = encoded_.last + 1;
  }
}

// The snapshot comes from the machine, not from the disk, so the log in memory need not reach back to the
// file.
void Log::send_snapshot(Peer& peer) {
  Progress& progress = progress_[peer.number];
  if (!progress.snapshot) {
    if (to_restore_ || !context_.takes_part(peer) || !peer.snapshots.take(node_.now(), 1)) return;
    progress.snapshot.emplace(Snapshot{applied(), machine_.snapshot(), entries_.roll(applied_)},
                              context_.next_serial());
    progress.interrupted = kNever;
    keep_after_ = std::min(keep_after_, applied_);
    context_.count("log_snapshots_sent_total", "Snapshots that this node began to send to a follower.");
  }
  const size_t most = std::min<size_t>(kMessageBytes, node_.settings().log_snapshot_bytes / 16 + 1);
  while (progress.interrupted == kNever && !progress.snapshot->done() && peer.flow.room() > 0) {
    SnapshotPart part = progress.snapshot->next(std::min(most, peer.flow.room()));
    std::tie(part.epoch, part.log, part.term) = std::tuple(context_.epoch(), number_, term());
    part.serial = context_.next_serial();
    context_.send(peer, part.serial, node_.pack(part));
  }
}

}  // namespace duelcast::raft
