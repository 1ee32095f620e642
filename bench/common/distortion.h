// How far the hosts' pictures in a layout are from what their cameras saw.
#pragma once

#include <functional>

#include "common/media/h264/ffmpeg.h"
#include "common/media/h264/geometry.h"

namespace duelcast::bench {

// No frame is held back, as none is a B-frame.
void decode_file(const std::string& file, const std::function<void(const AVFrame&)>& take);

struct JudgedTiles {
  std::vector<h264::PlacedTile> tiles;
  // An inset, which is not among them, hides what lies to the right of and below this corner.
  h264::Rect covered;
};
JudgedTiles judged_tiles(const Cut& cut, Layout layout);

// Of the luma.
struct Distortion {
  void add(const AVFrame& shown, h264::Picture camera, h264::Rect tile, h264::Rect covered);
  double psnr_db() const;

  int64_t squares = 0;
  int64_t pixels = 0;
};

}  // namespace duelcast::bench
