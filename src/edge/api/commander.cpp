#include "edge/api/commander.h"

#include "common/battles/rules.h"
#include "contracts/protocol/battle_json.h"

namespace duelcast::api {

Commander::Commander(const Call& call)
    : stage_(call.edge.stage()),
      battle_(call.battle_id()),
      respond_(call.respond),
      probe_(call.request.probe),
      pass_(ProxyPass::of(call.request)) {}

void Commander::run(command::Command command) const {
  const bool unfenced = !stage::can_undo(command) && !std::holds_alternative<command::Read>(command);
  const Respond respond = pass_ && unfenced ? pass_->minding_copies(respond_) : respond_;
  auto reply = then<BattlePtr>(
      respond, [respond](const BattlePtr& battle) { respond(HttpResponse::json(battle_to_json(*battle))); });
  if (!pass_) return stage_.run(battle_, std::move(command), std::move(reply), probe_);
  const auto [term, us] = pass_->reading;
  const stage::Fence dated_back{term, us - std::min(us, pass_->age_us), us, pass_->connection, pass_->place};
  stage_.run(battle_, std::move(command), std::move(reply), dated_back,
             [respond, pass = *pass_](const stage::Fence& fence) {
               respond(pass.again({fence.term, fence.number}));
             });
}

}  // namespace duelcast::api
