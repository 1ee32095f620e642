#pragma once

#include "fleet/fleet_file.h"
#include "runtime/log/folder_disk.h"
#include "runtime/node/node.h"

namespace duelcast {

// The data folder of a cell's member. It is looked at now and then, so that even a member with nothing to
// write is not ready once the folder has been replaced or emptied.
class MemberDisk : public FolderDisk, Part {
 public:
  MemberDisk(Node& node, const FleetFile& file, const std::filesystem::path& folder);

  // Throws, with nothing changed, if the file names a generation that cannot be read.
  void configure(const FleetFile& file);

 private:
  std::string waiting_for() const override;
  bool awaits_carried_folders() const override { return carrying_; }
  void look();

  std::filesystem::path folder_path_;
  // See fleet/carry.h.
  bool carrying_;
  std::filesystem::path generation_file_;
  std::string trouble_;
  Timer timer_{node_, [this] { look(); }};
};

}  // namespace duelcast
