// How a platform wants its battle's picture to look. docs/appearance.md shows each part.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <vector>

#include "base/bytes.h"

namespace duelcast {

// The platform's own for some of kPhrases.
using Words = std::map<std::string, std::string, std::less<>>;

// All that a picture can say. A number takes the place of {}.
inline constexpr auto kPhrases = std::to_array<std::string_view>(
    {"Starting soon", "Overtime {}", "Counting",    "Final",       "clock stopped", "votes delayed",
     "No votes yet",  "Level at {}", "A tie at {}", "leads by {}", "wins by {}",    "ahead by {}",
     "wins",          "ahead",       "No winner",   "No result",   "Votes missing", "Votes were lost",
     "Empty",         "Hidden",      "No video",    "muted"});

struct Style {
  enum class Panel : uint8_t { cards = 0, strip = 1 };

  Panel panel = Panel::cards;
  // Of the picture's height. It stays empty, for an app's header.
  uint8_t top_percent = 0;
  // Of a grid's tiles: their width in thousandths of their height, or 0 to fill the picture.
  uint16_t tile_shape = 0;
  // As 0xRRGGBB. These are by team, or else by seat, and may be too few.
  std::vector<uint32_t> colours{};
  std::optional<uint32_t> background{};
  Words words{};
  // A PNG file, or empty.
  Bytes logo{};

  bool operator==(const Style&) const = default;
};

}  // namespace duelcast
