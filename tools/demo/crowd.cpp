#include "demo/crowd.h"

#include <algorithm>

namespace duelcast::tools {
namespace {

constexpr size_t kVoters = 20;
constexpr Duration kRound = 100ms;
constexpr size_t kRoundsOfAFavourite = 30;

}  // namespace

Crowd::Voter::Voter(Gateway& gateway, const client::Edges& edges, const std::string& token,
                    client::ViewerListener& listener)
    : socket(gateway.network(), "/v1/watch", token), viewer(socket, edges, random_number(), listener) {
  socket.drive(viewer);
}

Crowd::Crowd(Gateway& gateway, const BattleId& battle, const Keys& keys, size_t hosts)
    : hosts_(hosts), alarm_(gateway.network(), [this](Time now) { vote(now); }), random_(random_number()) {
  const client::Edges edges = gateway.find_edges(battle, own_token(keys, battle));
  client::ViewerListener& listener = *this;
  const Time now = client::steady_now();
  for (size_t i = 0; i < kVoters; ++i) {
    Voter& voter = voters_.emplace_back(gateway, edges, own_token(keys, battle), listener);
    voter.viewer.join(now, battle, {}, {now});
    voter.socket.review_deadline();
  }
  alarm_.set(now);
}

bool Crowd::finished() const {
  return closed_ &&
         std::ranges::all_of(voters_, [](const Voter& voter) { return voter.viewer.open_votes() == 0; });
}

std::vector<uint64_t> Crowd::acknowledged() const {
  std::vector<uint64_t> counts(hosts_);
  for (const auto& [id, host] : saved_) ++counts.at(host);
  return counts;
}

// Half of the votes go to a favourite that changes, so that the lead does too.
void Crowd::vote(Time now) {
  closed_ =
      closed_ || std::ranges::none_of(voters_, [](const Voter& voter) { return voter.viewer.has_run(); });
  if (closed_) return;
  const size_t favourite = rounds_++ / kRoundsOfAFavourite;
  for (Voter& voter : voters_) {
    const HostNumber host = (random_() % 2 == 0 ? favourite : random_()) % hosts_;
    voter.viewer.vote(now, random_vote_id(), host);
    voter.socket.review_deadline();
  }
  alarm_.set(now + kRound);
}

// A viewer is offered no vote after the close's last probe, so none may ever be answered `closed`.
void Crowd::on_segment(Time /*now*/, const client::Arrival& segment) {
  closed_ = closed_ || segment.phase != Phase::voting;
}

void Crowd::on_vote_answered(Time now, const client::Cast& cast, VoteAnswer answer) {
  closed_ = closed_ || answer.verdict == Verdict::closed;
  if (!answer.saved() || !saved_.emplace(cast.vote.id, answer.host).second || random_() % 20 != 0) return;
  // As if the answer had been lost.
  ++repeats_;
  voters_[random_() % kVoters].viewer.resend(now, cast);
}

}  // namespace duelcast::tools
