#include "runtime/log/bequests.h"

#include <spdlog/spdlog.h>

namespace duelcast::raft {

Bequests::Bequests(Context& context, std::deque<Log>& logs, uint64_t& pulses)
    : context_(context), logs_(logs), pulses_(pulses) {
  Node& node = context.node;
  node.on<LeaveSeat>([this](NodeId from, const LeaveSeat& leave) {
    // A repeat must not free it for a second heir.
    Held& held = held_[from];
    if (held.bequest.nonce != leave.bequest.nonce || held.bequest.pulses < leave.bequest.pulses)
      held = {leave.bequest};
    context_.node.send(from, SeatKept{});
  });
  node.on<SeatKept>([this](NodeId /*from*/, SeatKept /*kept*/) { kept_ = silent(); });
  node.on<TakeSeat>([this](NodeId /*from*/, const TakeSeat& take) {
    if (take.heir == context_.nonce && !silent()) inherit(take.bequest);
  });
}

// There is only one, or a backup from this stop could take the seat a second time.
const Peer* Bequests::choose_keeper() const {
  const Peer* keeper = nullptr;
  for (const Peer& peer : context_.peers) {
    if (!context_.takes_part(peer)) continue;
    if (context_.node.now() < peer.heard + 2 * kTick) return &peer;
    if (keeper == nullptr || peer.heard > keeper->heard) keeper = &peer;
  }
  return keeper;
}

void Bequests::leave() {
  if (!silent()) {
    if (std::ranges::any_of(logs_, &Log::voter)) keeper_ = choose_keeper();
    if (!silent()) return;
    for (Log& log : logs_) log.fall_silent();
  }
  if (kept_) return;
  Bequest bequest{context_.nonce, pulses_, context_.epoch(), context_.machine};
  for (const Log& log : logs_) bequest.shares.push_back(log.share());
  context_.node.send(keeper_->id, LeaveSeat{std::move(bequest)});
}

void Bequests::on_pulse(const Peer& peer, bool first_of_session) {
  const auto found = held_.find(peer.id);
  if (found == held_.end() || peer.nonce == found->second.bequest.nonce) return;
  Held& held = found->second;
  if (held.heir == 0) held.heir = peer.nonce;
  if (first_of_session) held.told = false;
  if (held.heir != peer.nonce || held.told || std::ranges::all_of(logs_, &Log::has_leader)) return;
  held.told = true;
  context_.node.send(peer.id, TakeSeat{held.heir, held.bequest});
}

void Bequests::inherit(const Bequest& bequest) {
  const auto keeps = [this](const Log& log, const Bequest::Share& share) {
    return log.holds(share.synced) && !log.names(context_.nonce);
  };
  if (bequest.epoch != context_.epoch() || bequest.machine != context_.machine ||
      !std::ranges::equal(logs_, bequest.shares, keeps))
    return;
  spdlog::info("{}: it has all that it had confirmed, so it keeps its vote", context_.node.self().name);
  context_.nonce = bequest.nonce;
  // The pulses that it has sent since are no sign of a memory that went back.
  pulses_ += bequest.pulses;
  for (size_t log = 0; log < logs_.size(); ++log) logs_[log].inherit(bequest.shares[log]);
  context_.work.set_soon();
}

}  // namespace duelcast::raft
