// A copy of most of a cell's folders is a second cell. So each folder is released before it is carried: it
// gets a note of the one place in which it may run, and of the places that its cell has left. A copy without
// that note does not run in the new place.
#pragma once

#include "fleet/fleet_file.h"
#include "runtime/node/disk.h"

namespace duelcast {

// The note has such a line for each place that is left. The member must be a Fleet's.
std::string place_of(const Member& member);
// Its last line, for a NodeEntry::place.
std::string destination_line(std::string_view place);

class CarryNotes {
 public:
  // See disk_serials for `root`.
  explicit CarryNotes(std::filesystem::path folder, std::filesystem::path root = "/")
      : folder_(std::move(folder)), root_(std::move(root)) {}

  // The disk is this folder's.
  static void release(Disk& disk, std::string_view note);
  // It keeps the places that an earlier release has left.
  void release_for(Disk& disk, std::string_view place) const;
  bool is_released() const;
  // Throws Refusal if it is released, and may not run as that node or has been copied over another folder.
  void check(Disk& disk, const Fleet& fleet, const NodeEntry& node) const;

  // The member has a vote in this folder, as that node. So any move is over.
  void settle(const NodeEntry& node, Epoch epoch) const;
  // The epoch of the logs that have settled in this folder since the node's carry, or 0.
  Epoch arrived(const NodeEntry& node) const;
  // It has settled in another folder, disk or machine. The folders of 0.9.0 and earlier do not say where.
  bool is_copy(const std::string& machine) const;
  // By the operator's word, the other members' folders will never arrive.
  bool others_are_lost() const;
  void forget_the_loss() const;

 private:
  // It has settled in this very folder and machine, whose address may have changed since.
  bool is_original(const std::string& machine) const;
  // It has settled on disks of which none is below it now.
  bool is_an_image() const;
  std::set<std::string> serials() const;
  std::string identity(const std::string& machine) const;
  // A folder that has served has one, named after its identity. So a copy over it leaves two.
  std::vector<std::filesystem::path> stamps() const;

  std::filesystem::path folder_;
  std::filesystem::path root_;
};

}  // namespace duelcast
