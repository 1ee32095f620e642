#pragma once

#include <cmath>

#include "fleet/joining/edition.h"

namespace duelcast::joining {

// How many machines a region wants besides its lasting ones, if that share of its serving machines is in use.
// They are taken to be alike.
inline size_t wanted_machines(const Edition& edition, std::string_view region, double use) {
  // The rest carries a finale, which comes faster than machines boot, or the work of one zone in three.
  constexpr double kWantedUse = 0.6;
  double serving = 0;
  double lasting = 0;
  for (const Shared<Page>& page : edition.pages) {
    if (page->region != region || page->entry.state != MachineState::serving) continue;
    ++serving;
    lasting += page->entry.lasting ? 1 : 0;
  }
  return static_cast<size_t>(std::max(0.0, std::ceil(use * serving / kWantedUse) - lasting));
}

}  // namespace duelcast::joining
