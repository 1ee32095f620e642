#pragma once

#include <set>

#include "load/scripted_host.h"

namespace duelcast::load {

// The battles that one part owns: it creates and feeds them, ends them, and reads their finals.
class OwnedBattles {
 public:
  explicit OwnedBattles(Context& context) : context_(context) {}

  // Opens a rank's first battle. A timed one needs time 0.
  void start(BattleNumber first);
  // Sees to it that the rank's later timed battles are each created at the right moment.
  void plan_timed(BattleNumber first);
  // Also opens the one that follows.
  void close(BattleNumber battle);
  void drop_host(BattleNumber battle, HostNumber host, Time until);

  // Battles whose hosts have not all had a chunk saved yet.
  size_t starting() const;
  // Reads of finals that are under way.
  size_t reading() const { return reading_.size(); }
  // Reads every final again, since none may ever change.
  void read_finals_again();
  // The finals still unread count as missing.
  void give_up();

 private:
  void open(BattleNumber battle);
  Duration wait_for(BattleNumber timed) const;
  void read_final(BattleNumber battle);

  Context& context_;
  std::map<BattleNumber, std::vector<std::shared_ptr<ScriptedHost>>> hosts_;
  std::set<BattleNumber> reading_;
  std::vector<BattleNumber> closed_;
};

}  // namespace duelcast::load
