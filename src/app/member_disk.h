#pragma once

#include <atomic>
#include <mutex>

#include "fleet/carry_notes.h"
#include "runtime/log/folder_disk.h"
#include "runtime/node/node.h"

namespace duelcast {

// The data folder of a cell's member. It is looked at now and then, so that even a member with nothing to
// write is not ready once the folder has been replaced or emptied.
class MemberDisk : public FolderDisk, public Part {
 public:
  MemberDisk(Node& node, const FleetFile& file, const std::filesystem::path& folder);

  // Throws, with nothing changed, if the file names a generation that cannot be read.
  void configure(const FleetFile& file);
  // See CarryNotes.
  void release(std::string_view note);

 private:
  std::string waiting_for() const override { return trouble_; }
  bool awaits_carried_folders() const override { return !others_are_lost_; }
  bool may_have_a_twin(Epoch epoch) const override { return !may_serve_ && (is_copy_ || was_carried(epoch)); }
  bool was_carried(Epoch epoch) const override { return !entry_.carry.empty() && epoch != arrived_; }
  void look();
  void settle(Epoch epoch);

  CarryNotes notes_;
  NodeEntry entry_;
  bool is_copy_ = notes_.is_copy(entry_.machine);
  Epoch arrived_ = notes_.arrived(entry_);
  // It was released for this place, or has served in this run.
  std::atomic<bool> may_serve_ = notes_.is_released();
  std::atomic<bool> others_are_lost_ = false;
  // A worker must not take away a note that this run has written.
  std::mutex settling_;
  bool may_settle_ = true;
  std::filesystem::path generation_file_;
  std::string trouble_;
  Timer timer_{node_, [this] { look(); }};
};

}  // namespace duelcast
