// One battle of the demo and its rematch, with its hosts, its voters and a viewer who keeps switching.
#pragma once

#include "demo/crowd.h"
#include "demo/feeder.h"
#include "demo/watcher.h"

namespace duelcast::tools {

// It must last as long as the gateway's loop runs.
class DemoBattle {
 public:
  DemoBattle(Gateway& gateway, Screen& screen, const Keys& keys, CodecKind codec, Duration voting);

  const BattleId& id() const { return id_; }
  const std::string& viewer_token() const { return viewer_token_; }
  std::string host_token(size_t host) const;

  // Runs until the viewer has had this much of the picture.
  void play_for(Duration picture);
  // Runs to the result and prints it, as `finish` does, and then until the viewer has followed to a rematch.
  void rematch(bool others_vote);
  // Runs to the end and prints the result. Throws unless the run was whole and the final tally holds exactly
  // the acknowledged votes, or at least those if `others_vote`.
  void finish(bool others_vote);

 private:
  void bring_people();
  void switch_layout(Time now);
  void wait_for(const std::function<bool()>& done, Duration limit);
  void check_result(bool others_vote);

  Gateway& gateway_;
  Screen& screen_;
  Keys keys_;
  BattleSpec spec_;
  BattleId id_;
  std::string viewer_token_;
  std::deque<Feeder> feeders_;
  // One for each battle.
  std::deque<Crowd> crowds_;
  Watcher watcher_;
  client::Alarm tap_alarm_;
  size_t taps_ = 0;
};

}  // namespace duelcast::tools
