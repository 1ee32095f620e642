#include "stage/commands/reserver.h"

namespace duelcast::stage {
namespace {

constexpr Duration kReserveEvery = 200ms;

}  // namespace

void Reserver::wake() {
  if (!term_.state.books().unreserved.ends_ms.empty()) timer_.set_by(term_.node.now() + kReserveEvery);
}

void Reserver::ask() {
  for (const auto& [next, end_ms] : term_.state.books().unreserved.ends_ms) {
    StageClient& client = shards_.client();
    if (end_ms <= term_.node.world().wall_ms() || client.is_removed(next)) {
      term_.propose(step::Reserved{next});
    } else if (client.has_leader(next) && asked_.insert(next).second) {
      client.run(next, command::Reserve{.named = true},
                 term_.guard([this, id = next](const Result<BattlePtr>& found) {
                   asked_.erase(id);
                   if (found || found.error().code == Code::unknown_battle) term_.propose(step::Reserved{id});
                 }));
    }
  }
  wake();
}

}  // namespace duelcast::stage
