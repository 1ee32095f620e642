#include "common/media/h264/mask_cache.h"

#include <absl/container/flat_hash_map.h>

#include <mutex>

namespace duelcast::h264 {
namespace {

// When the young ones take so much, they become the old ones. A mask that is used again is young again.
constexpr size_t kYoungBytes = 8 << 20;

class MaskCache {
 public:
  std::shared_ptr<const Mask> find(const std::string& key) {
    const std::scoped_lock lock(mutex_);
    if (const auto found = young_.find(key); found != young_.end()) return found->second;
    auto old = old_.extract(key);
    if (!old) return nullptr;
    keep(key, old.mapped());
    return old.mapped();
  }

  void add(const std::string& key, const std::shared_ptr<const Mask>& mask) {
    const std::scoped_lock lock(mutex_);
    keep(key, mask);
  }

 private:
  void keep(const std::string& key, const std::shared_ptr<const Mask>& mask) {
    young_[key] = mask;
    young_bytes_ += key.size() + sizeof(Mask) + mask->cover.size();
    if (young_bytes_ < kYoungBytes) return;
    old_ = std::exchange(young_, {});
    young_bytes_ = 0;
  }

  std::mutex mutex_;
  absl::flat_hash_map<std::string, std::shared_ptr<const Mask>> young_;
  absl::flat_hash_map<std::string, std::shared_ptr<const Mask>> old_;
  size_t young_bytes_ = 0;
};

}  // namespace

Mask cached_mask(const std::string& key, const std::function<Mask()>& make) {
  // It is never destroyed, since threads may still mix at the exit.
  static auto* const cache = new MaskCache;
  std::shared_ptr<const Mask> mask = cache->find(key);
  if (!mask) cache->add(key, mask = std::make_shared<Mask>(make()));
  return *mask;
}

}  // namespace duelcast::h264
