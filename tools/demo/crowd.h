// The demo's voters. They keep every answer, so that the final tally can be checked against them.
#pragma once

#include <deque>
#include <map>
#include <random>

#include "client/net/web_socket.h"
#include "client/viewer.h"
#include "demo/gateway.h"

namespace duelcast::tools {

class Crowd final : client::ViewerListener {
 public:
  // Watches, votes until voting closes, and sends some votes twice.
  Crowd(Gateway& gateway, const BattleId& battle, const Keys& keys, size_t hosts);

  // Voting has closed, and every vote has its answer.
  bool finished() const;
  // By host number: the distinct votes that were acknowledged.
  std::vector<uint64_t> acknowledged() const;
  size_t repeats() const { return repeats_; }

 private:
  struct Voter {
    Voter(Gateway& gateway, const client::Edges& edges, const std::string& token,
          client::ViewerListener& listener);

    client::WebSocket socket;
    client::Viewer viewer;
  };

  void vote(Time now);
  void on_segment(Time now, const client::Arrival& segment) override;
  void on_vote_answered(Time now, const client::Cast& cast, VoteAnswer answer) override;

  size_t hosts_;
  std::deque<Voter> voters_;
  client::Alarm alarm_;
  std::mt19937_64 random_;
  std::map<VoteId, HostNumber> saved_;
  size_t rounds_ = 0;
  size_t repeats_ = 0;
  bool closed_ = false;
};

}  // namespace duelcast::tools
