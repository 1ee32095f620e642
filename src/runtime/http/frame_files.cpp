#include "runtime/http/frame_files.h"

#include <sys/mman.h>

#include <algorithm>

namespace duelcast::http {
namespace {

// Viewers in step get a frame within one segment duration, and caches keep it far longer.
constexpr Duration kUsefulTime = 1100ms;

}  // namespace

std::optional<int> FrameFiles::file_for(const SharedFrame& frame) {
  if (frame.bytes.size() < kMinBytes) return std::nullopt;
  if (!frame.transport_copy) frame.transport_copy = std::make_shared<Copy>();
  Copy& copy = *static_cast<Copy*>(frame.transport_copy.get());
  if (++copy.sends == kSendsFirst)
    make_file(std::static_pointer_cast<Copy>(frame.transport_copy), frame.bytes.view());
  if (!copy.file) return std::nullopt;
  return copy.file.get();
}

size_t FrameFiles::open_files() const {
  return std::ranges::count_if(entries_, [](const Entry& entry) { return !entry.copy.expired(); });
}

void FrameFiles::make_file(const std::shared_ptr<Copy>& copy, std::string_view bytes) {
  const auto now = std::chrono::steady_clock::now();
  for (; !entries_.empty() && entries_.front().made + kUsefulTime < now; entries_.pop_front()) {
    if (const auto old = entries_.front().copy.lock()) old->file = Descriptor();
  }
  if (entries_.size() >= kMaxFiles) return;
  Descriptor file(::memfd_create("segment", MFD_CLOEXEC));
  if (!file || ::write(file.get(), bytes.data(), bytes.size()) != std::ssize(bytes)) return;
  copy->file = std::move(file);
  entries_.push_back({now, copy});
}

}  // namespace duelcast::http
