#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <utility>

namespace duelcast {

// Immutable bytes with shared ownership. Copies and slices share one buffer, and may cross threads.
// A slice keeps its whole buffer alive.
class Bytes {
 public:
  Bytes() = default;
  explicit Bytes(std::string text) {
    auto owner = std::make_shared<const std::string>(std::move(text));
    view_ = *owner;
    owner_ = std::move(owner);
  }
  Bytes(std::shared_ptr<const void> owner, std::string_view view) : owner_(std::move(owner)), view_(view) {}

  static Bytes copy(std::string_view view) { return Bytes(std::string(view)); }

  std::string_view view() const { return view_; }
  const char* data() const { return view_.data(); }
  size_t size() const { return view_.size(); }
  bool empty() const { return view_.empty(); }
  Bytes slice(size_t offset, size_t length = std::string_view::npos) const {
    return {owner_, view_.substr(offset, length)};
  }

  bool operator==(const Bytes& other) const { return view_ == other.view_; }

 private:
  std::shared_ptr<const void> owner_;
  std::string_view view_;
};

}  // namespace duelcast
