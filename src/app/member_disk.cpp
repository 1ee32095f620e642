#include "app/member_disk.h"

#include <unistd.h>

#include "fleet/carry.h"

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
    : FolderDisk(folder), Part(node) {
  finish_carrying(folder, file);
  configure(file);
  timer_.set_in(kLookAtFolderEvery);
}

void MemberDisk::configure(const FleetFile& file) {
  const std::filesystem::path wanted = generation_file_for(file);
  if (wanted != generation_file_) read_generation_from(wanted);
  generation_file_ = wanted;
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
