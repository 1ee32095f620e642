// What befalls a run while it goes on. Its parts read it from a file with one JSON object on each line.
#pragma once

#include <fstream>
#include <variant>

#include "check/record.h"
#include "load/scenario.h"

namespace duelcast::load {

// Time 0. The other notices count from it.
struct Start {
  WallMs wall_ms = 0;
};

// Nodes that failed together.
struct Fault {
  Duration at{};
  std::vector<std::string> nodes;
  // The ranks whose battles the nodes other than edges served. Empty for all of them.
  std::optional<std::vector<Rank>> ranks;
  // Beside those, the battles of these cells.
  std::vector<CellNumber> stage_cells;
  // When they were brought back, if they were.
  std::optional<Duration> until;
  // The ranks whose stage shard or lanes they led.
  std::vector<Rank> led;
  // The ranks that the relays among them served.
  std::vector<Rank> watched;
  // They were only short of CPU.
  bool slow = false;
  // They can touch only the viewers and battles of this one.
  std::optional<Region> region{};
  // Of `led`, the ranks whose stage shard it was.
  std::vector<Rank> staged{};
};

struct OutageChange {
  Duration at{};
  check::Fault::Kind kind = check::Fault::Kind::role;
  bool begins = true;
  // The battles that it touches, as for a fault. Its end names the same ones.
  std::optional<std::vector<Rank>> ranks;
  std::vector<CellNumber> stage_cells;
  // The one that is parted from the others.
  std::optional<Region> region{};
};

// What a platform's health checks find.
struct RegionHealth {
  Duration at{};
  Region region = 0;
  bool lost = true;
};

using Notice = std::variant<Start, Fault, OutageChange, RegionHealth>;

// The starts and ends of the scenario's blackouts and lags, which keep to their times.
std::vector<OutageChange> hiccups_of(const Scenario& scenario);

std::string line_of(const Notice& notice);
// Throws if it is none.
Notice notice_of(const std::string& line);
void append_line(const std::filesystem::path& file, const std::string& line);

class NoticeReader {
 public:
  // An empty path gives no notices. Throws Refusal if the file cannot be read.
  explicit NoticeReader(std::filesystem::path file);

  // Those added since the last call. Throws Refusal, naming the line.
  std::vector<Notice> read();

 private:
  std::filesystem::path file_;
  std::ifstream stream_;
  size_t lines_ = 0;
};

}  // namespace duelcast::load
