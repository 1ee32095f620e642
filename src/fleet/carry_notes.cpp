#include "fleet/carry_notes.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <sstream>

#include "base/files.h"
#include "base/hash.h"
#include "fleet/disk_serials.h"
#include "runtime/log/disk_job.h"
#include "runtime/log/moves.h"
#include "runtime/log/recovery.h"

namespace duelcast {
namespace {

constexpr const char* kPlacesLeft = "places-left";
constexpr const char* kOriginal = "original";
constexpr const char* kDisks = "disks";
constexpr const char* kArrived = "arrived";
constexpr const char* kOthersAreLost = "others-are-lost";
constexpr const char* kStampPrefix = "served-";
constexpr std::string_view kDestination = "for ";
// It opens a line before the destination, which 0.11.0 passes over.
constexpr std::string_view kEnd = "ends at ";

struct Note {
  std::string places_left;
  std::string destination;
  std::optional<raft::SyncedEnd> end;
};

Note read_note(const std::filesystem::path& path) {
  std::istringstream lines(exists(path) ? read_whole_file(path) : "");
  Note note;
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with(kDestination)) {
      note.destination = std::string(absl::StripAsciiWhitespace(line.substr(kDestination.size())));
    } else if (raft::SyncedEnd end; line.starts_with(kEnd)) {
      if (std::istringstream(line.substr(kEnd.size())) >> end.file >> end.bytes) note.end = end;
    } else {
      note.places_left += line + "\n";
    }
  }
  return note;
}

// Empty if the file cannot be read.
std::string text_of(const std::filesystem::path& path) {
  try {
    return read_whole_file(path);
  } catch (const Refusal&) {
    return "";
  }
}

}  // namespace

std::string place_of(const Member& member) { return fmt::format("{:08x}\n", raft::machine_of(member)); }

std::string destination_line(std::string_view place) { return fmt::format("{}{}\n", kDestination, place); }

void CarryNotes::release(Disk& disk, std::string_view note) {
  const raft::SyncedEnd end = raft::synced_end(disk);
  raft::replace_file(disk, kPlacesLeft,
                     std::vector{Bytes(fmt::format("{}{} {}.\n{}", kEnd, end.file, end.bytes, note))});
}

void CarryNotes::release_for(Disk& disk, std::string_view place) const {
  release(disk, read_note(folder_ / kPlacesLeft).places_left + destination_line(place));
}

bool CarryNotes::is_released() const { return exists(folder_ / kPlacesLeft); }

void CarryNotes::check(Disk& disk, const Fleet& fleet, const NodeEntry& node) const {
  if (!is_released()) return;
  const Note note = read_note(folder_ / kPlacesLeft);
  if (note.destination.empty() || (note.end && !raft::reaches(disk, *note.end))) {
    throw Refusal(
        Code::conflict,
        fmt::format(
            "{} has less than the folder that was released: rename it, copy that one again, and run `sync`. "
            "Only if that is lost, run `duelcast inspect --release {} --to {}`",
            folder_.string(), folder_.string(), node.place()));
  }
  for (const auto& [id, member] : fleet.members()) {
    if (note.places_left.find(place_of(member)) == std::string::npos) continue;
    throw Refusal(
        Code::malformed,
        fmt::format("this fleet file still has {} on {}, from where --carry-folders has moved it: run "
                    "on the new file. If that has never been in force, you may delete {} instead",
                    member.name, member.machine, (folder_ / kPlacesLeft).string()));
  }
  if (note.destination != node.place()) {
    throw Refusal(
        Code::malformed,
        fmt::format("this fleet file still has {0} on {1}, but a release has moved it to {2}. If it is "
                    "to run here, run `duelcast inspect --release FOLDER --to {1}` on the copy that {2} "
                    "has, and carry that. Only if there is none, run it on this folder",
                    node.member.name, node.place(), note.destination));
  }
  // 0.9.0 left no stamp.
  if (stamps().size() > 1 || raft::recover(disk).goes_back) {
    throw Refusal(Code::conflict,
                  fmt::format("{} has the files of two folders: rename it, and copy the carried one again",
                              folder_.string()));
  }
}

void CarryNotes::settle(const NodeEntry& node, Epoch epoch) const {
  const std::string own = identity(node.machine);
  const std::filesystem::path stamp = folder_ / fmt::format("{}{:016x}", kStampPrefix, hash64(own));
  for (const std::filesystem::path& other : stamps()) {
    if (other != stamp) remove(other);
  }
  if (!exists(stamp)) replace_file(stamp, "");
  if (!is_original(node.machine)) replace_file(folder_ / kOriginal, own);
  if (const std::string disks = absl::StrJoin(serials(), "\n"); disks != text_of(folder_ / kDisks))
    replace_file(folder_ / kDisks, disks);
  if (!node.carry.empty() && arrived(node) != epoch)
    replace_file(folder_ / kArrived, fmt::format("{} {}\n", node.carry, epoch));
  remove(folder_ / kPlacesLeft);
  remove(folder_ / raft::kBarName);
}

Epoch CarryNotes::arrived(const NodeEntry& node) const {
  const std::string text = text_of(folder_ / kArrived);
  absl::string_view rest = text;
  Epoch epoch = 0;
  return absl::ConsumePrefix(&rest, node.carry + " ") && absl::SimpleAtoi(rest, &epoch) ? epoch : 0;
}

std::vector<std::filesystem::path> CarryNotes::stamps() const {
  std::vector<std::filesystem::path> found;
  for (const auto& entry : std::filesystem::directory_iterator(folder_)) {
    if (entry.path().filename().string().starts_with(kStampPrefix) && !entry.path().has_extension())
      found.push_back(entry.path());
  }
  return found;
}

bool CarryNotes::is_original(const std::string& machine) const {
  return text_of(folder_ / kOriginal) == identity(machine);
}

bool CarryNotes::is_copy(const std::string& machine) const {
  return exists(folder_ / kOriginal) && (!is_original(machine) || is_an_image());
}

bool CarryNotes::is_an_image() const {
  const std::set<std::string> now = serials();
  const std::vector<std::string> then = absl::StrSplit(text_of(folder_ / kDisks), '\n', absl::SkipEmpty());
  return !now.empty() && !then.empty() &&
         std::ranges::none_of(then, [&](const std::string& serial) { return now.contains(serial); });
}

std::set<std::string> CarryNotes::serials() const {
  struct stat state {};
  return stat(folder_.c_str(), &state) == 0 ? disk_serials(state.st_dev, root_) : std::set<std::string>();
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
