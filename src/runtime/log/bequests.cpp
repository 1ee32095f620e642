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
    if (take.heir == context_.nonce && take.bequest.disk == found_ && !silent()) inherit(take.bequest);
  });
}

// The others are a majority only with this member.
bool Bequests::needed() const {
  const size_t others =
      std::ranges::count_if(context_.peers, [this](const Peer& peer) { return context_.takes_part(peer); });
  return others > 0 && others + 1 == context_.majority() && context_.wal.works() &&
         std::ranges::any_of(logs_, &Log::voter);
}

uint64_t Bequests::digest() const {
  uint64_t digest = mix64(context_.epoch(), context_.machine);
  for (const Log& log : logs_) digest = mix64(digest, log.digest());
  return digest;
}

void Bequests::leave() {
  if (!silent()) {
    if (!needed()) return;
    keeper_ = &*std::ranges::find_if(context_.peers,
                                     [this](const Peer& peer) { return context_.takes_part(peer); });
    for (Log& log : logs_) log.fall_silent();
  }
  if (kept_) return;
  if (!context_.wal.idle()) return context_.wal.flush();
  Bequest bequest{context_.nonce, pulses_, digest()};
  for (const Log& log : logs_) bequest.shares.push_back(log.share());
  context_.node.send(keeper_->id, LeaveSeat{std::move(bequest)});
}

void Bequests::on_pulse(const Peer& peer, bool first_of_session) {
  const auto found = held_.find(peer.id);
  if (found == held_.end() || peer.nonce == found->second.bequest.nonce) return;
  Held& held = found->second;
  if (held.heir == 0 || (held.heir == peer.nonce && first_of_session))
    context_.node.send(peer.id, TakeSeat{held.heir = peer.nonce, held.bequest});
}

void Bequests::inherit(const Bequest& bequest) {
  const auto admitted_anew = [this](const Log& log) { return log.names(context_.nonce); };
  if (bequest.shares.size() != logs_.size() || std::ranges::any_of(logs_, admitted_anew)) return;
  spdlog::info("{}: its disk is as it left it, so it keeps its vote", context_.node.self().name);
  context_.nonce = bequest.nonce;
  // The pulses that it has sent since are no sign of a memory that went back.
  pulses_ += bequest.pulses;
  for (size_t log = 0; log < logs_.size(); ++log) logs_[log].inherit(bequest.shares[log]);
  context_.work.set_soon();
}

}  // namespace duelcast::raft
