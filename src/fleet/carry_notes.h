// A copy of most of a cell's folders is a second cell. So each folder is released before it is carried: it
// gets a note of the places that are left, and runs on no fleet file that has one of them. A copy without
// that note does not run in the new place.
#pragma once

#include "fleet/fleet_file.h"

namespace duelcast {

// A line of the note. The member must be a Fleet's.
std::string place_of(const Member& member);

class CarryNotes {
 public:
  explicit CarryNotes(std::filesystem::path folder) : folder_(std::move(folder)) {}

  void release(std::string_view places) const;
  // The same for a stopped node, from the places that its logs know.
  void release() const;
  bool is_released() const;
  // Throws Refusal if the fleet has a place that was left.
  void check(const Fleet& fleet) const;

  // The member has a vote in this folder, on the machine of that name. So any move is over.
  void settle(const std::string& machine) const;
  // It has settled in another folder or machine. The folders of 0.9.0 and earlier do not say where.
  bool is_copy(const std::string& machine) const;
  // By the operator's word, the other members' folders will never arrive.
  bool others_are_lost() const;
  void forget_the_loss() const;

 private:
  // It has settled in this very folder and machine, whose address may have changed since.
  bool is_original(const std::string& machine) const;
  std::string identity(const std::string& machine) const;

  std::filesystem::path folder_;
};

}  // namespace duelcast
