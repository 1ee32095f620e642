#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>

#include "ingest/media/allowance.h"
#include "ingest/media/pipe.h"

namespace duelcast::ingest {

// Carries a connection's bytes from the thread of its port to the thread that reads them.
class QueuedPipe final : public Pipe {
 public:
  // The callbacks are those of `close` and `ask_to_move`.
  explicit QueuedPipe(
      std::function<void(const Error&)> on_close, std::function<void()> on_move = [] {}, Duration delay = 0us)
      : on_close_(std::move(on_close)), on_move_(std::move(on_move)), delay_(delay) {}

  // It never waits. Throws Refusal if too much comes, or is unread.
  void write(std::string_view bytes, bool follows_loss = false);
  void finish(std::optional<Error> fault = {});
  void note_answer();

  size_t read(std::span<char> room) override { return read_past({}, room); }
  size_t read_past(const Shortcut& shortcut, std::span<char> room) override;
  bool take_loss() override { return std::exchange(lost_, false); }
  Duration delay() const override { return delay_; }
  Time answered() const override { return answered_; }
  std::optional<Error> fault() override;
  void ask_to_move() override { on_move_(); }
  void close(const Error& why) override;

 private:
  struct Written {
    std::string bytes;
    bool follows_loss = false;
  };

  std::function<void(const Error&)> on_close_;
  std::function<void()> on_move_;
  const Duration delay_;
  std::mutex mutex_;
  std::condition_variable written_;
  // Only while the reader waits.
  Shortcut shortcut_;
  std::deque<Written> parts_;
  // Of the first part.
  size_t taken_ = 0;
  size_t bytes_ = 0;
  Allowance allowance_{kMostCarriedPerS};
  bool lost_ = false;
  std::atomic<Time> answered_ = kLongAgo;
  bool finished_ = false;
  std::optional<Error> fault_;
};

}  // namespace duelcast::ingest
