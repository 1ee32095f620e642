#include "common/media/h264/lean/motion.h"

#include <algorithm>
#include <utility>

#include "base/hash.h"
#include "common/media/h264/scaler.h"

namespace duelcast::h264::lean {
namespace {

void add_window(std::vector<Guide>& guides, Rect bounds, const Window& window) {
  const auto [left, top, width, height] = window.place;
  const Motion& motion = *window.motion;
  const Rect shown = motion.vectors.empty() ? Rect() : part_that_fills(motion.bounds, window.place);
  for (int y = top / 16 * 16; y < top + height; y += 16) {
    for (int x = left / 16 * 16; x < left + width; x += 16) {
      Guide& guide = guides[y / 16 * macroblocks_in(bounds.width) + x / 16];
      const bool mostly_another = guide.moves && (x + 8 < left || y + 8 < top);
      guide.moves = true;
      guide.drawn = x < left || y < top || std::min(x + 16, bounds.width) > left + width ||
                    std::min(y + 16, bounds.height) > top + height;
      if (mostly_another || motion.vectors.empty()) continue;
      const int column = (shown.x + std::clamp(x + 8 - left, 0, width - 1) * shown.width / width) / 16;
      const int row = (shown.y + std::clamp(y + 8 - top, 0, height - 1) * shown.height / height) / 16;
      guide.motion =
          &motion.vectors[(row * macroblocks_in(motion.bounds.width) + column) * motion.changes.size()];
      guide.scale = std::min(256 * width / shown.width, INT16_MAX);
    }
  }
}

}  // namespace

Motion find_motion(const Clip& clip, size_t frames) {
  Motion motion{.changes = std::vector<Change>(frames)};
  if (clip[0].width() < 16 || clip[0].height() < 16 || frames < 2) return motion;
  motion.bounds = clip[0].bounds();
  motion.vectors.resize(macroblocks_in(motion.bounds.width) * macroblocks_in(motion.bounds.height) * frames);
  const auto luma = [&](size_t k) { return clip[k * clip.size() / frames].planes[0]; };
  for (size_t k = 1; k < frames; ++k)
    motion.changes[k] = core().track(luma(k), luma(k - 1), &motion.vectors[k], frames);
  // The picture before the first belongs to another cut. It has probably moved as the next did.
  motion.changes[0] = motion.changes[1];
  for (size_t i = 0; i < motion.vectors.size(); i += frames) motion.vectors[i] = motion.vectors[i + 1];
  return motion;
}

std::vector<Guide> guides_for(Rect bounds, std::span<const Window> windows) {
  std::vector<Guide> guides(macroblocks_in(bounds.width) * macroblocks_in(bounds.height));
  for (const Window& window : windows) add_window(guides, bounds, window);
  return guides;
}

void mark_redrawn(const Picture& picture, std::span<Guide> guides, std::span<uint64_t> fingerprints) {
  const int columns = macroblocks_in(picture.width());
  for (size_t i = 0; i < fingerprints.size(); ++i) {
    uint64_t fingerprint = 0;
    if (!guides[i].moves) {
      const auto pixels = core().pixels_of(picture, i % columns, i / columns);
      fingerprint = hash64({pixels.data(), pixels.size()});
    }
    guides[i].redrawn = std::exchange(fingerprints[i], fingerprint) != fingerprint;
  }
}

std::vector<int> novelty_of(std::span<const Window> windows, size_t frames) {
  std::vector<int> novelty(frames);
  for (size_t k = 0; k < frames; ++k) {
    Change all{.detail = 1};
    for (const auto& [place, motion] : windows) {
      all.detail += motion->changes[k].detail * place.width * place.height;
      all.unexplained += motion->changes[k].unexplained * place.width * place.height;
    }
    novelty[k] = 256 * all.unexplained / all.detail;
  }
  return novelty;
}

}  // namespace duelcast::h264::lean
