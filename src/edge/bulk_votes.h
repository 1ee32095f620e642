#pragma once

#include "edge/voting.h"
#include "protocol/messages.h"

namespace duelcast {

// Takes batches of votes from the platform's back end.
class BulkVotes : public Part {
 public:
  BulkVotes(Node& node, Voting& voting);

  std::unique_ptr<Session> open(Socket& socket);
  void on_drain() override { draining_ = true; }
  bool drained() const override { return batches_.empty(); }

 private:
  class Connection;
  struct Batch {
    // Expires with the connection.
    std::weak_ptr<Socket> socket;
    protocol::BulkAnswers reply;
    size_t unanswered = 0;
  };

  void take(std::weak_ptr<Socket> socket, std::string_view message);
  void answer(uint32_t key, uint32_t offset, std::span<const VoteAnswer> answers);

  Voting& voting_;
  // The router answers every vote within seconds, which bounds these.
  absl::flat_hash_map<uint32_t, Batch> batches_;
  uint32_t next_key_ = 0;
  bool draining_ = false;
  std::vector<Vote> votes_;
  std::vector<std::pair<BattleId, size_t>> groups_;
};

}  // namespace duelcast
