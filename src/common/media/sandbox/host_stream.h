// Follows the stream of one seat from cut to cut, so that each of its frames is decoded once.
//
// A tile's *path* is its earlier chunks and then its own. Its pictures are what a fresh StreamDecoder makes
// of that path. A *cursor* is a decoder that stands at the end of one, and goes on from there where that
// gives the same. See journal/decoding-streams.md.
#pragma once

#include <mutex>

#include "common/media/h264/picture.h"
#include "common/media/sandbox/pace.h"
#include "contracts/model/cut.h"

namespace duelcast::decoding {

// Thread-safe.
class HostStream {
 public:
  // All that the tile's chunk shows. It throws as `pictures_of` does.
  h264::Clip pictures(const Media& media, const Tile& tile, Index index);
  // Whether that would have to decode more than the tile's own chunk and the one before. It never waits.
  bool is_behind(const Media& media, const Tile& tile, Index index) const;
  // Call it for every cut. It lets go of the cursors that are no longer used.
  void age();
  // Call it for each of the seat's chunks that is decoded for that tile, also for one that stands alone.
  void note_cost(const Media& media, const Tile& tile, Index index, Duration cost);
  const Pace& pace() const { return pace_; }

 private:
  class Cursor;
  using Path = std::vector<Bytes>;
  struct Place {
    std::shared_ptr<Cursor> cursor;
    // The furthest that it has been asked for.
    Index index = 0;
    Path path{};
    size_t idle_cuts = 0;
  };

  // Its number among `places_`.
  std::optional<size_t> place_for(const Media& media, Index index) const;

  Pace pace_;
  mutable std::mutex mutex_;
  std::vector<Place> places_;
};

}  // namespace duelcast::decoding
