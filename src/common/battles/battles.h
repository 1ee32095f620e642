#pragma once

#include "common/battles/usage_reporter.h"
#include "common/votes/fair_room.h"
#include "contracts/model/grant.h"

namespace duelcast {

// An edge's or a relay's copies of the battles in use there. Each is watched once, however many clients ask
// for it.
//
// A copy may be old. A roster only grows, so an old copy can say yes, but only the stage can say no. A host
// may have been removed since, so the stage judges each use of a host's grant.
//
// A close takes a watcher that vanishes for lost voters. So a node that the fleet has drained ends its
// watches before it stops, and stays for the calls that follow. Any other node's clients may have nowhere to
// go.
class Battles : public Part, private BattleSource::Listener {
 public:
  struct Copy {
    BattlePtr battle;
    // On all edges together, roughly. It may stay 0 while one edge is enough for them.
    uint32_t viewers = 0;
    // Holders add what they send, and it is reported to the stage.
    std::shared_ptr<UsageReporter::Meter> meter{};
  };
  using Listener = BattleSource::Listener;
  // Its battle follows the stage for as long as it is held. Each holder counts as a viewer.
  using Held = std::shared_ptr<const Copy>;
  // Whether a battle has the hosts or seats that a request names. An empty one always holds.
  using Test = std::function<bool(const Battle&)>;

  using Overdrawn = std::function<void(const stage::Overdrawn&)>;

  static Test offering(Layout layout) {
    return [layout](const Battle& battle) { return offers(battle, layout); };
  }

  // A battle that nobody holds or finds for this long is no longer watched.
  static constexpr Duration kKeep = 20s;

  // `listener` hears what the source says, before those who wait for it.
  Battles(Node& node, Leaders& leaders, Listener* listener = nullptr);

  StageClient& stage() { return source_.stage(); }
  // Null unless it is here already. Refuse nothing for what it lacks.
  const Battle* find(const BattleId& id);
  // Replies at once if the copy here passes `test` and a viewer's `grant` opens it. A copy that fails `test`,
  // and the errors `forbidden` and `unknown_battle`, come only once the stage has confirmed them, after this
  // call. If it is silent, the error is transient. `grant` is null for the platform, or if it has been
  // checked.
  void get(const BattleId& id, const Grant* grant, Test test, Reply<Held> reply);

  // Whether `grant` may have the stage asked for this battle. Each token may name only a few at a time that
  // are not known here, whatever other tokens do. Beyond that, `get` says `rate_limited`.
  bool may_look_up(const BattleId& id, const Grant& grant);

  // Neither the stage nor a relay can tell this node of changes.
  bool cut_off(const BattleId& id) const { return source_.cut_off(id); }

  // These pass it towards the stage, if the battle is watched here.
  void spend(const stage::Spent& spent) { source_.tell(spent); }
  void tell(const roster::Report& report) { source_.tell(report); }
  void pass_on(NodeId from, const stage::Used& used) { usage_.pass_on(from, used); }
  // It is told what the stage says of tokens.
  void hear_overdrawn(Overdrawn overdrawn) { overdrawn_ = std::move(overdrawn); }

  // It is told of each newer copy, before those who wait for one.
  void hear_changes(std::function<void(const Battle&)> changed) { changed_ = std::move(changed); }

  // Counts viewers who hold no copy here. They must be taken off again.
  void add_viewers(const BattleId& id, int64_t more);
  int64_t holders(const BattleId& id) const;
  // kNever if it is not watched here.
  Time watched_since(const BattleId& id) const;
  // Those who hold a copy and those who were added.
  uint32_t viewers_here(const BattleId& id) const;
  // See Copy::viewers.
  uint32_t viewers(const BattleId& id) const;
  // A watcher below has vanished. If this node stops before it can tell the close, it must seem lost itself.
  void note_loss(const BattleId& id);

  void on_leave() override;
  bool drained() const override { return node_.now() >= called_until_; }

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

    Holder holder;
    Time since;
    Time last_used;
    Time lost = kLongAgo;
    std::vector<Waiter> waiting;
    // `viewers_here`, as the source was last told.
    uint32_t reported = 0;
    uint64_t questions = 0;
    bool asking = false;
    Time ask_from;
    Timer ask;
  };
  using EntryPtr = std::shared_ptr<Entry>;

  void ask(const BattleId& id);
  void report(const BattleId& id);
  void on_watched(const BattleId& id, const Result<BattlePtr>& battle) override;
  void on_counted(const BattleId& id, uint32_t viewers) override;
  void on_overdrawn(const stage::Overdrawn& news) override { overdrawn_(news); }
  void on_unserved(const BattleId& id) override;
  void learn(const EntryPtr& entry, const Result<BattlePtr>& battle, uint64_t answered_question);
  bool is_idle(const BattleId& id, const EntryPtr& entry) const;
  void stay_for_calls();
  void sweep();

  Listener* listener_;
  Overdrawn overdrawn_ = [](const stage::Overdrawn& /*news*/) {};
  std::function<void(const Battle&)> changed_ = [](const Battle& /*copy*/) {};
  BattleSource source_;
  UsageReporter usage_{node_, source_};
  absl::flat_hash_map<BattleId, EntryPtr> entries_;
  absl::flat_hash_map<BattleId, int64_t> added_;
  // By room and token: the battles that it has named since the last sweep, and that were not known here.
  absl::flat_hash_map<std::pair<std::string, uint64_t>, std::vector<BattleId>> guesses_;
  FairRoom waiting_;
  uint64_t& confirmations_;
  bool leaving_ = false;
  Time called_until_ = kLongAgo;
  Timer sweep_;
};

}  // namespace duelcast
