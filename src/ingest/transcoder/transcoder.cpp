#include "ingest/transcoder/transcoder.h"

#include <spawn.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <csignal>

#include "ingest/media/source.h"

namespace duelcast::ingest {
namespace {

// The node's other variables may hold secrets.
std::vector<char*> childs_environment() {
  std::vector<char*> kept;
  for (char** each = environ; *each != nullptr; ++each) {
    const std::string_view variable = *each;
    if (variable.starts_with("LD_LIBRARY_PATH=") || variable.starts_with("TSAN_OPTIONS="))
      kept.push_back(*each);
  }
  kept.push_back(nullptr);
  return kept;
}

// The child starts the program afresh, since a plain fork would have the node's secrets in its memory.
std::optional<pid_t> spawn_transcoder(const Descriptor& stream, const Descriptor& control) {
  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_adddup2(&files, stream.get(), transcoding::kStreamSocket);
  posix_spawn_file_actions_adddup2(&files, control.get(), transcoding::kControlSocket);
  posix_spawn_file_actions_addclosefrom_np(&files, STDERR_FILENO + 1);
  // A signal to the node's whole group must leave its senders on air while it drains.
  sigset_t blocked;
  sigemptyset(&blocked);
  for (const int signal : {SIGHUP, SIGINT, SIGTERM}) sigaddset(&blocked, signal);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setsigmask(&attributes, &blocked);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGMASK);
  const char* arguments[] = {"duelcast", transcoding::kCommand, nullptr};
  pid_t child = 0;
  // That path names the running program even after an upgrade has replaced its file.
  const int error = posix_spawn(&child, "/proc/self/exe", &files, &attributes,
                                const_cast<char* const*>(arguments), childs_environment().data());
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&files);
  return error == 0 ? std::optional(child) : std::nullopt;
}

// It goes to the log and to the sender.
Error made_plain(Error why) {
  constexpr size_t kLongestCause = 200;
  std::erase_if(why.message, [](char letter) { return letter < ' ' || letter > '~'; });
  return {why.code, why.message.substr(0, kLongestCause)};
}

}  // namespace

Transcoder::Transcoder(std::shared_ptr<Pipe> pipe, const char* format, Listener listener)
    : pipe_(std::move(pipe)),
      listener_(std::move(listener)),
      carrier_(std::bind_front(&Transcoder::carry_stream, this, format)),
      supervisor_(std::bind_front(&Transcoder::supervise, this)) {}

Transcoder::Link Transcoder::new_link() {
  int ends[2];
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends) != 0)
    throw std::system_error(errno, std::generic_category());
  return {Channel(Descriptor(ends[0])), Descriptor(ends[1])};
}

void Transcoder::order(const transcoding::Order& order) {
  if (!control_.own.send(order, Channel::IfFull::fail)) stop();
}

void Transcoder::stop() { control_.own.shut(); }

void Transcoder::carry_stream(const char* format, const std::stop_token& stop) {
  const std::stop_callback on_stop(stop, [this] {
    pipe_->close({Code::unavailable, "the stream is no longer taken"});
    stream_.own.shut();
  });
  std::string room(32 << 10, 0);
  stream_.own.send(transcoding::Head{format, pipe_->delay().count()});
  while (const size_t count = pipe_->read(room)) {
    heard_ = steady_now();
    // The supervisor tells why a transcoder has gone.
    if (!stream_.own.send(transcoding::Piece{pipe_->take_loss(), Bytes(room.substr(0, count))})) return;
  }
  listener_(pipe_->fault().value_or(Error{Code::ended, "the sender has left"}));
}

void Transcoder::supervise(const std::stop_token& stop) {
  const std::stop_callback on_stop(stop, [this] { this->stop(); });
  const std::optional<pid_t> child =
      spawn_transcoder(Descriptor(std::move(stream_.childs)), Descriptor(std::move(control_.childs)));
  if (!child)
    return listener_(Error{Code::overloaded, "this ingest node cannot start a process: use another"});
  const Error why = pass_reports_on();
  kill(*child, SIGKILL);
  listener_(why);
  TEMP_FAILURE_RETRY(waitpid(*child, nullptr, 0));
}

Error Transcoder::pass_reports_on() {
  // So a transcoder cannot fill the node's memory with reports. An honest one never comes near this rate.
  constexpr double kMostBytesPerS = 100e6;
  constexpr size_t kLeastBytes = 10'000;
  try {
    while (auto report = control_.own.receive<transcoding::Report>()) {
      if (const auto* why = std::get_if<Error>(&*report)) return made_plain(*why);
      const auto* made = std::get_if<transcoding::Made>(&*report);
      const auto bytes = static_cast<double>(kLeastBytes + (made != nullptr ? made->chunk.size() : 0));
      listener_(std::move(*report));
      std::this_thread::sleep_for(from_seconds(bytes / kMostBytesPerS));
    }
  } catch (const Refusal& refusal) {
    return refusal.error();
  }
  return {Code::malformed, "the process that decodes the stream has crashed or hung"};
}

}  // namespace duelcast::ingest
