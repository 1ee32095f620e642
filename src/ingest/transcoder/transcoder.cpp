#include "ingest/transcoder/transcoder.h"

#include <sys/wait.h>

#include <csignal>

#include "common/media/sandbox/sandbox.h"
#include "ingest/media/source.h"

namespace duelcast::ingest {

Transcoder::Transcoder(std::shared_ptr<Pipe> pipe, const char* format, Listener listener)
    : pipe_(std::move(pipe)),
      listener_(std::move(listener)),
      carrier_(std::bind_front(&Transcoder::carry_stream, this, format)),
      supervisor_(std::bind_front(&Transcoder::supervise, this)) {}

Transcoder::Link Transcoder::new_link() {
  auto [own, childs] = socket_pair();
  return {Channel(std::move(own)), std::move(childs)};
}

void Transcoder::order(const transcoding::Order& order) {
  if (!control_.own.send(order, Channel::IfFull::fail)) stop();
}

void Transcoder::stop() { control_.own.shut(); }

bool Transcoder::is_reader_stuck() const {
  return handing_over_ && heard() < steady_now() - transcoding::kStuckAfter;
}

void Transcoder::carry_stream(const char* format, const std::stop_token& stop) {
  const std::stop_callback on_stop(stop, [this] {
    pipe_->close({Code::unavailable, "the stream is no longer taken"});
    stream_.own.shut();
  });
  constexpr size_t kMostOffered = 32 << 10;
  std::string room(kMostOffered, 0);
  stream_.own.send(transcoding::Head{format, pipe_->delay().count()});
  const Pipe::Shortcut shortcut = [this](std::string_view bytes, bool follows_loss) {
    heard_ = steady_now();
    return bytes.size() <= kMostOffered &&
           stream_.own.offer(transcoding::Piece{follows_loss, Bytes::copy(bytes)});
  };
  while (const size_t count = pipe_->read_past(shortcut, room)) {
    heard_ = steady_now();
    handing_over_ = true;
    // The supervisor tells why a transcoder has gone.
    if (!stream_.own.send(transcoding::Piece{pipe_->take_loss(), Bytes(room.substr(0, count))})) return;
    handing_over_ = false;
  }
  listener_(pipe_->fault().value_or(Error{Code::ended, "the sender has left"}));
}

void Transcoder::supervise(const std::stop_token& stop) {
  const std::stop_callback on_stop(stop, [this] { this->stop(); });
  pid_t child = 0;
  try {
    child = spawn_without_secrets(transcoding::kCommand, Descriptor(std::move(stream_.childs)),
                                  Descriptor(std::move(control_.childs)));
  } catch (const std::system_error&) {
    return listener_(Error{Code::overloaded, "this ingest node cannot start a process: use another"});
  }
  const Error why = pass_reports_on();
  kill(child, SIGKILL);
  listener_(why);
  TEMP_FAILURE_RETRY(waitpid(child, nullptr, 0));
}

Error Transcoder::pass_reports_on() {
  // So a transcoder cannot fill the node's memory with reports. An honest one never comes near this rate.
  constexpr double kMostBytesPerS = 100e6;
  constexpr size_t kLeastBytes = 10'000;
  constexpr Duration kBurst = 20ms;
  Time paid_until = kLongAgo;
  try {
    while (auto report = control_.own.receive<transcoding::Report>()) {
      if (const auto* why = std::get_if<Error>(&*report)) return {why->code, made_plain(why->message)};
      const auto* made = std::get_if<transcoding::Made>(&*report);
      const auto bytes = static_cast<double>(kLeastBytes + (made != nullptr ? made->chunk.size() : 0));
      listener_(std::move(*report));
      paid_until = std::max(paid_until, steady_now()) + from_seconds(bytes / kMostBytesPerS);
      std::this_thread::sleep_until(paid_until - kBurst);
    }
  } catch (const Refusal& refusal) {
    return refusal.error();
  }
  return {Code::malformed, "the process that decodes the stream has crashed or hung"};
}

}  // namespace duelcast::ingest
