#include "commands/options.h"

namespace duelcast {

void add_fleet_option(CLI::App& command, std::filesystem::path& path) {
  path = std::filesystem::path(kDefaultData) / "fleet.toml";
  command.add_option("--fleet", path, "The fleet file")->envname("DUELCAST_FLEET")->capture_default_str();
}

void add_shape_options(CLI::App& command, FleetShape& shape) {
  const auto add = [&](const std::string& name, auto& value, const std::string& help,
                       const CLI::Validator& check) {
    command.add_option(name, value, help)->check(check)->capture_default_str();
  };
  const CLI::Range count(1, 10'000);
  add("--edges", shape.edges, "Edges", count);
  add("--relays", shape.relays, "Relays", count);
  add("--mixers", shape.mixers, "Mixers", count);
  add("--ingests", shape.ingests, "Ingest nodes, which take RTMP and SRT", CLI::Range(0, 10'000));
  add("--stage-cells", shape.stage_cells, "Stage cells", count);
  add("--tally-cells", shape.tally_cells, "Tally cells", count);
  add("--cell-size", shape.cell_size, "Members of each new cell", CLI::IsMember({1, 3, 5}));
  add("--shards", shape.shards, "Logs of each new stage cell", CLI::Range(1, 256));
  add("--lanes", shape.lanes, "Logs of each new tally cell", CLI::Range(1, 256));
}

void add_wait_option(CLI::App& command, double& seconds) {
  command.add_option("--wait", seconds, "Seconds to keep trying")
      ->check(CLI::Range(0, 86'400))
      ->capture_default_str();
}

}  // namespace duelcast
