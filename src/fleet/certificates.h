#pragma once

#include <optional>

#include "base/time.h"
#include "fleet/fleet_file.h"

namespace duelcast {

// When a certificate runs out.
struct Expiry {
  bool valid(WallMs now) const;
  // Lower for one that is in trouble sooner.
  auto reach(WallMs now) const { return std::pair(valid(now), until_s); }
  // Empty from its start until its last 14 days, or the last quarter of a shorter life.
  std::string notice(WallMs now) const;

  std::filesystem::path file;
  // Seconds since 1970.
  int64_t from_s = 0;
  int64_t until_s = 0;
};

// One that is not valid yet, or else the first to run out, among the certificates that a node of this role
// shows or trusts on its own ports.
std::optional<Expiry> first_expiry(const FleetFile& file, Role role, WallMs now);

// Whether the first certificate in `file` was issued before that in `other`. False unless both have one.
bool is_earlier(const std::filesystem::path& file, const std::filesystem::path& other);
// Whether a client that dials this host name or address would take the first certificate in the file for it.
bool is_for_host(const std::filesystem::path& file, const std::string& host);

}  // namespace duelcast
