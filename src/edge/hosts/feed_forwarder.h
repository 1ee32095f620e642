#pragma once

#include "contracts/model/grant.h"
#include "runtime/http/session.h"
#include "runtime/log/leaders.h"

namespace duelcast {

namespace stage {
class FeedHub;
}

// An edge's side of the hosts' connections. It keeps each chunk until the stage has taken it.
class FeedForwarder : public Part {
 public:
  // The URLs of the edges where a battle's host can go on without this one.
  using Elsewhere = std::function<std::vector<std::string>(const BattleId&)>;

  FeedForwarder(Node& node, Leaders& leaders, Elsewhere elsewhere);
  ~FeedForwarder() override;

  // Sessions must be destroyed before the forwarder.
  std::unique_ptr<Session> open(Socket& socket, Grant grant);

  // Whether no stage answers its hosts.
  bool dry() const;
  void on_drain() override { dismiss(Code::draining, "this edge is shutting down"); }
  void on_fleet_change() override;
  // The battle's feeds.
  uint64_t load_of(const BattleId& battle) const override;
  void add_loads(Loads& loads) const override;

 private:
  void dismiss(Code code, const std::string& message);

  std::unique_ptr<stage::FeedHub> hub_;
};

}  // namespace duelcast
