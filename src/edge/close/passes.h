// A pass lets a voter who moves prove its number to the next edge. It is signed with the battle's ballot key,
// which only nodes know, and holds for one visit.
#pragma once

#include "contracts/messages/roster.h"
#include "contracts/model/battle.h"
#include "contracts/protocol/messages.h"

namespace duelcast {

std::string sign_pass(const Battle& battle, protocol::Visit visit, const roster::Pass& pass);
// The battle that it claims to be of, if it names one.
std::optional<BattleId> battle_of_pass(std::string_view shown);
// Nothing unless sign_pass made `shown` for that battle and visit.
std::optional<roster::Pass> check_pass(const Battle& battle, protocol::Visit visit, std::string_view shown);

}  // namespace duelcast
