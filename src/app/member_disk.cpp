#include "app/member_disk.h"

namespace duelcast {
namespace {

constexpr Duration kLookAtFolderEvery = 250ms;

}  // namespace

MemberDisk::MemberDisk(Node& node, const FleetFile& file, const std::filesystem::path& folder)
    : FolderDisk(folder), Part(node) {
  configure(file);
  timer_.set_in(kLookAtFolderEvery);
}

void MemberDisk::configure(const FleetFile& file) {
  if (file.vm_generation_file != generation_file_) read_generation_from(file.vm_generation_file);
  generation_file_ = file.vm_generation_file;
}

void MemberDisk::look() {
  auto trouble = std::make_shared<std::string>();
  node_.world().work(
      Workers::bulk,
      [this, trouble] {
        try {
          check_in_place();
        } catch (const std::system_error& error) {
          *trouble = std::string("its own folder: ") + error.what();
        }
      },
      [this, trouble] {
        trouble_ = *trouble;
        timer_.set_in(kLookAtFolderEvery);
      });
}

}  // namespace duelcast
