#include "runtime/log/folder_disk.h"

#include <gmock/gmock.h>

#include "support/system.h"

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

TEST_F(Folder, HasOneOwnerAndAnyNumberOfReaders) {
  EXPECT_THROW(FolderDisk(path_, FolderDisk::Access::look), std::system_error);
  const FolderDisk owner(path_);
  EXPECT_THAT([&] { FolderDisk{path_}; },
              ThrowsMessage<std::system_error>(HasSubstr("another running node")));
  EXPECT_TRUE(FolderDisk(path_, FolderDisk::Access::look).list().empty());
}

}  // namespace
}  // namespace duelcast
