// The JSON forms of docs/protocol.md. Readers throw Refusal, with the key and the cause.
#pragma once

#include <boost/json/value.hpp>

#include "contracts/model/battle.h"
#include "contracts/model/vote.h"

namespace duelcast {

// UTF-8, with or without a byte order mark.
boost::json::value parse_json(std::string_view text);

boost::json::object spec_to_json(const BattleSpec& spec);
// Refuses keys that it does not know.
BattleSpec spec_from_json(const boost::json::value& json);
// The body that seats a host, whose ID is in the address.
HostSpec host_from_json(std::string id, const boost::json::value& json);

// A lost outcome has no points. Only the platform sees those of a pending one, and its `reference`.
boost::json::object battle_to_json(const Battle& battle, bool for_platform = true);
// Skips keys that it does not know. The ballot and `spec.hosts` stay empty, as JSON has neither, and so do
// `points` if they were left out.
Battle battle_from_json(const boost::json::value& json);

std::string_view name_of(Phase phase);
std::string_view name_of(Outcome outcome);
std::string_view name_of(Verdict verdict);

}  // namespace duelcast
