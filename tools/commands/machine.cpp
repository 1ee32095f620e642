#include <boost/asio/ip/host_name.hpp>

#include "app/log_sink.h"
#include "app/supervisor.h"
#include "commands/options.h"

namespace duelcast {

void add_machine(CLI::App& app) {
  struct Options {
    std::string name = boost::asio::ip::host_name();
    std::filesystem::path fleet;
    std::filesystem::path data = kDefaultData;
  };
  CLI::App& command = *app.add_subcommand("machine", "Run all of one machine's nodes, and keep them running");
  auto options = std::make_shared<Options>();
  command.add_option("name", options->name, "The machine's name in the fleet file")
      ->envname("DUELCAST_MACHINE")
      ->capture_default_str();
  add_fleet_option(command, options->fleet);
  command.add_option("--data", options->data, "Holds a folder for each stage and tally node")
      ->capture_default_str();
  command.callback([options] {
    log_without_waiting();
    run_machine(options->fleet, options->name, options->data);
  });
}

}  // namespace duelcast
