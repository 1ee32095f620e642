// A carried folder may have been copied only in part.
#include "fleet/carry_notes.h"
#include "log/rig.h"
#include "runtime/log/folder_disk.h"
#include "runtime/log/records.h"
#include "support/system.h"

namespace duelcast::test {
namespace {

class CarriedCopy : public testing::Test {
 protected:
  // The member has run twice, so it has two write-ahead files.
  CarriedCopy() {
    const NodeId id = rig_.members[0];
    EXPECT_TRUE(rig_.commit("first"));
    rig_.sim.crash(id);
    rig_.start(id);
    EXPECT_TRUE(rig_.commit("second"));
    rig_.sim.run_for(1s);
    FolderDisk disk(folder_);
    Disk& original = rig_.disks[id];
    for (const std::string& name : original.list()) {
      disk.append(name, std::vector{original.read(name)});
      if (raft::wal_number(name)) newest_ = folder_ / name;
    }
    notes_.release_for(disk, there_.place());
  }
  void start() {
    FolderDisk disk(folder_);
    notes_.check(disk, rig_.sim.fleet(), there_);
  }
  void expect_refusal() {
    EXPECT_THAT([this] { start(); },
                testing::ThrowsMessage<Refusal>(testing::HasSubstr("copy that one again")));
  }

  Rig rig_{{.members = 1}};
  TempFolder root_;
  const std::filesystem::path folder_ = root_ / "node";
  std::filesystem::path newest_;
  CarryNotes notes_{folder_};
  const NodeEntry there_{.machine = "m2", .address = "10.0.0.2"};
};

TEST_F(CarriedCopy, RunsIfItIsWhole) { EXPECT_NO_THROW(start()); }

TEST_F(CarriedCopy, IsRefusedIfItsNewestFileIsShortOrMissing) {
  resize_file(folder_ / raft::kEndsName, 0);
  for (const uintmax_t size : {file_size(newest_) / 2, uintmax_t{0}}) {
    resize_file(newest_, size);
    expect_refusal();
  }
  remove(newest_);
  expect_refusal();
}

TEST_F(CarriedCopy, IsRefusedIfItsNoteIsEmpty) {
  resize_file(folder_ / "places-left", 0);
  expect_refusal();
}

TEST_F(CarriedCopy, CanBeReleasedAnewIfItsOriginalIsLost) {
  remove(newest_);
  remove(folder_ / raft::kEndsName);
  {
    FolderDisk disk(folder_);
    notes_.release_for(disk, there_.place());
  }
  EXPECT_NO_THROW(start());
}

}  // namespace
}  // namespace duelcast::test
