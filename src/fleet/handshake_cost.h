#pragma once

#include <filesystem>

namespace duelcast {

// An edge's CPU for one TLS handshake with this certificate. One that cannot be read yet counts as RSA-2048.
double handshake_ms(const std::filesystem::path& certificate);

}  // namespace duelcast
