#include <iostream>

#include "commands/options.h"
#include "contracts/protocol/tokens.h"
#include "demo/gateway.h"

namespace duelcast {
namespace {

struct Options {
  std::filesystem::path fleet;
  std::string role;
  std::string battle;
  std::string room;
  std::string host;
  int64_t seconds = 3600;
};

void require(bool holds, const char* problem) {
  if (!holds) throw Refusal(Code::malformed, problem);
}

std::string credential(const Options& options, const Keys& keys) {
  if (options.role == "platform") {
    require((options.battle + options.room + options.host).empty(),
            "the platform's key opens everything, so it takes no --battle, --room or --host");
    require(!keys.platform.empty(), "the fleet file has no platform key");
    return keys.platform.front();
  }
  const bool for_host = options.role == "host";
  require(!options.battle.empty() || !options.room.empty(), "a token needs --battle or --room");
  require(for_host != options.host.empty(), "a host's token needs --host, and a viewer's takes none");
  require(!keys.tokens.empty(), "the fleet file has no token key");
  Claims claims{for_host ? TokenRole::host : TokenRole::viewer,
                {std::nullopt, options.room, options.host},
                std::time(nullptr) + options.seconds};
  // Viewers who share a token share its limits.
  if (!for_host) claims.grant.host = std::to_string(tools::random_number());
  claims.grant.only_watches = options.role == "spectator";
  if (!options.battle.empty()) claims.grant.battle = parse_battle_id(options.battle);
  return sign_token(keys.tokens.front(), claims);
}

}  // namespace

void add_token(CLI::App& app) {
  auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand(
      "token", "Print a viewer's, a spectator's or a host's token, or the platform's key");
  command.add_option("role", options->role, "Whose")
      ->required()
      ->check(CLI::IsMember({"viewer", "spectator", "host", "platform"}));
  add_fleet_option(command, options->fleet);
  command.add_option("--battle", options->battle, "The battle that it opens");
  command.add_option("--room", options->room,
                     "The room. Without --battle, it opens all of the room's battles");
  command.add_option("--host", options->host, "A host's ID");
  command.add_option("--seconds", options->seconds, "How long it is valid")
      ->check(CLI::Range(1, 1'000'000'000))
      ->capture_default_str();
  command.callback(
      [options] { std::cout << credential(*options, FleetFile::load(options->fleet).secrets.keys) << '\n'; });
}

}  // namespace duelcast
