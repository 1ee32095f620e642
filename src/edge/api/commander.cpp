#include "edge/api/commander.h"

#include "contracts/protocol/battle_json.h"

namespace duelcast::front {

Commander::Commander(const Call& call)
    : stage_(call.edge.stage()),
      battle_(call.battle_id()),
      respond_(call.respond),
      probe_(call.request.probe),
      pass_(ProxyPass::of(call.request)) {}

void Commander::run(command::Command command) const {
  auto reply = then<BattlePtr>(respond_, [respond = respond_](const BattlePtr& battle) {
    respond(HttpResponse::json(battle_to_json(*battle)));
  });
  if (!pass_) return stage_.run(battle_, std::move(command), std::move(reply), probe_);
  const auto [term, us] = pass_->reading;
  const stage::Fence dated_back{term, us - std::min(us, pass_->age_us), us, pass_->connection, pass_->place};
  stage_.run(battle_, std::move(command), std::move(reply), dated_back,
             [respond = respond_, pass = *pass_](const stage::Fence& fence) {
               respond(pass.again({fence.term, fence.number}));
             });
}

}  // namespace duelcast::front
