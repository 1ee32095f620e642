#include "app/log_sink.h"

#include <fcntl.h>
#include <poll.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <mutex>

namespace duelcast {
namespace {

// The library's asynchronous logger would lose the last lines of a crash, and wait for the reader at the
// exit.
class ImpatientSink : public spdlog::sinks::base_sink<std::mutex> {
 public:
  // O_NONBLOCK on the descriptor itself would change it for the shell too, so a pipe or terminal is opened
  // anew.
  ImpatientSink() {
    struct stat kind {};
    fstat(STDERR_FILENO, &kind);
    socket_ = S_ISSOCK(kind.st_mode);
    if (!S_ISFIFO(kind.st_mode) && isatty(STDERR_FILENO) == 0) return;
    const int own = open("/proc/self/fd/2", O_WRONLY | O_NONBLOCK | O_NOCTTY | O_CLOEXEC);
    if (own >= 0) descriptor_ = own;
  }

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    spdlog::memory_buf_t text;
    if (dropped_ > 0) {
      const std::string notice = fmt::format("dropped {} lines, as standard error was not read", dropped_);
      formatter_->format({message.logger_name, spdlog::level::warn, notice}, text);
    }
    formatter_->format(message, text);
    dropped_ = put(text) ? 0 : dropped_ + 1;
  }
  void flush_() override {}

  bool put(const spdlog::memory_buf_t& text) const {
    if (socket_) return send(descriptor_, text.data(), text.size(), MSG_DONTWAIT) > 0;
    // For another user's pipe, which cannot be opened anew.
    pollfd room{descriptor_, POLLOUT};
    return poll(&room, 1, 0) == 1 && write(descriptor_, text.data(), text.size()) > 0;
  }

  int descriptor_ = STDERR_FILENO;
  bool socket_ = false;
  uint64_t dropped_ = 0;
};

}  // namespace

void log_without_waiting() { spdlog::default_logger()->sinks() = {std::make_shared<ImpatientSink>()}; }

}  // namespace duelcast
