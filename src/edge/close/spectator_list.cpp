#include "edge/close/spectator_list.h"

namespace duelcast {

SpectatorList::Ticket SpectatorList::add(uint64_t visit, Time now) {
  if (visit == 0 || present_.size() == roster::Spectator::kPlaces) return unlisted_;
  auto place = static_cast<roster::Spectator::Place>(present_.size() + vacated_.size());
  if (place == roster::Spectator::kPlaces) {
    place = vacated_.front();
    vacated_.pop_front();
  }
  Ticket ticket = std::make_shared<char>();
  present_.push_back({ticket, place, {visit, {reporter_.stamp_of(now).count()}}});
  reporter_.note(place, present_.back().spectator);
  return ticket;
}

void SpectatorList::sweep(Time now) {
  const auto gone =
      std::ranges::partition(present_, [](const Listed& listed) { return !listed.ticket.expired(); });
  for (Listed& listed : gone) {
    listed.spectator.went.set(reporter_.stamp_of(now));
    reporter_.note(listed.place, listed.spectator);
    vacated_.push_back(listed.place);
  }
  present_.erase(gone.begin(), gone.end());
}

}  // namespace duelcast
