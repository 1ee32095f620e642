#include "demo/view.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>

#include "common/media/h264/geometry.h"
#include "common/media/scoreboard.h"
#include "demo/terminal.h"

namespace duelcast::tools {
namespace {

// The terminal's nearest to h264::kSeatColours.
constexpr std::array<int, kSeats> kBackgrounds = {41, 44, 42, 43, 45, 46};
constexpr std::array<const char*, 4> kStates = {"live", "held", "no video", "hidden"};

std::string coloured(Seat seat, const std::string& text) {
  return fmt::format("\x1b[97;{}m{}\x1b[0m", kBackgrounds[seat], text);
}

std::string clock_or_result(const View& view) {
  const CutHeader& header = view.header;
  if (header.phase < Phase::result || (!view.winners && !header.has(CutHeader::kLost)))
    return clock_text(view.media, header);
  // A terminal has today's words, whatever the battle's codec version.
  Cut cut{.header = header, .winners = view.winners.value_or(0)};
  cut.set_teams(view.teams);
  return status_text({}, header, lead_in(cut), [&](HostNumber host) {
    return cut.teams.empty() ? view.name_of(host) : printable(name_of(cut, host));
  });
}

std::string status_of(const View& view) {
  std::string status = clock_or_result(view);
  if (view.header.has(CutHeader::kLost)) return status;
  for (const Team& team : view.teams)
    status +=
        fmt::format(", {} {}", printable(team.name), points_text(total_of(view.header.counts, team.hosts)));
  return status;
}

std::string points_of(const View& view, const synthetic::MixedTile& tile) {
  return view.header.has(CutHeader::kLost) ? "?" : points_text(tile.points);
}

std::string state_of(const View& view, const synthetic::MixedTile& tile) {
  if (tile.host == kNoHost) return "empty";
  if (view.bridge) return "bridge";
  if (view.media.codec != CodecKind::synthetic) return "H.264";
  const std::string state = kStates[static_cast<size_t>(tile.state)];
  return tile.has_picture() ? fmt::format("{} {}", state, tile.frame_number) : state;
}

std::vector<std::string> draw_bars(const View& view, int columns) {
  auto tiles = view.tiles;
  std::ranges::sort(tiles, {}, &synthetic::MixedTile::seat);
  const int name_width = columns / 4;
  const int full = columns / 2;
  std::vector<std::string> lines;
  for (const synthetic::MixedTile& tile : tiles) {
    if (tile.host == kNoHost) continue;
    const int length = bar_length(tile.points, full);
    lines.push_back(fitted(fmt::format("{} {}", tile.seat, view.name_of(tile.host)), name_width) +
                    coloured(tile.seat, std::string(length, ' ')) +
                    fitted(" " + points_of(view, tile), columns - name_width - length));
  }
  return lines;
}

std::vector<std::string> draw_tiles(const View& view, int columns, int rows) {
  const h264::Rect bounds = h264::picture_bounds(view.layout.size);
  const int top = h264::panel_bounds(view.layout.size).height;
  const auto row_at = [&](int y) { return std::lround(1.0 * (y - top) * rows / (bounds.height - top)); };
  const auto column_at = [&](int x) { return x * columns / bounds.width; };

  // Each row's pieces, by their first column.
  std::vector<std::map<int, std::string>> pieces(rows);
  const auto placed = h264::place_tiles(view.layout, view.header);
  for (size_t i = 0; i < placed.size(); ++i) {
    const auto& [seat, picture, strip, shared, inset] = placed[i];
    const int first = row_at(picture.y);
    const int end = row_at(strip.y + strip.height);
    const int left = column_at(picture.x);
    const int name_row = (first + end - 1) / 2;
    for (int row = first; row < end; ++row) {
      const std::string text = row == name_row       ? view.name_of(view.tiles[i].host)
                               : row == name_row + 1 ? state_of(view, view.tiles[i])
                                                     : "";
      const bool beside_inset = placed.back().inset && row >= row_at(placed.back().picture.y);
      const h264::Rect& span = beside_inset ? strip : picture;
      pieces[row][left] = coloured(seat, fitted(text, column_at(span.x + span.width) - left, true));
    }
  }
  std::vector<std::string> lines(rows);
  for (int row = 0; row < rows; ++row) {
    for (const auto& [left, piece] : pieces[row]) lines[row] += piece;
  }
  return lines;
}

}  // namespace

std::string View::name_of(HostNumber host) const {
  if (host == kNoHost) return "nobody";
  return host < names.size() ? printable(names[host]) : fmt::format("host {}", host);
}

std::vector<std::string> draw_view(const View& view, int columns, int rows) {
  std::vector<std::string> lines = {
      fitted(fmt::format("{}   {}, segment {}", status_of(view), to_string(view.layout), view.header.index),
             columns)};
  std::ranges::move(draw_bars(view, columns), std::back_inserter(lines));
  const int tile_rows = std::clamp(rows - static_cast<int>(lines.size()), 0, 12);
  std::ranges::move(draw_tiles(view, columns, tile_rows), std::back_inserter(lines));
  return lines;
}

std::string describe_view(const View& view) {
  std::string line = fmt::format("{} {} {}", view.header.index, to_string(view.layout), status_of(view));
  for (const synthetic::MixedTile& tile : view.tiles) {
    line +=
        fmt::format(" | {} {} ({})", view.name_of(tile.host), points_of(view, tile), state_of(view, tile));
  }
  return line;
}

}  // namespace duelcast::tools
