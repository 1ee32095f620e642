#include <fmt/format.h>

#include "commands/options.h"
#include "fleet/admin_client.h"
#include "fleet/joining/live_visit.h"

namespace duelcast {
namespace {

struct FoundOptions {
  std::filesystem::path fleet;
  std::vector<CellNumber> cells;
  double wait_s = 30;
};

void found(FoundOptions options) {
  const FleetFile file = joining::CurrentFile(options.fleet).file;
  if (options.cells.empty()) {
    for (const Cell& cell : file.cells) options.cells.push_back(cell.number);
  }
  for (const auto& [cell, epoch] : found_cells(file, options.cells, from_seconds(options.wait_s))) {
    fmt::print("cell {} is founded, with epoch {}\n", cell, epoch);
  }
}

}  // namespace

void add_found(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("found", "Found the cells whose members all run on empty disks");
  auto options = std::make_shared<FoundOptions>();
  command.add_option("cells", options->cells, "Cell numbers; all by default");
  add_fleet_option(command, options->fleet);
  add_wait_option(command, options->wait_s);
  command.callback([options] { found(*options); });
}

}  // namespace duelcast
