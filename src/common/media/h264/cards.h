// Each side's name, colour, points and bar, which the panel and the bridges show alike.
#pragma once

#include "common/media/h264/palette.h"

namespace duelcast::h264 {

constexpr Colour kNight = rgb(12, 13, 20);
constexpr Colour kSilver = rgb(200, 204, 216);

struct Card {
  // Empty if the place has no card.
  std::optional<HostSet> hosts;
  std::string_view name;
  Paint paint{kSilver, kNight};
};

// By team, or else by seat. A host in front who has left gets a grey one, in the place of an empty seat.
std::array<Card, kSeats> cards_of(const Cut& cut, const Lead& lead);

int bar_of(const Cut& cut, HostSet hosts, int full);
std::string number_of(const CutHeader& header, HostSet hosts);

}  // namespace duelcast::h264
