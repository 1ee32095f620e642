// A released format never changes. base/wire.h says how a stored type may grow.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <fstream>

#include "app/machine/machine_disk.h"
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
  if (format >= 11) {
    add("a machine's edition", shape<joining::Edition>(format));
    add("a keeper's vote", shape<joining::Vote>(format));
    add("a machine's call", shape<joining::Call>(format));
    add("a machine's answer", shape<joining::Answer>(format));
  }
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

// A machine takes a file that it cannot read for a lost one, so nothing else would show this.
TEST(StoredFormats, AKeeperOfTheFirstJoinableReleaseHasItsEditionAndItsVote) {
  const MachineDisk disk(DUELCAST_SOURCE_DIR "/tests/fixtures/joinable");
  const joining::Edition edition = disk.edition("fixture");
  ASSERT_TRUE(edition.exists());
  EXPECT_EQ(edition.text(), read_whole_file(disk.fleet_file()));
  EXPECT_EQ(edition.keepers.size(), 3);
  EXPECT_EQ(edition.find("m3")->entry.state, MachineState::serving);
  EXPECT_EQ(edition.find("m4")->entry.state, MachineState::leaving);
  EXPECT_EQ(edition.file().secrets.node, "fixture");
  const joining::Vote vote = disk.vote();
  ASSERT_TRUE(vote.accepted);
  EXPECT_EQ(vote.accepted->stamp, edition.stamp);
}

}  // namespace
}  // namespace duelcast
