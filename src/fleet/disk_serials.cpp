#include "fleet/disk_serials.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <sys/sysmacros.h>

#include <fstream>

namespace duelcast {
namespace {

void add_serials(const std::filesystem::path& device, std::set<std::string>& serials) {
  std::error_code absent;
  if (exists(device / "partition", absent)) return add_serials(device / "..", serials);
  for (const auto& below : std::filesystem::directory_iterator(device / "slaves", absent))
    add_serials(below.path(), serials);
  // NVMe, SCSI and virtio.
  for (const char* name : {"wwid", "device/wwid", "serial"}) {
    std::string serial;
    std::getline(std::ifstream(device / name), serial);
    absl::StripAsciiWhitespace(&serial);
    if (!serial.empty()) serials.insert(serial);
  }
}

}  // namespace

std::set<std::string> disk_serials(dev_t device, const std::filesystem::path& root) {
  std::set<std::string> serials;
  add_serials(root / fmt::format("sys/dev/block/{}:{}", major(device), minor(device)), serials);
  return serials;
}

}  // namespace duelcast
