// A released format never changes. base/wire.h says how a stored type may grow.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <fstream>

#include "contracts/model/gift.h"
#include "formats/shape.h"
#include "runtime/log/records.h"
#include "stage/state/reel.h"
#include "stage/state/shard_state.h"
#include "tally/lane_formats.h"

namespace duelcast {
namespace {

std::string describe(Format format) {
  std::string text;
  const auto add = [&](const char* name, const std::string& shape) {
    text += fmt::format("{}: {}\n", name, shape);
  };
  add("a log file's record", shape<decltype(raft::Record::head)>(format));
  add("a shard's step", shape<stage::Step>(format));
  add("a lane's report in a step", shape<LaneReport>(format));
  add("a shard's books", shape<stage::ShardBooks>(format));
  add("a shard's battle", shape<stage::BattleState>(format));
  add("a reel", shape<stage::Reel>(format));
  add("a cut in a reel", shape<stage::BareCut>(format));
  add("a stored result", shape<Battle>(format));
  add("a page of gifts", shape<GiftPage>(format));
  add("a lane's entry", shape<tally::EntryHead>(format));
  add("a lane's snapshot", shape<tally::SavedLane>(format));
  return text;
}

TEST(StoredFormats, Format8IsAsReleased) {
  std::ifstream file(DUELCAST_SOURCE_DIR "/tests/formats/8.txt");
  EXPECT_EQ(describe(8), std::string(std::istreambuf_iterator<char>(file), {}));
}

}  // namespace
}  // namespace duelcast
