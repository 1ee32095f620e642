#pragma once

#include "fleet/fleet_file.h"

namespace duelcast {

// Writes a certificate for these nodes' addresses, which is also its own authority, and its key.
TlsFiles write_self_signed(const std::filesystem::path& folder, const std::vector<NodeEntry>& nodes);

}  // namespace duelcast
