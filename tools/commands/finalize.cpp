#include <fmt/format.h>

#include "commands/options.h"
#include "fleet/admin_client.h"
#include "fleet/joining/live_visit.h"

namespace duelcast {
namespace {

struct FinalizeOptions {
  std::filesystem::path fleet;
  double wait_s = 30;
};

// The fleet is finalized by then, so a file that cannot be written is no failure of the command.
void raise_file_version(const std::filesystem::path& path) {
  try {
    if (!FleetFile::raise_version(path)) return;
    fmt::print(stderr, "{} now has version {}. Make later edits on this copy.\n", path.string(),
               FleetFile::kVersion);
  } catch (const std::exception& error) {
    fmt::print(stderr, "{} keeps its version: {}. Run this again on the copy that you edit.\n", path.string(),
               error.what());
  }
}

}  // namespace

void add_finalize(CLI::App& app) {
  CLI::App& command = *app.add_subcommand(
      "finalize", "End an upgrade: raise the fleet's format, which shuts out the old release");
  auto options = std::make_shared<FinalizeOptions>();
  add_fleet_option(command, options->fleet);
  add_wait_option(command, options->wait_s);
  command.callback([options] {
    fmt::print("the fleet has format {}\n",
               finalize_fleet(joining::load_current(options->fleet), from_seconds(options->wait_s)));
    raise_file_version(options->fleet);
  });
}

}  // namespace duelcast
