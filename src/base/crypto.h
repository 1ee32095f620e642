#pragma once

#include <string>
#include <string_view>

namespace duelcast {

// From the system's secure source.
std::string random_bytes(size_t count);
// 32 raw bytes.
std::string hmac_sha256(std::string_view key, std::string_view text);
// Takes a time that does not depend on where the two differ.
bool same_secret(std::string_view a, std::string_view b);

}  // namespace duelcast
