// Replicating, committing, readmitting restarted members and handing over.
#include "runtime/log/log.h"

namespace duelcast::raft {
namespace {

constexpr size_t kMessageBytes = 1U << 20U;
// What one follower may have unconfirmed in one log.
constexpr size_t kWindowBytes = 8U << 20U;
// What all logs together may queue on one link, ahead of a heartbeat.
constexpr size_t kLinkBytes = 4U << 20U;
// Counted in ticks, so that a leader that was itself held up reads its answers before it gives up. A path
// that slows down opens twice the gap in the answers that it opens in the beats.
constexpr unsigned kMaxSilentTicks = 2 * kElectionTimeout / kTick;
// A member that has just returned may well go again.
constexpr Duration kProbation = 2s;

Bytes admitting(const std::vector<Admission>& members) { return Bytes(wire::encode(members)); }

}  // namespace

void Log::become_leader(bool by_all) {
  state_ = State::leader;
  election_timer_.cancel();
  lost_elections_ = 0;
  received_.reset();
  opening_ = entries_.last().index + 1;
  progress_.assign(context_.peers.size(), Progress{.next = opening_});
  std::vector<Admission> admitted;
  if (by_all) {
    admitted.push_back({node_.id(), context_.nonce});
    for (const Peer& peer : context_.peers) {
      admitted.push_back({peer.id, grants_[peer.number].nonce});
      if (admitted.back().nonce == peer.nonce) progress_[peer.number].admission = opening_;
    }
  }
  append({term(), Kind::opening, admitting(admitted)}, node_.now());
}

LogIndex Log::propose(Bytes command) {
  invariant(serving_, "only a leader proposes");
  append({term(), Kind::command, std::move(command)}, node_.now());
  return entries_.last().index;
}

void Log::on_restart(const Peer& peer) {
  if (state_ != State::leader) return;
  Progress& progress = progress_[peer.number];
  progress = {.next = entries_.last().index + 1, .silent_ticks = progress.silent_ticks};
  probe(peer);
}

void Log::receive(Peer& from, const Ack& ack) {
  if (!meet_term(ack.term) || state_ != State::leader || ack.agreed > entries_.last().index) return;
  Progress& progress = progress_[from.number];
  progress.synced = ack.synced;
  progress.voter = ack.voter;
  if (from.disk_works && (ack.voter || progress.admission == opening_)) progress.silent_ticks = 0;
  progress.fit_since =
      ack.fit_to_lead && from.disk_works ? std::min(progress.fit_since, node_.now()) : kNever;
  if (progress.snapshot) {
    progress.snapshot->confirm(ack.snapshot_bytes);
    if (ack.agreed < entries_.base().index && ack.agreed < progress.snapshot->last().index) return;
    progress.snapshot.reset();
  } else if (progress.probing && ack.agreed + 1 < progress.next) {
    return;
  }
  progress.next = std::max(progress.next, ack.agreed + 1);
  progress.probing = false;
  // It would never see an admission that its snapshot has skipped, so it gets one only when it follows the
  // log.
  if (!ack.voter && progress.admission == 0 && ack.agreed >= entries_.base().index) {
    append({term(), Kind::rejoin, admitting({{from.id, from.nonce}})}, node_.now());
    progress.admission = entries_.last().index;
  }
}

void Log::receive(Peer& from, const Reject& reject) {
  if (!meet_term(reject.term) || state_ != State::leader) return;
  Progress& progress = progress_[from.number];
  if (progress.snapshot || (progress.probing && reject.previous + 1 != progress.next)) return;
  progress.next = entries_.last_candidate(reject.hint) + 1;
  probe(from);
}

void Log::probe(const Peer& peer) {
  Progress& progress = progress_[peer.number];
  progress.probing = true;
  if (progress.next > entries_.base().index) node_.send(peer.id, append_after(progress.next - 1));
}

void Log::tick_as_leader() {
  size_t present = 1;
  keep_after_ = needed_by_followers();
  for (Peer& peer : context_.peers) {
    Progress& progress = progress_[peer.number];
    if (++progress.silent_ticks <= kMaxSilentTicks) ++present;
    if (progress.silent_ticks > 2) progress.fit_since = kNever;
    if (!node_.healthy(peer.id)) continue;
    peer.outbox.beats.push_back({number_, term(), commit_, keep_after_});
    if (progress.probing && !progress.snapshot) probe(peer);
  }
  if (present < context_.majority()) become_follower();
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

void Log::advance_as_leader() {
  advance_commit();
  for (const Peer& peer : context_.peers) replicate(peer);
  encoded_ = {};
  if (context_.wal.works() && !context_.draining()) return;
  if (Peer* peer = successor(preference_.size(), 0s)) {
    hand_over(*peer);
  } else if (!context_.wal.works()) {
    become_follower();
  }
}

void Log::advance_commit() {
  std::array<LogIndex, 5> synced{voter_ ? synced_ : 0};
  for (const Peer& peer : context_.peers) {
    if (progress_[peer.number].voter) synced.at(peer.number + 1) = progress_[peer.number].synced;
  }
  std::ranges::sort(synced, std::greater());
  const LogIndex agreed = synced[context_.majority() - 1];
  if (agreed >= opening_) commit_ = std::max(commit_, agreed);
}

void Log::replicate(const Peer& peer) {
  const Progress& progress = progress_[peer.number];
  if (!peer.disk_works || !node_.healthy(peer.id)) return;
  if (progress.snapshot || progress.next <= entries_.base().index) {
    send_snapshot(peer);
  } else if (!progress.probing) {
    send_entries(peer);
  }
}

bool Log::link_has_room(const Peer& peer) const { return node_.world().queued(peer.id) < kLinkBytes; }

Append Log::append_after(LogIndex index) const {
  return {context_.epoch(), number_, term(), entries_.position(index), commit_};
}

void Log::send_entries(const Peer& peer) {
  Progress& progress = progress_[peer.number];
  while (progress.next <= entries_.last().index && link_has_room(peer)) {
    const uint64_t start = entries_.offset(progress.next - 1);
    // Until the follower has confirmed something, the window starts where this leader did.
    const LogIndex confirmed = progress.synced > 0 ? progress.synced : opening_ - 1;
    if (start >= entries_.offset(confirmed) + kWindowBytes) return;
    if (encoded_.first != progress.next) {
      Append message = append_after(progress.next - 1);
      LogIndex last = progress.next - 1;
      while (last < entries_.last().index && entries_.offset(last) - start < kMessageBytes) {
        message.entries.push_back(entries_.at(++last));
        message.proposed.push_back(aged_moment(entries_.proposed(last), node_));
      }
      std::string bytes;
      bytes.reserve(sizeof message + entries_.offset(last) - start);
      wire::Writer(bytes).put(std::tie(Append::kType, message));
      encoded_ = {progress.next, last, Bytes(std::move(bytes))};
    }
    node_.world().send(peer.id, encoded_.message);
    progress.next = encoded_.last + 1;
  }
}

// The snapshot comes from the machine, not from the disk, so the log in memory need not reach back to the
// file.
void Log::send_snapshot(const Peer& peer) {
  Progress& progress = progress_[peer.number];
  if (!progress.snapshot) {
    if (to_restore_ || !context_.takes_part(peer)) return;
    progress.snapshot.emplace(Snapshot{applied(), machine_.snapshot()});
    if (progress.admission <= applied_) progress.admission = 0;
    keep_after_ = std::min(keep_after_, applied_);
    context_.count("log_snapshots_sent_total", "Snapshots that this node began to send to a follower.");
  }
  SnapshotSender& sender = *progress.snapshot;
  while (!sender.done() && sender.unconfirmed_bytes() < kWindowBytes && link_has_room(peer)) {
    SnapshotPart part =
        sender.next(std::min<size_t>(kMessageBytes, node_.settings().log_snapshot_bytes / 16 + 1));
    std::tie(part.epoch, part.log, part.term) = std::tuple(context_.epoch(), number_, term());
    node_.send(peer.id, part);
  }
}

// The best of the first `ranks` members that has been fit for so long and has been sent the whole log.
Peer* Log::successor(size_t ranks, Duration fit_for) {
  // One that flaps is only for a leader that cannot wait.
  Peer* last_resort = nullptr;
  for (const NodeId id : std::span(preference_).first(ranks)) {
    const auto peer = std::ranges::find(context_.peers, id, &Peer::id);
    if (peer == context_.peers.end()) continue;
    const Progress& progress = progress_[peer->number];
    if (progress.fit_since <= node_.now() - fit_for && !progress.probing &&
        progress.next > entries_.last().index) {
      if (!peer->steadiness.flaps(node_.now())) return &*peer;
      if (fit_for == 0s && last_resort == nullptr) last_resort = &*peer;
    }
  }
  return last_resort;
}

// The order follows the last entry down the same link, so no proposal has to wait for the successor to catch
// up.
void Log::hand_over(Peer& peer) {
  peer.outbox.take_overs.push_back({number_, term()});
  handed_over_ = node_.now();
  context_.count("log_handovers_total", "Times that this node handed the lead of a log to another.");
  become_follower();
}

bool Log::give_way() {
  Peer* peer = serving_ ? successor(rank_of(node_.id()), kProbation) : nullptr;
  if (peer != nullptr) hand_over(*peer);
  return peer != nullptr;
}

bool Log::handing_over() const {
  if (state_ != State::leader) return leader_ == nullptr && node_.now() < handed_over_ + kElectionTimeout;
  return std::ranges::any_of(progress_,
                             [](const Progress& progress) { return progress.fit_since != kNever; });
}

}  // namespace duelcast::raft
