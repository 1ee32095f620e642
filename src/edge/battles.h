#pragma once

#include "edge/session.h"
#include "stage/stage_client.h"

namespace duelcast {

// An edge's copies of the battles in use there. Each is watched once, however many clients ask for it.
//
// A copy may be old. A roster only grows, so an old copy can say yes, but only the stage can say no.
class Battles {
 public:
  struct Copy {
    BattlePtr battle;
  };
  // Its battle follows the stage for as long as it is held.
  using Held = std::shared_ptr<const Copy>;
  // Whether a battle has the hosts or seats that a request names. An empty one always holds.
  using Test = std::function<bool(const Battle&)>;

  static Test offering(Layout layout) {
    return [layout](const Battle& battle) { return offers(battle, layout); };
  }

  // A battle that nobody holds or finds for this long is no longer watched.
  static constexpr Duration kKeep = 20s;

  Battles(Node& node, Leaders& leaders);

  StageClient& stage() { return stage_; }
  // Null unless it is here already. Refuse nothing for what it lacks.
  const Battle* find(const BattleId& id);
  // Replies at once if the copy here passes `test` and `grant` opens it. A copy that fails `test`, and the
  // errors `forbidden` and `unknown_battle`, come only once the stage has confirmed them, after this call. If
  // it is silent, the error is transient. `grant` is null for the platform, or if it has been checked.
  void get(const BattleId& id, const Grant* grant, Test test, Reply<Held> reply);

 private:
  struct Waiter {
    std::optional<Grant> grant;
    Test test;
    Reply<Held> reply;
    Time deadline;
    // The first question to the stage that is asked after the request came.
    uint64_t question = 0;
  };
  // All who wait for a battle share one question at a time, so refusals cost the stage little.
  struct Entry : Copy {
    Entry(Battles& battles, const BattleId& id);

    Time last_used;
    std::vector<Waiter> waiting;
    uint64_t questions = 0;
    bool asking = false;
    Time ask_from;
    Timer ask;
  };
  using EntryPtr = std::shared_ptr<Entry>;

  bool may_look_up(const Grant* grant);
  void ask(const BattleId& id);
  void on_watched(const BattleId& id, const Result<BattlePtr>& battle);
  void learn(const EntryPtr& entry, const Result<BattlePtr>& battle, uint64_t answered_question);
  void sweep();

  Node& node_;
  StageClient stage_;
  absl::flat_hash_map<BattleId, EntryPtr> entries_;
  // By room: the battles that its tokens have named since the last sweep, and that are not known to exist.
  absl::flat_hash_map<std::string, int> guesses_;
  size_t waiting_ = 0;
  uint64_t& confirmations_;
  Timer sweep_;
};

}  // namespace duelcast
