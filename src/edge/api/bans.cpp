#include "edge/api/bans.h"

#include <set>

namespace duelcast::api {
namespace {

struct Walk {
  StageClient& stage;
  command::Ban ban;
  Reply<bool> reply;
  // Battles may name each other.
  std::set<BattleId> visited;
  bool any = false;
};

void go_on(const std::shared_ptr<Walk>& walk, const std::optional<BattleId>& next) {
  if (!next || !walk->visited.insert(*next).second) return walk->reply(walk->any);
  walk->stage.run(*next, walk->ban, [walk, id = *next](const Result<BattlePtr>& battle) {
    if (battle) {
      walk->any |= (*battle)->phase != Phase::ended || (*battle)->bans(walk->ban.people.front());
      return go_on(walk, (*battle)->next);
    }
    const auto& [code, message] = battle.error();
    if (code == Code::unknown_battle) return walk->reply(true);
    walk->reply(
        Error{code, "the bans have not reached battle " + to_string(id) + ", which follows: " + message});
  });
}

}  // namespace

void ban_in_following(StageClient& stage, const Battle& battle, std::vector<uint64_t> people,
                      Reply<bool> reply) {
  if (people.empty()) return reply(false);
  go_on(
      std::make_shared<Walk>(Walk{stage, {std::move(people), /*ahead=*/true}, std::move(reply), {battle.id}}),
      battle.next);
}

}  // namespace duelcast::api
