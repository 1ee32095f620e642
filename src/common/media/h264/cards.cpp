#include "common/media/h264/cards.h"

#include <bit>

namespace duelcast::h264 {

int bar_of(const Cut& cut, HostSet hosts, int full) {
  if (cut.bars.empty() || hosts == 0) return even(bar_length(total_of(cut.header.counts, hosts), full));
  return even(full * cut.bars.at(std::countr_zero(hosts)) / 255);
}

std::string number_of(const CutHeader& header, HostSet hosts) {
  return header.has(CutHeader::kLost) ? "" : points_text(total_of(header.counts, hosts));
}

std::array<Card, kSeats> cards_of(const Cut& cut, const Lead& lead) {
  const bool anyone_in_front = lead.leader || lead.first > 0;
  auto absent = anyone_in_front ? cut.absent.begin() : cut.absent.end();
  std::array<Card, kSeats> cards;
  for (size_t team = 0; team < cut.teams.size(); ++team)
    cards.at(team) = {cut.teams[team].hosts, cut.teams[team].name, side_paint(cut.style, team)};
  if (!cut.teams.empty()) return cards;
  const Seat places = cut.style.panel == Style::Panel::strip ? 2 : kSeats;
  for (Seat seat = 0; seat < places; ++seat) {
    if (const HostNumber host = cut.header.seating[seat]; host != kNoHost) {
      cards[seat] = {only_host(host), cut.tiles[seat].name, side_paint(cut.style, seat)};
    } else if (absent != cut.absent.end()) {
      cards[seat] = {only_host(absent->first), absent->second};
      ++absent;
    }
  }
  return cards;
}

}  // namespace duelcast::h264
