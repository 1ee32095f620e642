#include <sys/prctl.h>

#include "app/log_sink.h"
#include "app/node_process.h"
#include "commands/options.h"

namespace duelcast {

void add_node(CLI::App& app) {
  struct Options {
    std::string name;
    std::filesystem::path fleet;
    std::filesystem::path data = kDefaultData;
  };
  CLI::App& command = *app.add_subcommand("node", "Run one node of a fleet");
  auto options = std::make_shared<Options>();
  command.add_option("name", options->name, "The node's name in the fleet file")->required();
  add_fleet_option(command, options->fleet);
  command.add_option("--data", options->data, "Holds a folder for each stage and tally node")
      ->capture_default_str();
  command.callback([options] {
    // A supervisor starts it as /proc/self/exe, which `top` would call "exe".
    prctl(PR_SET_NAME, program_invocation_short_name);
    log_without_waiting();
    run_node(options->fleet, options->name, options->data);
  });
}

}  // namespace duelcast
