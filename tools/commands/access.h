// How host, watch and vote reach a battle: with an edge and a token, or else with a fleet's own file.
#pragma once

#include "commands/commands.h"
#include "demo/gateway.h"
#include "fleet/fleet_file.h"

namespace duelcast {

class Access {
 public:
  // Adds BATTLE, --edge, --token, --ca and --fleet.
  void add_options(CLI::App& command);

  BattleId battle() const { return parse_battle_id(battle_); }
  bool has_token() const { return !token_.empty(); }
  // The one given, or else a new one for a viewer, or for the host with this ID, and for BATTLE or another.
  std::string token(const std::string& host = {}, const std::optional<BattleId>& other = {}) const;
  // The one given, or else a new one for a spectator of that battle.
  std::string spectator_token(const BattleId& watched) const;
  // The one given, or else a new one for the viewer with this `sub`.
  std::string viewer_token(const std::string& sub) const;
  // The token given, or else the fleet's key.
  std::string platform_key() const;
  std::unique_ptr<tools::Gateway> connect() const;

 private:
  FleetFile fleet(std::string_view instead) const;

  std::string battle_;
  std::vector<std::string> edges_;
  std::string token_;
  std::filesystem::path ca_;
  std::filesystem::path fleet_;
};

}  // namespace duelcast
