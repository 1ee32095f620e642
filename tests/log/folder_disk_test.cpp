#include "runtime/log/folder_disk.h"

#include <gmock/gmock.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <fstream>

#include "support/system.h"

namespace {

// While it is not negative, a read of this test program that covers that offset fails.
off_t bad_sector = -1;

}  // namespace

extern "C" ssize_t __wrap_pread(int descriptor, void* bytes, size_t size, off_t offset) {  // NOLINT
  if (bad_sector < offset || bad_sector >= offset + static_cast<off_t>(size))
    return syscall(SYS_pread64, descriptor, bytes, size, offset);
  errno = EIO;
  return -1;
}

namespace duelcast {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

class Folder : public testing::Test {
 protected:
  TempFolder root_;
  const std::filesystem::path path_ = root_ / "data" / "node";
};

TEST_F(Folder, ItsGenerationFollowsTheFileThatItIsGiven) {
  FolderDisk disk(path_);
  const std::filesystem::path file = root_ / "generation";
  EXPECT_THAT([&] { disk.read_generation_from(file); }, ThrowsMessage<std::system_error>(HasSubstr(file)));
  const auto show = [&](char id) { std::ofstream(file) << std::string(55, 0) << id << std::string(4040, 0); };
  show('a');
  disk.read_generation_from(file);
  const uint64_t first = disk.generation();
  EXPECT_EQ(disk.generation(), first);
  show('b');
  const uint64_t second = disk.generation();
  EXPECT_NE(second, first);

  // An edit of the fleet file is no revert.
  for (const std::filesystem::path& next : {std::filesystem::path(), file}) {
    disk.read_generation_from(next);
    EXPECT_EQ(disk.generation(), second);
  }
}

TEST_F(Folder, SavesNothingOnceItIsReplacedOrEmptied) {
  namespace fs = std::filesystem;
  const std::map<std::string, std::function<void(const fs::path&)>> mishaps = {
      {"swapped",
       [](const fs::path& path) {
         fs::rename(path, path.string() + ".old");
         fs::create_directory(path);
       }},
      {"deleted",
       [](const fs::path& path) {
         fs::remove_all(path);
         fs::create_directory(path);
       }},
      {"emptied", [](const fs::path& path) { fs::remove(path / "log"); }},
  };
  for (const auto& [name, mishap] : mishaps) {
    for (const bool is_open : {false, true}) {
      const fs::path path = root_ / (name + (is_open ? "-open" : ""));
      FolderDisk disk(path);
      const auto save = [&](const std::string& file) {
        disk.append(file, std::array{Bytes("vote")});
        disk.sync(file);
      };
      save("log");
      if (is_open) disk.append("log", std::array{Bytes("mark")});
      disk.check_in_place();
      mishap(path);
      EXPECT_THAT([&] { save("log"); }, ThrowsMessage<std::system_error>(HasSubstr("restart the node")))
          << path;
      EXPECT_THROW(save("next"), std::system_error) << path;
      EXPECT_TRUE(fs::is_empty(path)) << path;
    }
  }
}

TEST_F(Folder, KeepsWhatIsAppendedTruncatedAndRenamed) {
  {
    FolderDisk disk(path_);
    // More pieces than one system call takes.
    disk.append("draft", std::vector<Bytes>(3000, Bytes("ab")));
    disk.sync("draft");
    EXPECT_EQ(disk.read("draft").size(), 6000U);
    disk.truncate("draft", 3);
    disk.append("draft", std::array{Bytes(), Bytes("c")});
    disk.rename("draft", "kept");
    disk.append("gone", {});
    disk.remove("gone");
    disk.remove("never there");
  }
  std::filesystem::create_directory(path_ / "results");
  FolderDisk disk(path_);
  EXPECT_THAT(disk.list(), ElementsAre("kept"));
  EXPECT_EQ(disk.read("kept").view(), "abac");
  EXPECT_THAT([&] { disk.read("gone"); }, ThrowsMessage<std::system_error>(HasSubstr("gone")));
}

// The device takes every write and fails every sync. The file that then gets its name would sync well.
TEST_F(Folder, SyncsThroughTheDescriptorThatWrote) {
  FolderDisk disk(path_);
  std::filesystem::create_symlink("/dev/null", path_ / "wal");
  disk.append("wal", std::array{Bytes("never saved")});
  disk.append("sound", {});
  std::filesystem::rename(path_ / "sound", path_ / "wal");
  EXPECT_THROW(disk.sync("wal"), std::system_error);
  EXPECT_NO_THROW(disk.sync("wal"));
}

TEST_F(Folder, AnUnreadableSectorCostsOnlyItsPage) {
  FolderDisk disk(path_);
  disk.append("wal", std::array{Bytes(std::string(10'000, 'x'))});
  bad_sector = 5000;
  const Bytes read = disk.read("wal");
  bad_sector = 9000;
  const Bytes bad_end = disk.read("wal");
  bad_sector = -1;
  EXPECT_TRUE(bad_end.view() == std::string(8192, 'x') + kBadPage);
  EXPECT_TRUE(read.view() == std::string(4096, 'x') + kBadPage + std::string(1808, 'x'));
}

TEST_F(Folder, HasOneOwnerAndAnyNumberOfReaders) {
  EXPECT_THROW(FolderDisk(path_, FolderDisk::Access::look), std::system_error);
  const FolderDisk owner(path_);
  EXPECT_THAT([&] { FolderDisk{path_}; },
              ThrowsMessage<std::system_error>(HasSubstr("another running node")));
  EXPECT_TRUE(FolderDisk(path_, FolderDisk::Access::look).list().empty());
}

}  // namespace
}  // namespace duelcast
