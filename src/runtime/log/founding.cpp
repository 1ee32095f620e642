#include "runtime/log/founding.h"

namespace duelcast::raft {
namespace {

constexpr Duration kRoundTime = 1s;
constexpr size_t kMaxWaitingReplies = 64;

}  // namespace

Founding::Founding(Context& context)
    : context_(context),
      node_(context.node),
      first_member_(node_.fleet().find_cell(node_.self().cell)->members.front() == node_.id()) {
  node_.on<AskEmpty>([this](NodeId from, const AskEmpty& question) { on_question(from, question); });
  node_.on<IsEmpty>([this](NodeId from, const IsEmpty& answer) {
    if (!deadline_.pending() || answer.round != round_) return;
    empty_.insert(from);
    draw_if_all_are_empty();
  });
}

void Founding::found(Reply<Epoch> reply) {
  if (context_.wal.saved(kFirstTicket)) return reply(context_.epoch());
  if (replies_.size() == kMaxWaitingReplies)
    return reply(Error{Code::overloaded, "too many requests to found the cell"});
  replies_.push_back(std::move(reply));
  if (!deadline_.pending()) ask_all();
}

void Founding::ask_all() {
  round_ = node_.world().random();
  empty_.clear();
  deadline_.set_in(kRoundTime);
  for (const Peer& peer : context_.peers) node_.send(peer.id, AskEmpty{round_});
  draw_if_all_are_empty();
}

// A member with an epoch does not answer: its pulses tell the asker that epoch.
void Founding::on_question(NodeId from, const AskEmpty& question) {
  if (context_.epoch() != 0 || std::ranges::count(context_.peers, from, &Peer::id) == 0) return;
  node_.send(from, IsEmpty{question.round});
  if (first_member_) ask_all();
}

void Founding::draw_if_all_are_empty() {
  if (!first_member_ || context_.epoch() != 0 || empty_.size() < context_.peers.size()) return;
  context_.wal.set_epoch(std::max<Epoch>(1, node_.world().random()));
  context_.work.set_soon();
}

void Founding::on_founded() {
  deadline_.cancel();
  reply_to_all(context_.epoch());
}

void Founding::give_up() {
  std::string silent;
  for (const Peer& peer : context_.peers) {
    if (!empty_.contains(peer.id)) silent += " " + peer.name;
  }
  reply_to_all(Error{Code::unavailable, silent.empty()
                                            ? "the epoch is not saved yet: check the members' disks and links"
                                            : "not known to be empty:" + silent});
}

void Founding::reply_to_all(const Result<Epoch>& result) {
  for (const auto& reply : std::exchange(replies_, {})) reply(result);
}

}  // namespace duelcast::raft
