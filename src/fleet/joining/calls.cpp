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
  return edition.asked_by(*page) == asked();
}

}  // namespace duelcast::joining
