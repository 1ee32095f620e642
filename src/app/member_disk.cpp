#include "app/member_disk.h"

#include <unistd.h>

#include "fleet/carry.h"
#include "runtime/log/replica.h"

namespace duelcast {
namespace {

constexpr Duration kLookAtFolderEvery = 250ms;
constexpr const char* kQemuGeneration = "/sys/firmware/qemu_fw_cfg/by_name/etc/vmgenid_guid/raw";

// Most machines have no generation ID, so only a file that the operator has named must exist.
std::filesystem::path generation_file_for(const FleetFile& file) {
  const bool by_default = file.vm_generation_file.empty() && access(kQemuGeneration, R_OK) == 0;
  return by_default ? kQemuGeneration : file.vm_generation_file;
}

}  // namespace

MemberDisk::MemberDisk(Node& node, const FleetFile& file, const std::filesystem::path& folder)
    : FolderDisk(folder), Part(node), folder_path_(folder), carrying_(check_places_left(folder, file)) {
  configure(file);
  timer_.set_in(kLookAtFolderEvery);
}

void MemberDisk::configure(const FleetFile& file) {
  const std::filesystem::path wanted = generation_file_for(file);
  if (wanted != generation_file_) read_generation_from(wanted);
  generation_file_ = wanted;
}

std::string MemberDisk::waiting_for() const {
  return trouble_.empty() && carrying_ ? "most members to start on their carried folders" : trouble_;
}

void MemberDisk::look() {
  const Replica* replica = node_.part<Replica>();
  const bool arrived = carrying_ && std::ranges::all_of(replica->status(), &LogStatus::voter);
  auto trouble = std::make_shared<std::string>();
  node_.world().work(
      Workers::bulk,
      [this, trouble, arrived] {
        try {
          check_in_place();
          if (arrived) forget_places_left(folder_path_);
        } catch (const std::system_error& error) {
          *trouble = std::string("its own folder: ") + error.what();
        }
      },
      [this, trouble, arrived] {
        trouble_ = *trouble;
        if (arrived && trouble_.empty()) carrying_ = false;
        timer_.set_in(kLookAtFolderEvery);
      });
}

}  // namespace duelcast
