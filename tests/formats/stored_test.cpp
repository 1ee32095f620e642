// A released format never changes. base/wire.h says how a stored type may grow.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <fstream>

#include "base/files.h"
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
  return format >= kFirstSharedFormat ? text + describe_messages(format) : text;
}

std::string description_path(Format format) {
  return fmt::format(DUELCAST_SOURCE_DIR "/tests/formats/{}.txt", format);
}

// The newest format is free to change until it has a description.
TEST(StoredFormats, EachIsAsReleased) {
  for (Format format = 8; format < kFormat || std::filesystem::exists(description_path(format)); ++format)
    EXPECT_EQ(describe(format), read_whole_file(description_path(format))) << "format " << +format;
}

// Run it once, at a release, with --gtest_also_run_disabled_tests.
TEST(StoredFormats, DISABLED_ReleaseTheNewest) {
  ASSERT_FALSE(std::filesystem::exists(description_path(kFormat)));
  std::ofstream(description_path(kFormat)) << describe(kFormat);
}

// These are encoded once, and then passed on or stored without their format. Before one of them changes, its
// bytes must be converted wherever they enter something of another format.
TEST(StoredFormats, WhatTravelsAsBytesIsAlikeInBothThatAreWritten) {
  const auto in = [](Format format) {
    return shapes<LaneReport, stage::BareCut, decltype(raft::Record::head), raft::Admission, BattleId,
                  VoteId>(format, "\n");
  };
  EXPECT_EQ(in(kFormat), in(kOldestFormat));
}

}  // namespace
}  // namespace duelcast
