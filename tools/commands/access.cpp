#include "commands/access.h"

#include <fmt/format.h>

#include "commands/options.h"

namespace duelcast {

void Access::add_options(CLI::App& command) {
  command.add_option("battle", battle_, "The battle's ID")->required();
  command.add_option("--edge", edges_, "An edge's address; by default those of the fleet file")
      ->allow_extra_args(false)
      ->envname("DUELCAST_EDGE");
  command.add_option("--token", token_, "A token; by default one is signed with the fleet file's key")
      ->envname("DUELCAST_TOKEN");
  command.add_option("--ca", ca_, "Trust this authority in place of the system's")->check(CLI::ExistingFile);
  add_fleet_option(command, fleet_);
}

std::string Access::token(const std::string& host, const std::optional<BattleId>& other) const {
  return has_token() ? token_
                     : tools::own_token(fleet("--token").secrets.keys, other.value_or(battle()), host);
}

std::string Access::spectator_token(const BattleId& watched) const {
  return has_token() ? token_ : tools::own_spectator_token(fleet("--token").secrets.keys, watched);
}

std::string Access::viewer_token(const std::string& sub) const {
  return has_token() ? token_ : tools::own_viewer_token(fleet("--token").secrets.keys, battle(), sub);
}

std::string Access::platform_key() const {
  return has_token() ? token_ : fleet("--token").secrets.keys.platform.at(0);
}

std::unique_ptr<tools::Gateway> Access::connect() const {
  auto gateway = std::make_unique<tools::Gateway>(ca_);
  gateway->set_edges(edges_.empty() ? fleet("--edge").edge_urls() : edges_);
  return gateway;
}

FleetFile Access::fleet(std::string_view instead) const {
  if (!exists(fleet_)) {
    throw Refusal(Code::malformed,
                  fmt::format("there is no fleet file {}: give {} or --fleet", fleet_.string(), instead));
  }
  return FleetFile::load(fleet_);
}

}  // namespace duelcast
