// The URLs that new edges get.
#pragma once

#include "fleet/fleet_file.h"

namespace duelcast {

// A proxy or balancer that a region's edges are behind.
struct SharedUrl {
  auto operator<=>(const SharedUrl&) const = default;

  std::string text;
  // Each edge's name follows it.
  bool has_paths = false;
};

// The region's proxy, or else what all its edges so far are behind, apart from those with a public name.
std::optional<SharedUrl> shared_url(const FleetFile& file, const std::string& region);
// For an edge without a public name.
std::string url_for(const NodeEntry& edge, const std::optional<SharedUrl>& shared, bool tls);
// Brings FleetFile::proxies in line with an edit. A region keeps its proxy while its edges disagree.
void note_proxies(FleetFile& file);
// Its machine has asked for one.
bool has_public_name(const FleetFile& file, const NodeEntry& node);

}  // namespace duelcast
