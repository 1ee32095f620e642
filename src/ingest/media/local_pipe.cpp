#include "ingest/media/local_pipe.h"

#include <fcntl.h>
#include <poll.h>

#include <atomic>
#include <filesystem>

#include "base/descriptor.h"
#include "ingest/media/source.h"

namespace duelcast::ingest {
namespace {

std::string file_of(const std::string& path) {
  constexpr std::string_view kScheme = "pipe:";
  if (!path.starts_with(kScheme)) return path;
  return "/dev/fd/" + (path == kScheme ? "0" : path.substr(kScheme.size()));
}

class LocalPipe final : public Pipe {
 public:
  explicit LocalPipe(Descriptor file) : file_(std::move(file)) {}

  size_t read(std::span<char> room) override {
    constexpr int kLookMs = 50;
    // A shorter gap lies between two frames.
    const Time pause_begins = steady_now() + 1s;
    const Duration earlier = paused_;
    for (pollfd wanted{file_.get(), POLLIN}; !closed_;) {
      if (poll(&wanted, 1, kLookMs) > 0)
        return std::max<ssize_t>(::read(file_.get(), room.data(), room.size()), 0);
      paused_ = earlier + std::max<Duration>(steady_now() - pause_begins, 0us);
    }
    return 0;
  }
  Duration paused() const override { return paused_; }
  void close(const Error& /*why*/) override { closed_ = true; }

 private:
  Descriptor file_;
  std::atomic<bool> closed_ = false;
  std::atomic<Duration> paused_{};
};

}  // namespace

bool is_local_pipe(const std::string& path) {
  std::error_code none;
  const auto status = std::filesystem::status(file_of(path), none);
  // Some parents give their children sockets for pipes.
  return is_fifo(status) || (is_socket(status) && file_of(path) != path);
}

bool is_named_pipe(const std::string& path) {
  std::error_code none;
  return file_of(path) == path && !std::filesystem::canonical(path, none).empty();
}

std::shared_ptr<Pipe> open_local_pipe(const std::string& path) {
  const std::filesystem::path name = file_of(path);
  Descriptor file(name == path ? open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC)
                               : fcntl(std::stoi(name.filename()), F_DUPFD_CLOEXEC, 0));
  if (!file)
    throw Refusal(Code::malformed, "cannot open " + path + ": " + std::generic_category().message(errno));
  return std::make_shared<LocalPipe>(std::move(file));
}

}  // namespace duelcast::ingest
