#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <boost/asio/ip/host_name.hpp>
#include <csignal>

#include "app/log_sink.h"
#include "app/machine/supervisor.h"
#include "app/node_process.h"
#include "base/files.h"
#include "commands/options.h"
#include "fleet/joining/live_visit.h"
#include "fleet/joining/travelling_files.h"
#include "runtime/net/usable_cores.h"

namespace duelcast {
namespace {

constexpr const char* kJoiningGroup = "In a fleet that has [join]";

struct MachineOptions {
  std::filesystem::path fleet;
  std::filesystem::path data = kDefaultData;
  std::filesystem::path secret_file;
  std::string role;
  JoinOptions join{
      .self = {.name = boost::asio::ip::host_name(), .cores = static_cast<uint32_t>(net::usable_cores())}};
};

std::string given_secret(const MachineOptions& options) {
  const char* variable = std::getenv("DUELCAST_SECRET");
  std::string secret = !options.secret_file.empty() ? read_whole_file(options.secret_file)
                       : variable != nullptr        ? variable
                                                    : "";
  absl::StripAsciiWhitespace(&secret);
  // Its nodes would pass it on to the processes that read outsiders' media.
  unsetenv("DUELCAST_SECRET");
  return secret;
}

std::string checked_address(const std::string& text) {
  boost::system::error_code error;
  const auto address = boost::asio::ip::make_address(text, error);
  if (error || address.is_unspecified())
    throw Refusal(Code::malformed,
                  fmt::format("--address must be an IP address that others can dial, not \"{}\"", text));
  return address.to_string();
}

void refuse_options_for_joining(const CLI::App& command, const std::filesystem::path& fleet) {
  for (const CLI::Option* option : command.get_options()) {
    if (option->get_group() != kJoiningGroup || option->count() == 0) continue;
    throw Refusal(Code::malformed, fmt::format("{} is for a fleet that has [join], which {} lacks",
                                               option->get_name(), fleet.string()));
  }
}

void start_machine(const CLI::App& command, MachineOptions options) {
  JoinOptions& join = options.join;
  join.secret = given_secret(options);
  if (join.seed.empty() || exists(options.fleet)) {
    const FleetFile file = FleetFile::parse(read_whole_file(options.fleet), options.fleet);
    if (!file.join) {
      refuse_options_for_joining(command, options.fleet);
      return run_machine(options.fleet, join.self.name, options.data);
    }
    if (!join.secret.empty() && join.secret != file.secrets.node)
      throw Refusal(Code::malformed,
                    fmt::format("{} has another node secret than the given one", options.fleet.string()));
    join.secret = file.secrets.node;
    join.given = joining::Edition::given(
        file, options.fleet,
        joining::kept_files(file, MachineDisk(options.data).fleet_file(), joining::wall_clock_ms()));
  }
  if (join.secret.empty())
    throw Refusal(Code::malformed,
                  "--join needs the fleet's node secret, in --secret-file or DUELCAST_SECRET");
  if (!join.self.address.empty()) join.self.address = checked_address(join.self.address);
  for (const Role role : kAllRoles) {
    if (name_of(role) == options.role) join.self.role = role;
  }
  join.has_host_name = command.count("name") == 0;
  if (command.count("--cores") > 0) setenv(kCoresVariable, std::to_string(join.self.cores).c_str(), 1);
  run_machine(join, options.data);
}

}  // namespace

void add_machine(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("machine", "Run all of one machine's nodes, and keep them running");
  auto options = std::make_shared<MachineOptions>();
  joining::Wish& self = options->join.self;
  command.add_option("name", self.name, "The machine's name in the fleet")
      ->envname("DUELCAST_MACHINE")
      ->capture_default_str();
  add_fleet_option(command, options->fleet);
  command.add_option("--data", options->data, "Holds a folder for each stage and tally node")
      ->capture_default_str();
  const auto add = [&](const std::string& name, const std::string& variable, auto& value,
                       const std::string& help) {
    return command.add_option(name, value, help)->envname(variable)->group(kJoiningGroup);
  };
  add("--join", "DUELCAST_JOIN", options->join.seed,
      "A host name or address that leads to any machines of the fleet");
  add("--secret-file", "DUELCAST_SECRET_FILE", options->secret_file,
      "Has the fleet's node secret, unless DUELCAST_SECRET or the fleet file does");
  add("--zone", "DUELCAST_ZONE", self.zone, "Its zone, if the fleet has zones");
  add("--region", "DUELCAST_REGION", self.region, "Its region, if the fleet has regions");
  add("--address", "DUELCAST_ADDRESS", self.address,
      "Its private IP address; by default the one that leads to the fleet");
  add("--public-name", "DUELCAST_PUBLIC_NAME", self.public_name,
      "The host name or address to which clients are sent; by default the fleet's proxy, or else --address");
  add("--cores", kCoresVariable, self.cores,
      "The cores that its nodes are planned for and count on; by default all that it may use")
      ->check(CLI::Range(1, 1024));
  add("--role", "DUELCAST_ROLE", options->role, "Gives it only such nodes, in place of both edges and mixers")
      ->check(CLI::IsMember({"edge", "mixer", "ingest"}));
  command.add_flag("--lasting", self.lasting, "It stays, and keeps its disk, so it may get members of cells")
      ->envname("DUELCAST_LASTING")
      ->group(kJoiningGroup);
  command.callback([&command, options] {
    // Until it is handled. Nodes inherit this, so it cannot end one that is starting either.
    std::signal(SIGHUP, SIG_IGN);
    log_without_waiting();
    start_machine(command, *options);
  });
}

}  // namespace duelcast
