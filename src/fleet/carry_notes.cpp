#include "fleet/carry_notes.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include "base/files.h"
#include "runtime/log/disk_job.h"
#include "runtime/log/folder_disk.h"
#include "runtime/log/moves.h"
#include "runtime/log/recovery.h"

namespace duelcast {
namespace {

constexpr const char* kPlacesLeft = "places-left";
constexpr const char* kOriginal = "original";
constexpr const char* kOthersAreLost = "others-are-lost";

std::string place_of(raft::MachineId machine) { return fmt::format("{:08x}\n", machine); }

}  // namespace

std::string place_of(const Member& member) { return place_of(raft::machine_of(member)); }

void CarryNotes::release(std::string_view places) const { replace_file(folder_ / kPlacesLeft, places); }

void CarryNotes::release() const {
  FolderDisk disk(folder_, FolderDisk::Access::repair);
  const std::string name = absolute(folder_ / kPlacesLeft).lexically_normal().parent_path().filename();
  std::set<std::string> places;
  for (const raft::StoredLog& log : raft::recover(disk).logs) {
    const raft::Roll::Seat seat = log.entries.roll().seat_of(node_id(name));
    if (seat.given.index != 0) places.insert(place_of(seat.holder.machine));
  }
  if (places.empty())
    throw Refusal(Code::malformed, fmt::format("{} has no logs of a node named {}", folder_.string(), name));
  if (is_released()) places.insert(read_whole_file(folder_ / kPlacesLeft));
  raft::replace_file(disk, kPlacesLeft, std::vector{Bytes(fmt::to_string(fmt::join(places, "")))});
}

bool CarryNotes::is_released() const { return exists(folder_ / kPlacesLeft); }

void CarryNotes::check(const Fleet& fleet) const {
  if (!is_released()) return;
  const std::string left = read_whole_file(folder_ / kPlacesLeft);
  for (const auto& [id, member] : fleet.members()) {
    if (left.find(place_of(member)) == std::string::npos) continue;
    throw Refusal(
        Code::malformed,
        fmt::format("this fleet file still has {} on {}, from where --carry-folders has moved it: run "
                    "on the new file. If that has never been in force, you may delete {} instead",
                    member.name, member.machine, (folder_ / kPlacesLeft).string()));
  }
}

void CarryNotes::settle(const std::string& machine) const {
  if (!is_original(machine)) replace_file(folder_ / kOriginal, identity(machine));
  remove(folder_ / kPlacesLeft);
}

bool CarryNotes::is_original(const std::string& machine) const {
  try {
    return read_whole_file(folder_ / kOriginal) == identity(machine);
  } catch (const Refusal&) {
    return false;
  }
}

bool CarryNotes::is_copy(const std::string& machine) const {
  return exists(folder_ / kOriginal) && !is_original(machine);
}

bool CarryNotes::others_are_lost() const { return exists(folder_ / kOthersAreLost); }

void CarryNotes::forget_the_loss() const { remove(folder_ / kOthersAreLost); }

// No copy of the files keeps the folder's inode and its time of birth.
std::string CarryNotes::identity(const std::string& machine) const {
  struct statx state {};
  if (statx(AT_FDCWD, folder_.c_str(), 0, STATX_INO | STATX_BTIME, &state) != 0)
    throw std::system_error(errno, std::generic_category(), "cannot inspect " + folder_.string());
  return fmt::format("{} {} {}.{}\n", machine, state.stx_ino, state.stx_btime.tv_sec,
                     state.stx_btime.tv_nsec);
}

}  // namespace duelcast
