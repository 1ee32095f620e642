#include "stage/results/gift_merger.h"

#include <utility>

namespace duelcast::stage {

void GiftMerger::add(size_t run, const GiftPage& stretch) {
  runs_[run] = {{stretch.gifts.begin(), stretch.gifts.end()}, stretch.next};
}

std::vector<GiftPage> GiftMerger::take_pages() {
  std::vector<GiftPage> pages;
  for (;;) {
    Run* lowest = nullptr;
    for (Run& run : runs_) {
      if (run.gifts.empty() && run.next) return pages;
      if (run.gifts.empty()) continue;
      if (lowest == nullptr || comes_before(run.gifts.front().id, lowest->gifts.front().id)) lowest = &run;
    }
    if (lowest == nullptr) break;
    const Gift gift = lowest->gifts.front();
    lowest->gifts.pop_front();
    if (open_.gifts.size() == gifts_in_page_) {
      open_.next = gift.id;
      pages.push_back(std::exchange(open_, {gift.id}));
    }
    open_.gifts.push_back(gift);
    sums_[gift.host % kMaxHosts] += gift.points;
    unknown_[gift.host % kMaxHosts] |= gift.points == 0;
  }
  pages.push_back(std::exchange(open_, {}));
  return pages;
}

bool GiftMerger::adds_up_to(const std::vector<Points>& final) const {
  for (size_t host = 0; host < kMaxHosts; ++host) {
    const uint64_t points = host < final.size() ? final[host].gift : 0;
    if (unknown_[host] ? sums_[host] > points : sums_[host] != points) return false;
  }
  return true;
}

}  // namespace duelcast::stage
