#include "fleet/joining/calls.h"

namespace duelcast::joining {

bool Wish::has_place_in(const Edition& edition) const {
  const Page* page = edition.find(name);
  if (page == nullptr) return state == MachineState::leaving;
  return page->entry.number != 0 && page->address == address && (page->entry.lasting || !lasting) &&
         (state == MachineState::joining || state == page->entry.state);
}

bool Wish::has_options_in(const Edition& edition) const {
  const Page* page = edition.find(name);
  if (page == nullptr || folder == 0 || edition.format() < 12) return true;
  const std::optional<Asked> had = edition.asked_by(*page);
  return had && *had == asked(*had);
}

Asked Wish::asked(const Asked& had) const {
  const bool keeps_address = public_address.empty() && public_name == had.public_name;
  return {cores, role, lasting, zone, public_name, keeps_address ? had.public_address : public_address,
          folder};
}

}  // namespace duelcast::joining
