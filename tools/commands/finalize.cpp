#include <fmt/format.h>

#include "commands/options.h"
#include "fleet/admin_client.h"

namespace duelcast {
namespace {

struct FinalizeOptions {
  std::filesystem::path fleet;
  double wait_s = 30;
};

}  // namespace

void add_finalize(CLI::App& app) {
  CLI::App& command = *app.add_subcommand(
      "finalize", "End an upgrade: raise the fleet's format, which shuts out the old release");
  auto options = std::make_shared<FinalizeOptions>();
  add_fleet_option(command, options->fleet);
  add_wait_option(command, options->wait_s);
  command.callback([options] {
    fmt::print("the fleet has format {}\n",
               finalize_fleet(FleetFile::load(options->fleet), from_seconds(options->wait_s)));
  });
}

}  // namespace duelcast
