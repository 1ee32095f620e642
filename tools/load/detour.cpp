#include "load/detour.h"

namespace duelcast::load {

Detour::Detour(Context& context, const Phone& phone, const std::string& token, uint64_t seed,
               Answered answered)
    : all_edges_(context.platform.all_edges(context.platform.serving(phone.region()))),
      random_(seed),
      socket_(context.network, "/v1/watch", token),
      voter_(socket_, all_edges_, random_.next(), *this),
      answered_(std::move(answered)) {
  phone.share_with(socket_);
  socket_.drive(voter_);
  voter_.set_vote_timeout(context.scenario.votes.timeout);
}

bool Detour::resend(Time now, const client::Cast& cast, client::EdgeNumber avoid) {
  std::vector<client::EdgeNumber> others = *all_edges_;
  if (others.size() > 1) std::erase(others, avoid);
  std::swap(others.front(), others[random_.below(others.size())]);
  voter_.set_edges(std::make_shared<const std::vector<client::EdgeNumber>>(std::move(others)));
  socket_.review_deadline();
  return voter_.resend(now, cast);
}

void Detour::on_vote_answered(Time now, const client::Cast& cast, VoteAnswer answer) {
  if (voter_.open_votes() == 0) voter_.close(now);
  answered_(now, cast, answer);
}

}  // namespace duelcast::load
