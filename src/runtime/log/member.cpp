#include "runtime/log/member.h"

namespace duelcast::raft {
namespace {

// Leaders move back one at a time.
constexpr Duration kHandoverGap = 500ms;
// Long enough for the node to read its input between two shares of a catch-up.
constexpr Duration kApplyPause = 100us;

}  // namespace

CellMember::CellMember(Node& node, Disk& disk, Stored stored, const std::vector<Machine*>& machines)
    : node_(node),
      wal_(node, disk, stored, [this] { work_.set_soon(); }),
      context_{node, disk, wal_, work_, node.world().random()},
      founding_(context_),
      news_{0, std::vector<Term>(machines.size())},
      crowded_(machines.size()) {
  for (const NodeId id : node.fleet().find_cell(stored.head.cell)->members) {
    if (id != node.id()) context_.peers.push_back({id, context_.peers.size(), node.fleet().find(id)->name});
  }
  for (LogNumber log = 0; log < stored.head.logs; ++log) {
    logs_.emplace_back(context_, log, *machines[log], std::move(stored.logs[log]));
  }
  node.on<Pulse>([this](NodeId from, const Pulse& pulse) { on_pulse(from, pulse); });
  const auto to_its_log = [this](NodeId from, auto message) {
    if (Peer* peer = admit(from, message.epoch, /*from_leader=*/true)) route(*peer, std::move(message));
  };
  node.on<Append>(to_its_log);
  node.on<SnapshotPart>(to_its_log);
  node.on<WatchCell>([this](NodeId from, WatchCell /*watch*/) {
    watchers_.insert(from);
    node_.send(from, news_);
  });
  tick_.set_soon();
}

Peer* CellMember::find_peer(NodeId id) {
  const auto found = std::ranges::find(context_.peers, id, &Peer::id);
  return found == context_.peers.end() ? nullptr : &*found;
}

// A member's disk may be from before the cell was founded anew, so an empty node takes an epoch only from a
// leader, or once it has heard everybody. Without a leader, an election would need everybody anyway.
Peer* CellMember::admit(NodeId from, Epoch epoch, bool from_leader) {
  Peer* peer = find_peer(from);
  if (peer == nullptr) return nullptr;
  peer->epoch = epoch;
  peer->heard = node_.now();
  if (epoch == 0) return nullptr;
  if (context_.epoch() == 0 && (from_leader || all_are_empty_or_in(epoch))) wal_.set_epoch(epoch);
  work_.set_soon();
  return epoch == context_.epoch() ? peer : nullptr;
}

bool CellMember::all_are_empty_or_in(Epoch epoch) const {
  return std::ranges::all_of(context_.peers, [&](const Peer& peer) {
    return (peer.epoch == 0 || peer.epoch == epoch) && context_.hears(peer);
  });
}

template <class Message>
void CellMember::route(Peer& from, Message message) {
  if (message.log >= logs_.size())
    throw Refusal(Code::malformed, "a member of the cell has more logs than this one");
  Log& log = logs_[message.log];
  log.receive(from, std::move(message));
}

void CellMember::on_pulse(NodeId from, const Pulse& pulse) {
  Peer* peer = admit(from, pulse.epoch, /*from_leader=*/!pulse.beats.empty());
  if (peer == nullptr) return;
  if (pulse.disk_works && !pulse.starved) peer->steadiness.heard(node_.now(), peer->nonce != pulse.nonce);
  peer->disk_works = pulse.disk_works;
  for (const NodeId complainer : pulse.missed_by) context_.complaints.take(complainer);
  if (std::exchange(peer->nonce, pulse.nonce) != pulse.nonce) {
    for (Log& log : logs_) log.on_restart(*peer);
  }
  // Until its first write is saved this node sends nothing, so answers would only pile up.
  if (!started_) peer->outbox = {};
  const auto route_all = [&](const auto&... lists) {
    (std::ranges::for_each(lists, [&](const auto& message) { route(*peer, message); }), ...);
  };
  route_all(pulse.beats, pulse.rejects, pulse.acks, pulse.vote_requests, pulse.vote_replies,
            pulse.take_overs);
}

void CellMember::on_peer_reset(NodeId id) {
  watchers_.erase(id);
  Peer* peer = find_peer(id);
  if (peer == nullptr) return;
  peer->outbox = {};
  peer->heard = {};
  for (Log& log : logs_) log.on_reset(*peer);
}

void CellMember::tick() {
  tick_.set_in(kTick);
  pulse_due_ = true;
  for (Peer& peer : context_.peers) peer.steadiness.tick();
  for (Log& log : logs_) log.tick();
  work();
}

// Messages and the write go out before entries are applied, so that applying overlaps with both.
void CellMember::work() {
  if (!started_ && wal_.saved(kFirstTicket)) {
    started_ = pulse_due_ = true;
    for (Log& log : logs_) log.start();
    founding_.on_founded();
  }
  context_.will_stall = std::ranges::any_of(logs_, &Log::awaits_large_snapshot);
  ++first_log_;
  for (size_t i = 0; i < logs_.size(); ++i) logs_[(first_log_ + i) % logs_.size()].advance();
  if (pulse_due_) spread_leaders();
  wal_.flush();
  if (started_ || context_.epoch() == 0) send_pulses();
  for (Log& log : logs_) {
    if (log.apply()) work_.set_by(node_.now() + kApplyPause);
  }
  consider_snapshots();
  announce();
}

void CellMember::spread_leaders() {
  if (node_.now() >= next_handover_ && std::ranges::any_of(logs_, &Log::give_way)) {
    next_handover_ = node_.now() + kHandoverGap;
  }
}

void CellMember::send_pulses() {
  for (Peer& peer : context_.peers) {
    if (peer.outbox.empty() && !(pulse_due_ && node_.healthy(peer.id))) continue;
    Pulse pulse = std::exchange(peer.outbox, {});
    pulse.epoch = context_.epoch();
    pulse.nonce = context_.nonce;
    pulse.disk_works = wal_.works();
    pulse.starved = context_.complaints.starved();
    pulse.missed_by = context_.complaints.pass_on(peer.id);
    node_.send(peer.id, pulse);
  }
  pulse_due_ = false;
}

void CellMember::consider_snapshots() {
  size_t allowance = 2 * wal_.file_limit();
  for (const Log& log : logs_) allowance += log.snapshot_interval_bytes();
  const bool crowded = wal_.bytes() > allowance;
  for (Log& log : logs_) log.consider_snapshot(crowded);
}

void CellMember::announce() {
  CellNews news{.epoch = started_ ? context_.epoch() : 0, .crowded = crowded_};
  news.terms.reserve(logs_.size());
  news.current.reserve(logs_.size());
  for (const Log& log : logs_) {
    news.terms.push_back(log.leads() ? log.term() : 0);
    news.current.push_back(log.current() ? 1 : 0);
  }
  if (news == news_) return;
  news_ = std::move(news);
  const Bytes message = pack(news_);
  for (const NodeId watcher : watchers_) node_.world().send(watcher, message);
}

}  // namespace duelcast::raft
