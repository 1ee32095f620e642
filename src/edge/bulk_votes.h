#pragma once

#include "contracts/protocol/messages.h"
#include "edge/voting.h"

namespace duelcast {

// Takes batches of votes from the platform's back end.
class BulkVotes : public Part {
 public:
  BulkVotes(Node& node, Voting& voting);

  std::unique_ptr<Session> open(Socket& socket);
  void on_drain() override { draining_ = true; }
  bool drained() const override { return open_batches_ == 0; }

 private:
  class Connection;

  // The socket expires with the connection.
  void take(std::weak_ptr<Socket> socket, std::string_view message);

  Voting& voting_;
  // The router answers every vote within seconds, which bounds these.
  size_t open_batches_ = 0;
  bool draining_ = false;
  std::vector<Vote> votes_;
  std::vector<Voting::Group> groups_;
};

}  // namespace duelcast
