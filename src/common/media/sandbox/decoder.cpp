#include "common/media/sandbox/decoder.h"

#include <sys/prctl.h>
#include <sys/signalfd.h>
#include <sys/time.h>
#include <sys/wait.h>

#include <csignal>
#include <iostream>
#include <span>

#include "base/allocator.h"
#include "base/wire.h"
#include "common/media/h264/chunk.h"
#include "common/media/h264/stream_decoder.h"
#include "common/media/sandbox/desk.h"
#include "common/media/sandbox/pace.h"
#include "common/media/sandbox/sandbox.h"
#include "common/media/sound/host_track.h"

namespace duelcast::decoding {
namespace {

// A worker's exit status for a failure that its input has not caused.
constexpr int kUnfit = 3;

// The worker dies after so much time on a core. Gives what was left of the time before.
Duration allow_time(Duration time) {
  const itimerval limit{.it_value = {.tv_sec = time / 1s, .tv_usec = time % 1s / 1us}};
  itimerval left{};
  setitimer(ITIMER_PROF, &limit, &left);
  return 1s * left.it_value.tv_sec + 1us * left.it_value.tv_usec;
}

class Worker {
 public:
  explicit Worker(const Desk& desk) : desk_(desk) {}

  Outcome do_job() {
    const std::string message = desk_.message();
    const auto job = wire::decode<Job>(std::string_view(message));
    lent_.reset();
    for (const uint16_t slot : job.lent) lent_.set(slot);
    const Duration allowed = Pace::most_for_a_chunk(job.media);
    allow_time(allowed);
    Outcome outcome;
    try {
      decode(job, outcome);
    } catch (const Refusal& refusal) {
      outcome = {.damage = refusal.what()};
    }
    outcome.cost_us = std::max<Duration>(allowed - allow_time(0s), 0s) / 1us;
    return outcome;
  }

 private:
  void decode(const Job& job, Outcome& outcome) {
    using Kind = Job::Kind;
    const h264::PictureRoom room = [this] { return free_slot(); };
    const auto put = [&](const h264::Picture& picture) { outcome.pictures.push_back(lend(picture)); };
    if (job.kind == Kind::sound) {
      const sound::Samples samples = sound::decode_host_track(job.media, job.input);
      outcome.sound.assign(reinterpret_cast<const char*>(samples.data()), samples.size() * sizeof samples[0]);
    } else if (job.kind == Kind::pictures || job.kind == Kind::held_picture) {
      stream_.reset();
      h264::decode_chunk(job.media, job.input, job.shown, job.kind == Kind::held_picture, put, room);
    } else {
      if (job.kind == Kind::first_of_stream || !stream_) stream_.emplace(room);
      const std::vector<h264::Decoded> shown = stream_->decode(job.media, job.input);
      for (const h264::Decoded& frame : job.shown > 0 ? std::span(shown) : std::span(shown).first(0))
        put(frame.converted());
    }
  }

  // The lowest, so that few pages are ever touched.
  std::shared_ptr<uint8_t[]> free_slot() {
    for (size_t slot = 0; slot < kSlots; ++slot) {
      if (lent_[slot] || used_[slot]) continue;
      used_.set(slot);
      return {desk_.slot(slot), [this, slot](uint8_t* /*pixels*/) { used_.reset(slot); }};
    }
    throw std::bad_alloc();
  }

  // Only a picture that was converted is copied.
  Placed lend(const h264::Picture& picture) {
    std::optional<Placed> placed = desk_.place_of(picture);
    if (!placed) {
      const auto copy = h264::Picture::over(free_slot(), picture.width(), picture.height());
      copy.copy_from(picture);
      placed = desk_.place_of(copy);
    }
    lent_.set(placed.value().slot);
    return *placed;
  }

  const Desk& desk_;
  Slots lent_;
  Slots used_;
  std::optional<h264::StreamDecoder> stream_;
};

[[noreturn]] void work(const Desk& desk) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  try {
    enter_sandbox();
    for (Worker worker(desk); desk.hear() == Word::job; desk.say(Word::done))
      desk.put_message(wire::encode(worker.do_job()));
  } catch (const std::exception& failure) {
    std::cerr << "a decoder has failed: " << failure.what() << '\n';
  }
  _exit(kUnfit);
}

// Gives how it has ended. `changes` has input whenever a child ends or stops.
Word run_worker(const Desk& desk, const Descriptor& changes) {
  const pid_t worker = fork();
  if (worker == 0) work(desk);
  if (worker < 0) return Word::killed;
  int status = 0;
  while (true) {
    // A worker that hangs does not notice that the node has gone, but it dies with this process.
    if (!desk.outlasts(changes)) _exit(0);
    signalfd_siginfo change;
    std::ignore = read(changes.get(), &change, sizeof change);
    if (waitpid(worker, &status, WNOHANG | WUNTRACED) != worker) continue;
    if (!WIFSTOPPED(status)) break;
    kill(worker, SIGKILL);
  }
  if (!WIFSIGNALED(status)) return WEXITSTATUS(status) == kUnfit ? Word::killed : Word::crashed;
  if (WTERMSIG(status) == SIGPROF) return Word::slow;
  // The second comes for a slot that the kernel has no memory for.
  return WTERMSIG(status) == SIGKILL || WTERMSIG(status) == SIGBUS ? Word::killed : Word::crashed;
}

Descriptor watch_children() {
  sigset_t child;
  sigemptyset(&child);
  sigaddset(&child, SIGCHLD);
  sigprocmask(SIG_BLOCK, &child, nullptr);
  return Descriptor(signalfd(-1, &child, 0));
}

}  // namespace

// This process reads no media itself. It forks a worker after each crash, which takes far less time than the
// program's start. So a host whose every chunk crashes one does not starve the mixer's other battles.
void run_decoder() {
  prctl(PR_SET_NAME, kCommand);
  forbid_dumps();
  keep_freed_memory();
  const Desk desk(Descriptor(0), Descriptor(1));
  const Descriptor changes = watch_children();
  while (true) {
    desk.say(run_worker(desk, changes));
    for (Word word = desk.hear(); word != Word::restart; word = desk.hear()) {
      if (word == Word::gone) _exit(0);
    }
  }
}

}  // namespace duelcast::decoding
