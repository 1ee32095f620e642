// What holds for the JSON body of every call.
#pragma once

#include <boost/json/value.hpp>

namespace duelcast {

// Throws Refusal(malformed) where a reader would have to guess: for a key that comes twice, and for a null
// that cannot mean "none". JavaScript writes NaN as null, so a default in its place would hide a mistake.
// `body` is `text`, parsed.
void check_unambiguous(std::string_view text, const boost::json::value& body);

// Of a body that creates a battle, whatever its spacing and the order of its keys. It is stored, so it must
// not change between releases.
uint64_t hash_of_request(const boost::json::value& body);

}  // namespace duelcast
