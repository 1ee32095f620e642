#pragma once

#include "fleet/fleet_file.h"

namespace duelcast {

// Writes a certificate for these nodes' addresses, which is also its own authority, and its key.
TlsFiles write_self_signed(const std::filesystem::path& folder, const std::vector<NodeEntry>& nodes);
// The same with an authority of its own. Machines that write them from one secret trust each other's.
TlsFiles write_from_secret(const std::filesystem::path& folder, const std::vector<NodeEntry>& nodes,
                           std::string_view secret);

}  // namespace duelcast
