#pragma once

#include "contracts/protocol/messages.h"
#include "edge/votes/voting.h"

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
  // It expires with the connection.
  struct Client {
    Socket& socket;
    size_t open_batches = 0;
  };

  void take(const std::shared_ptr<Client>& client, std::string_view message);

  Voting& voting_;
  // The router's room bounds these.
  size_t open_batches_ = 0;
  bool draining_ = false;
  std::vector<Vote> votes_;
  std::vector<Voting::Group> groups_;
};

}  // namespace duelcast
