#include "app/member_disk.h"

#include <unistd.h>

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
    : FolderDisk(folder), Part(node), notes_(folder), entry_(file.node(node.self().name)) {
  notes_.check(*this, node.fleet(), entry_);
  configure(file);
  timer_.set_in(kLookAtFolderEvery);
}

void MemberDisk::configure(const FleetFile& file) {
  const std::filesystem::path wanted = generation_file_for(file);
  if (wanted != generation_file_) read_generation_from(wanted);
  generation_file_ = wanted;
}

void MemberDisk::release(std::string_view note) {
  const std::scoped_lock lock(settling_);
  may_settle_ = false;
  CarryNotes::release(*this, note);
}

void MemberDisk::settle(Epoch epoch) {
  const std::scoped_lock lock(settling_);
  try {
    if (std::exchange(may_settle_, false)) notes_.settle(entry_, epoch);
  } catch (const std::system_error&) {
    // The next look tries again. A member that can still write its logs stays ready meanwhile.
    may_settle_ = true;
  }
}

void MemberDisk::look() {
  const bool serves = std::ranges::all_of(node_.part<Replica>()->status(), [](const LogStatus& log) {
    return log.voter && log.leader != NodeId::none;
  });
  auto trouble = std::make_shared<std::string>();
  node_.world().work(
      Workers::bulk,
      [this, trouble, serves, epoch = node_.part<Replica>()->id(0).epoch] {
        try {
          check_in_place();
          if (serves) settle(epoch);
          if (serves) may_serve_ = true;
          if (serves && others_are_lost_) notes_.forget_the_loss();
          others_are_lost_ = notes_.others_are_lost();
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
