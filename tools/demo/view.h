// One segment, as text for a terminal.
#pragma once

#include "common/media/synthetic/frames.h"

namespace duelcast::tools {

struct View {
  Media media;
  Layout layout;
  // The picture in that layout was lost, and the header is a bridge's.
  bool bridge = false;
  CutHeader header;
  // By host number, as far as they are known.
  std::vector<std::string> names;
  // Empty until a copy of the battle has had its final.
  std::optional<HostSet> winners;
  std::vector<Team> teams;
  // Of the last frame. Only synthetic frames say what state their tiles are in.
  std::vector<synthetic::MixedTile> tiles;

  std::string name_of(HostNumber host) const;
};

// The status, the vote bar and the tiles, in colour, where an H.264 picture has them.
std::vector<std::string> draw_view(const View& view, int columns, int rows);
// The same on one plain line.
std::string describe_view(const View& view);

}  // namespace duelcast::tools
