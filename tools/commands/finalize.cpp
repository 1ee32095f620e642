#include <fmt/format.h>

#include "commands/options.h"
#include "fleet/admin_client.h"
#include "fleet/edge_urls.h"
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

void raise_edition(const joining::CurrentFile& current, const std::filesystem::path& path) {
  FleetFile file = current.file;
  if (std::exchange(file.version, FleetFile::kVersion) == FleetFile::kVersion) return;
  if (!current.visit) throw std::runtime_error("the fleet's file keeps its version, so run this again");
  if (current.visit->is_behind_copy())
    throw std::runtime_error(
        "this copy has a later edit than the fleet: run `duelcast fleet`, and then this again");
  note_proxies(file);
  const joining::Edition& raised = current.visit->submit(
      file, joining::head_of(file, path, *current.visit->fetched().head), /*force=*/false);
  fmt::print(stderr, "The fleet's file now has version {}.\n", FleetFile::kVersion);
  try {
    raised.file(path).save(path);
  } catch (const std::system_error& error) {
    fmt::print(stderr, "{} stays as it was: {}\n", path.string(), error.what());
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
               finalize_fleet(joining::CurrentFile(options->fleet).file, from_seconds(options->wait_s)));
    const joining::CurrentFile current(options->fleet);
    current.copy.join ? raise_edition(current, options->fleet) : raise_file_version(options->fleet);
  });
}

}  // namespace duelcast
