#pragma once

#include "client/viewer.h"
#include "load/context.h"

namespace duelcast::load {

// A phone's second connection, over its own link, for the votes that it resends through another edge. It is
// open only while they are.
class Detour final : private client::ViewerListener {
 public:
  using Answered = std::function<void(Time now, const client::Cast& cast, VoteAnswer answer)>;

  Detour(Context& context, const Phone& phone, const std::string& token, uint64_t seed, Answered answered);

  // False if too many are open.
  bool resend(Time now, const client::Cast& cast, client::EdgeNumber avoid);
  size_t open_votes() const { return voter_.open_votes(); }
  std::vector<client::Cast> take_votes() { return voter_.take_votes(); }

 private:
  void on_vote_answered(Time now, const client::Cast& cast, VoteAnswer answer) override;

  client::Edges all_edges_;
  Random random_;
  client::WebSocket socket_;
  client::Viewer voter_;
  Answered answered_;
};

}  // namespace duelcast::load
