#include "common/media/h264/lean/budget.h"

#include <algorithm>
#include <utility>

namespace duelcast::h264::lean {
namespace {

// What a frame takes that has nothing new.
constexpr size_t kEmptyFrameBytes = 24;

// How the bytes of frames fall as their base rises.
constexpr auto kFalling = [] {
  std::array<size_t, kCoarsestQp + 1> sizes{1 << 20};
  for (size_t qp = 1; qp < sizes.size(); ++qp) sizes[qp] = sizes[qp - 1] * 87 / 100;
  return sizes;
}();

int valid_qp(int qp) { return std::clamp(qp, kFinestQp, kCoarsestQp); }

int finest_where(int from, auto fits) {
  int qp = valid_qp(from);
  while (qp < kCoarsestQp && !fits(qp)) ++qp;
  return qp;
}

size_t levels_at(const Census& census, int qp) {
  const int i = (valid_qp(qp) - kFinestQp) / 6;
  const int past = (valid_qp(qp) - kFinestQp) % 6;
  return (census[i] * (6 - past) + census[i + 1] * past) / 6;
}

// These two are fitted to real scenes.
size_t text_bytes(const Census& census, int qp) { return levels_at(census, qp) * 3 / 5; }
size_t picture_bytes(const Census& census, int macroblocks, int qp) {
  return (levels_at(census, qp) * 26 + macroblocks * 15) / 40;
}

size_t minus(size_t a, size_t b) { return a - std::min(a, b); }

}  // namespace

void Budget::begin_segment(size_t aim, size_t most, std::vector<int> novelty, bool brisk) {
  novelty_ = std::move(novelty);
  brisk_ = brisk;
  bytes_left_ = most;
  beyond_aim_ = minus(most, aim);
  k_ = 0;
  if (!keyframe_) plan_rest();
}

// Text is as sharp whether the hosts move or not: a little sharper than a keyframe with the usual share,
// which is that of 15 other frames and a fifth more. A chain's keyframe leaves more to the pictures, as they
// last.
void Budget::plan_text(const Census& text, const Census& pictures) {
  constexpr int kSharper = 3;
  const size_t usual_share = aim() * 18 / std::min<size_t>(15 + novelty_.size() * (chained_ ? 2 : 1), 30);
  const int usual = finest_where(std::max(finest_ + 1, finest_keyframe_ - 2), [&](int qp) {
    return text_bytes(text, qp - kSharper) + picture_bytes(pictures, macroblocks_, qp) <= usual_share;
  });
  // With only odd QPs, more layouts share a panel.
  text_qp_ = std::min(coarsest_text_, usual == kCoarsestQp ? usual : valid_qp((usual - kSharper) | 1));
}

void Budget::plan_keyframe(size_t taken_by_text, const Census& pictures) {
  text_bytes_ = taken_by_text / 3;
  // The forecast is blind to colour and to small parts, so the other frames get something in any case.
  const size_t most = room() * 22 / (21 + novelty_.size());
  base_ = finest_where(std::max(finest_, finest_keyframe_), [&](int qp) {
    const size_t own = picture_bytes(pictures, macroblocks_, qp);
    keyframe_bytes_ = taken_by_text + own;
    // Until some have been seen, other frames are judged by the keyframe.
    seen_bytes_ = own * 2 / 9 + macroblocks_ / 8;
    seen_weight_ = 56 * kFalling[qp];
    return keyframe_bytes_ <= most && keyframe_bytes_ + likely_bytes_from(1, qp) <= aim();
  });
}

// A new scene needs intra macroblocks, and would be paid for twice in a disposable frame.
Care Budget::care_for(size_t k) const {
  if (!brisk_) return Care::full;
  const int usual = std::ranges::min(novelty_);
  return k % 2 == 1 && novelty_[k] <= 2 * usual + 48 ? Care::disposable : Care::brisk;
}

int Budget::qp() const { return valid_qp(base_ + (keyframe_ ? 0 : offset_of(k_))); }

int Budget::text_qp() const {
  if (keyframe_) return text_qp_;
  // New figures are soon replaced again.
  return k_ == 0 ? std::min(coarsest_text_, std::clamp(text_qp_ + 3, qp() - 12, qp())) : qp();
}

bool Budget::take(SliceSize size) {
  if (size.bytes > (share() + room()) / 2 && qp() < kCoarsestQp) {
    const size_t target = (3 * share() + room()) / 4;
    for (size_t bytes = size.bytes; bytes > target && qp() < kCoarsestQp; bytes = bytes * 11 / 12) ++base_;
    return false;
  }
  if (!keyframe_) {
    seen_bytes_ = seen_bytes_ * 3 / 4 + size.bytes - size.text_bytes;
    seen_weight_ = seen_weight_ * 3 / 4 + weight_of(k_, base_);
    if (k_ == 0) text_bytes_ = size.text_bytes;
  }
  if (std::exchange(keyframe_, false)) keyframe_qp_ = base_;
  overspent_ = size.bytes > bytes_left_;
  bytes_left_ = minus(bytes_left_, size.bytes);
  if (++k_ < novelty_.size()) plan_rest();
  return true;
}

bool Budget::start_over() {
  if (!overspent_ || keyframe_qp_ == kCoarsestQp) return false;
  keyframe_ = true;
  finest_keyframe_ = keyframe_qp_ + 5;
  return true;
}

int Budget::offset_of(size_t k) const {
  constexpr std::array kByCare = {0, -1, 4};
  return (chained_ ? 6 : 4 + static_cast<int>(4 * k / novelty_.size())) +
         kByCare[static_cast<size_t>(care_for(k))];
}

size_t Budget::weight_of(size_t k, int base) const {
  // Vectors cost something, though nothing is new.
  constexpr int kLeastNovelty = 26;
  size_t weight = (novelty_[k] + kLeastNovelty) * kFalling[base];
  // Its reference is further back, as a rule.
  if (care_for(k) == Care::brisk) weight += weight / 4;
  for (int i = 0; i < offset_of(k); ++i) weight = weight * 4 / 5;
  return weight;
}

size_t Budget::weight_from(size_t k, int base) const {
  size_t sum = 0;
  for (; k < novelty_.size(); ++k) sum += weight_of(k, base);
  return sum;
}

size_t Budget::likely_bytes_from(size_t k, int base) const {
  return weight_from(k, base) * seen_bytes_ / seen_weight_;
}

size_t Budget::aim() const { return minus(room(), beyond_aim_); }

size_t Budget::room() const { return minus(bytes_left_, kEmptyFrameBytes * (novelty_.size() - k_ - 1)); }

size_t Budget::share() const {
  return keyframe_ ? std::min(keyframe_bytes_, aim()) : aim() * weight_of(k_, base_) / weight_from(k_, base_);
}

void Budget::plan_rest() {
  // Some room is kept for a frame that comes out larger than planned.
  const size_t bytes = minus(std::min(aim(), room() * 4 / 5), k_ == 0 ? text_bytes_ : 0);
  const int wanted =
      finest_where(std::max(finest_, base_ - 1), [&](int qp) { return likely_bytes_from(k_, qp) <= bytes; });
  base_ = std::min({wanted, base_ + 4, kCoarsestQp - offset_of(k_)});
}

}  // namespace duelcast::h264::lean
