#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <cmath>
#include <csignal>
#include <iostream>

#include "base/error.h"
#include "commands/commands.h"
#include "runtime/net/machine_clocks.h"

namespace duelcast {
namespace {

constexpr int kFailed = 1;
constexpr int kBadInput = 2;

void add_commands(CLI::App& app) {
  add_up(app);
  add_node(app);
  add_machine(app);
  add_fleet(app);
  add_found(app);
  add_finalize(app);
  add_status(app);
  add_inspect(app);
  add_host(app);
  add_watch(app);
  add_record(app);
  add_vote(app);
  add_demo(app);
  add_token(app);
  add_load(app);
  add_children(app);
}

// CLI11 would take 0100 for octal, and its ranges let "nan" pass.
void read_numbers_as_decimal(CLI::App& app) {
  const CLI::Validator decimal(
      [](std::string& text) -> std::string {
        if (text.empty() || text.find_first_not_of("0123456789") != std::string::npos)
          return text + " is not a whole number";
        text.erase(0, std::min(text.find_first_not_of('0'), text.size() - 1));
        return "";
      },
      "");
  const auto is_a_number = [](const std::string& text) -> std::string {
    return std::isnan(std::strtod(text.c_str(), nullptr)) ? text + " is not a number" : "";
  };
  for (CLI::App* command : app.get_subcommands({})) {
    for (CLI::Option* option : command->get_options()) {
      const std::string type = option->get_type_name();
      if (type.starts_with("UINT") || type.starts_with("INT")) option->transform(decimal);
      if (type.starts_with("FLOAT")) option->check(is_a_number);
    }
  }
}

int fail(const std::exception& error, int status) {
  std::cerr << "duelcast: " << error.what() << '\n';
  return status;
}

int run(int argc, char** argv) {
  // Both then come as errors of the write.
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
  keep_news_of_stops();
  spdlog::set_default_logger(spdlog::stderr_logger_mt("duelcast"));
  spdlog::cfg::load_env_levels();

  CLI::App app("Mixes and delivers live host battles.", "duelcast");
  app.set_version_flag("--version", DUELCAST_VERSION);
  app.require_subcommand(1);
  add_commands(app);
  read_numbers_as_decimal(app);
  try {
    app.parse(argc, argv);
  } catch (const CLI::Success& help) {
    return app.exit(help);
  } catch (const CLI::RuntimeError& exit) {
    return exit.get_exit_code();
  } catch (const CLI::ParseError& error) {
    std::cerr << "duelcast: " << error.what() << " (see --help)\n";
    return kBadInput;
  }
  return 0;
}

}  // namespace
}  // namespace duelcast

int main(int argc, char** argv) {
  using namespace duelcast;
  try {
    return run(argc, argv);
  } catch (const Refusal& refusal) {
    const bool is_bad_input = refusal.code() == Code::malformed || refusal.code() == Code::unknown_layout;
    return fail(refusal, is_bad_input ? kBadInput : kFailed);
  } catch (const std::exception& error) {
    return fail(error, kFailed);
  }
}
