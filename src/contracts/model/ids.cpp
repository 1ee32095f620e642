#include "contracts/model/ids.h"

#include <boost/algorithm/hex.hpp>
#include <boost/uuid/string_generator.hpp>

#include "base/wire.h"

namespace duelcast {
namespace {

template <class Id>
Id parse_id(std::string_view text, const std::string& what) {
  try {
    return std::bit_cast<Id>(boost::uuids::string_generator()(text.begin(), text.end()));
  } catch (const std::runtime_error&) {
    throw Refusal(Code::malformed, what + " must be 32 hex digits or a UUID");
  }
}

}  // namespace

std::string to_string(const BattleId& id) { return boost::algorithm::hex_lower(wire::encode(id)); }
std::string to_string(const VoteId& id) { return boost::algorithm::hex_lower(wire::encode(id)); }
BattleId parse_battle_id(std::string_view text) { return parse_id<BattleId>(text, "a battle ID"); }
VoteId parse_vote_id(std::string_view text) { return parse_id<VoteId>(text, "a vote ID"); }

}  // namespace duelcast
