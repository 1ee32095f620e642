#pragma once

#include <deque>
#include <optional>

#include "base/descriptor.h"
#include "runtime/http/session.h"

namespace duelcast::http {

// Puts large frames that many sockets send into memory files. The kernel then shares their pages among the
// sockets, instead of copying the frame for each.
class FrameFiles {
 public:
  // Below this, copying is about as cheap.
  static constexpr size_t kMinBytes = 24 * 1024;
  // Making a file costs about as much as this many sends save.
  static constexpr size_t kSendsFirst = 12;
  // With this many open, further frames are copied.
  static constexpr size_t kMaxFiles = 256;

  // Counts a send of the frame, and gives its file if it has earned one. Use it before the next call.
  std::optional<int> file_for(const SharedFrame& frame);
  size_t open_files() const;

 private:
  struct Copy {
    size_t sends = 0;
    Descriptor file;
  };
  struct Entry {
    std::chrono::steady_clock::time_point made;
    std::weak_ptr<Copy> copy;
  };

  void make_file(const std::shared_ptr<Copy>& copy, std::string_view bytes);

  // The oldest first.
  std::deque<Entry> entries_;
};

}  // namespace duelcast::http
