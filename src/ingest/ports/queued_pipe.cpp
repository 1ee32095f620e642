#include "ingest/ports/queued_pipe.h"

#include "ingest/media/source.h"

namespace duelcast::ingest {

void QueuedPipe::write(std::string_view bytes, bool follows_loss) {
  constexpr size_t kMostUnreadBytes = 32 << 20;
  const std::scoped_lock lock(mutex_);
  allowance_.spend(bytes.size());
  if (bytes.empty() || (shortcut_ && parts_.empty() && !finished_ && shortcut_(bytes, follows_loss))) return;
  if (bytes_ > kMostUnreadBytes) throw Refusal(Code::too_large, "the stream comes faster than it is played");
  parts_.push_back({std::string(bytes), follows_loss});
  bytes_ += bytes.size();
  written_.notify_one();
}

void QueuedPipe::finish(std::optional<Error> fault) {
  const std::scoped_lock lock(mutex_);
  if (!std::exchange(finished_, true)) fault_ = std::move(fault);
  written_.notify_one();
}

void QueuedPipe::note_answer() { answered_ = steady_now(); }

size_t QueuedPipe::read_past(const Shortcut& shortcut, std::span<char> room) {
  std::unique_lock lock(mutex_);
  shortcut_ = shortcut;
  written_.wait(lock, [this] { return finished_ || !parts_.empty(); });
  shortcut_ = nullptr;
  if (finished_) return 0;
  Written& first = parts_.front();
  lost_ |= std::exchange(first.follows_loss, false);
  const size_t count = first.bytes.copy(room.data(), room.size(), taken_);
  bytes_ -= count;
  taken_ += count;
  if (taken_ == first.bytes.size()) {
    parts_.pop_front();
    taken_ = 0;
  }
  return count;
}

std::optional<Error> QueuedPipe::fault() {
  const std::scoped_lock lock(mutex_);
  return fault_;
}

void QueuedPipe::close(const Error& why) {
  finish();
  on_close_(why);
}

}  // namespace duelcast::ingest
