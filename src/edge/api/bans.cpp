#include "edge/api/bans.h"

#include <set>

#include "common/battles/rules.h"

namespace duelcast::api {
namespace {

using Ruling = StageClient::Ruling;

// A moderator cannot wait for the battles that follow. After this the viewer is kept out of the first.
constexpr Duration kModeratorsPatience = 1s;

struct Errand {
  BattleId battle;
  command::Command command;
  std::optional<command::Tag> seen{};
  bool reserved = false;
  // What its shard has last asked for.
  std::optional<command::Legacy> owed{};
};

// Runs a command, and first the bans that its shard wants passed on, and theirs in turn.
class Walk : public std::enable_shared_from_this<Walk> {
 public:
  explicit Walk(StageClient& stage)
      : stage_(stage), hurry_(stage.node(), [this] { keep_out(errands_.front()); }) {}

  void run(Errand first, std::function<void(const Ruling&)> reply) {
    ruled_ = std::move(reply);
    path_.insert(first.battle);
    errands_.push_back(std::move(first));
    hurry_.set_in(kModeratorsPatience);
    ask();
  }

  // From a battle that has ended.
  void follow(const BattleId& ended, const command::Legacy& legacy, Reply<bool> reply) {
    followed_ = std::move(reply);
    path_.insert(ended);
    pass_on(legacy);
  }

 private:
  // The shard asks a second time only if another call has changed the bans or the next battle meanwhile.
  void ask() {
    const Errand& errand = errands_.back();
    command::Command command = errand.command;
    if (auto* ban = std::get_if<command::Ban>(&command)) ban->passed_on = errand.owed.has_value();
    stage_.run(
        errand.battle, std::move(command), errand.seen,
        [self = shared_from_this()](const Ruling& ruling) { self->take(ruling); }, errand.owed,
        errand.reserved);
  }

  void take(const Ruling& ruling) {
    if (ruling.owed) {
      errands_.back().owed = ruling.owed;
      return pass_on(*ruling.owed);
    }
    if (errands_.size() == 1) hurry_.cancel();
    if (errands_.size() == 1 && ruled_) return ruled_(ruling);
    const Errand done = std::move(errands_.back());
    errands_.pop_back();
    const std::vector<uint64_t>& people = std::get<command::Ban>(done.command).people;
    const auto& [code, message] = ruling.error;
    if (code != Code::ok && code != Code::unknown_battle)
      return fail({code, "the bans have not reached battle " + to_string(done.battle) +
                             ", which follows: " + message});
    const Battle* battle = ruling.battle.get();
    if (code == Code::ok && battle->phase == Phase::ended && !std::ranges::includes(battle->banned, people))
      return battle->next ? pass_on({*battle->next, people}) : go_back(false);
    go_back(true);
  }

  void pass_on(const command::Legacy& legacy) {
    if (errands_.empty() && stage_.is_removed(legacy.heir)) {
      return fail({Code::ended,
                   "the battle has ended, and the cell of one that follows is removed: ban the viewer in the "
                   "running battle"});
    }
    if (stage_.is_removed(legacy.heir) || !path_.insert(legacy.heir).second) return go_back(false);
    if (errands_.empty()) hurry_.set_in(kModeratorsPatience);
    entered_.emplace_back(errands_.size(), legacy.heir);
    errands_.push_back({legacy.heir, command::Ban{legacy.people, /*ahead=*/true}});
    ask();
  }

  // What the last errand owes has been passed on.
  void go_back(bool to_any) {
    if (errands_.empty()) return followed_(to_any);
    for (; !entered_.empty() && entered_.back().first >= errands_.size(); entered_.pop_back())
      path_.erase(entered_.back().second);
    ask();
  }

  // The call's repeat completes the bans.
  void fail(const Error& error) {
    hurry_.cancel();
    if (is_transient(error.code))
      std::ranges::for_each(errands_, [this](const Errand& errand) { keep_out(errand); });
    ruled_ ? ruled_({error}) : followed_(error);
  }

  void keep_out(const Errand& errand) {
    if (const auto* ban = std::get_if<command::Ban>(&errand.command)) {
      stage_.run(errand.battle, command::Ban{.people = ban->people, .ahead = ban->ahead, .here_only = true},
                 {}, [](const Ruling& /*any*/) {});
    }
  }

  StageClient& stage_;
  // Only one of the two is set.
  std::function<void(const Ruling&)> ruled_;
  Reply<bool> followed_;
  // Each waits for the next.
  std::vector<Errand> errands_;
  // The battles on the way to the last, since battles may name each other. `entered_` has them in order, each
  // with the number of errands before it.
  std::set<BattleId> path_;
  std::vector<std::pair<size_t, BattleId>> entered_;
  Timer hurry_;
};

// Whether the battle, as it was read, would have the command's `next` afterwards.
bool would_name(const Ruling& read, const command::Command& command) {
  if (!read.battle) return std::holds_alternative<command::Create>(command);
  try {
    stage::wish_holds(*read.battle, command);
    return true;
  } catch (const Refusal&) {
    return false;
  }
}

// A reservation keeps a draining cell busy, so a command that is refused anyway makes none. The read also
// tells an edge that has just started the fleet's format.
void reserve_and_run(StageClient& stage, const BattleId& next, const Errand& errand,
                     const std::function<void(const Ruling&)>& reply) {
  const auto run = [&stage, errand, reply](bool reserved) {
    std::make_shared<Walk>(stage)->run({errand.battle, errand.command, errand.seen, reserved}, reply);
  };
  stage.run(errand.battle, command::Read{}, {}, [=, &stage](const Ruling& read) {
    if (is_transient(read.error.code)) return reply(read);
    if (!would_name(read, errand.command)) return run(false);
    const bool repeats = read.battle && read.battle->next == next;
    stage.reserve(next, [=](const Result<bool>& reserved) {
      if (reserved || repeats) return run(reserved && *reserved);
      reply({Error{Code::conflict, "the cell of the ID in `next` is draining: name a new ID"}});
    });
  });
}

}  // namespace

void run_passing_bans(StageClient& stage, const BattleId& battle, command::Command command,
                      const std::optional<command::Tag>& seen, std::function<void(const Ruling&)> reply) {
  Errand errand{battle, std::move(command), seen};
  const std::optional<BattleId> next = stage::next_named_by(errand.command);
  next ? reserve_and_run(stage, *next, errand, reply)
       : std::make_shared<Walk>(stage)->run(std::move(errand), std::move(reply));
}

void ban_in_following(StageClient& stage, const Battle& battle, std::vector<uint64_t> people,
                      Reply<bool> reply) {
  if (!battle.next) return reply(false);
  std::make_shared<Walk>(stage)->follow(battle.id, {*battle.next, std::move(people)}, std::move(reply));
}

}  // namespace duelcast::api
