// The very folder stands for its image, and a tree of files for what the kernel shows of its disk.
#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include "base/files.h"
#include "base/temp_folder.h"
#include "fleet/carry_notes.h"
#include "support/known_bug.h"

namespace duelcast::test {
namespace {

TEST(DiskImages, AFolderOnAnotherDiskIsACopyThoughAllItsBytesAreTheSame) {
  const TempFolder folder;
  const TempFolder root;
  struct stat state {};
  ASSERT_EQ(stat(folder.path().c_str(), &state), 0);
  // A volume of the device mapper, on a partition and a whole disk.
  const std::filesystem::path volume =
      root / fmt::format("sys/dev/block/{}:{}", major(state.st_dev), minor(state.st_dev));
  create_directories(volume / "slaves/sda/device");
  create_directories(root / "nvme0n1/p1");
  replace_file(root / "nvme0n1/p1/partition", "1\n");
  create_symlink(root / "nvme0n1/p1", volume / "slaves/p1");
  const auto put_on = [&](const std::string& first, const std::string& second) {
    replace_file(root / "nvme0n1/wwid", first + "\n");
    replace_file(volume / "slaves/sda/device/wwid", second + "\n");
  };
  const CarryNotes notes(folder.path(), root.path());
  const NodeEntry node{.machine = "m1"};

  put_on("vol-1", "vol-2");
  notes.settle(node, 1);
  EXPECT_FALSE(notes.is_copy("m1"));
  put_on("vol-1", "vol-3");
  EXPECT_FALSE(notes.is_copy("m1")) << "one disk of an array was replaced";
  put_on("", "");
  EXPECT_FALSE(notes.is_copy("m1"));
  put_on("vol-4", "vol-5");
  EXPECT_TRUE(notes.is_copy("m1"));
  notes.settle(node, 1);
  EXPECT_FALSE(notes.is_copy("m1"));
}

// What an image has is then just what the original has after a change of its address.
TEST(DiskImages, AreKnownWithoutASerial) {
  const TempFolder folder;
  const TempFolder root;
  const CarryNotes notes(folder.path(), root.path());
  notes.settle({.machine = "m1"}, 1);
  EXPECT_KNOWN_BUG(EXPECT_TRUE(notes.is_copy("m1")) << "it passes for the original",
                   "passes for the original");
}

}  // namespace
}  // namespace duelcast::test
