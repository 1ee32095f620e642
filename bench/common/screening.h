// Two seconds of a battle in real H.264: mixed, decoded again, and compared with what its cameras saw.
#pragma once

#include <map>

#include "common/media/feed_size.h"
#include "contracts/model/cut.h"

namespace duelcast::bench {

inline constexpr Duration kScreened = 2s;

// One rendition's figures.
struct Screened {
  double cores = 0;
  double bits_per_s = 0;
  // Of the hosts' luma.
  double psnr_db = 0;
};

struct Screening {
  // For what the renditions share, which is mostly decoding.
  double shared_cores = 0;
  std::map<Layout, Screened> renditions;
};

class Studio {
 public:
  struct Feed {
    size_t camera = 0;
    size_t rung = kRungs - 1;
  };

  // Each camera has all its frames, at the default rate.
  explicit Studio(std::vector<h264::Clip> cameras) : cameras_(std::move(cameras)) {}

  size_t cameras() const { return cameras_.size(); }
  // `first` gives the media and the efforts, and `feeds` is by seat. Leaves LAYOUT.mp4 in the current folder.
  // The segments get that percentage of their bitrates.
  Screening screen(const Cut& first, const std::vector<Feed>& feeds, const std::vector<Layout>& layouts,
                   uint32_t percent = 100);

 private:
  h264::Clip filmed(const Media& media, size_t camera, Index index) const;
  Bytes chunk(const Media& media, Feed feed, Index index);
  double psnr_of(const Cut& cut, const std::vector<Feed>& feeds, Layout layout) const;

  std::vector<h264::Clip> cameras_;
  // By codec version, segment duration, camera, rung and index.
  std::map<std::array<size_t, 5>, Bytes> chunks_;
};

// The first so many seats are taken.
CutHeader header_with(size_t hosts);

}  // namespace duelcast::bench
