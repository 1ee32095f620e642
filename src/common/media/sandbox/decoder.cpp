#include "common/media/sandbox/decoder.h"

#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <iostream>

#include "base/allocator.h"
#include "base/wire.h"
#include "common/media/h264/chunk.h"
#include "common/media/sandbox/desk.h"
#include "common/media/sandbox/sandbox.h"
#include "common/media/sound/host_track.h"

namespace duelcast::decoding {
namespace {

// A worker's exit status for a failure that its input has not caused.
constexpr int kUnfit = 3;

Outcome do_job(const Desk& desk) {
  const std::string message = desk.message();
  const auto job = wire::decode<Job>(std::string_view(message));
  Outcome outcome;
  size_t offset = 0;
  const auto put = [&](const h264::Picture& picture) {
    desk.picture_at(offset, picture.width(), picture.height()).copy_from(picture);
    outcome.pictures.emplace_back(picture.width(), picture.height());
  };
  try {
    if (job.kind == Job::Kind::sound) {
      const sound::Samples samples = sound::decode_host_track(job.media, job.input);
      outcome.sound.assign(reinterpret_cast<const char*>(samples.data()), samples.size() * sizeof samples[0]);
    } else {
      h264::decode_chunk(job.media, job.input, job.shown, job.kind == Job::Kind::held_picture, put);
    }
  } catch (const Refusal& refusal) {
    return {refusal.what()};
  }
  return outcome;
}

[[noreturn]] void work(const Desk& desk) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  try {
    enter_sandbox();
    while (desk.hear() == Word::job) {
      desk.put_message(wire::encode(do_job(desk)));
      desk.say(Word::done);
    }
  } catch (const std::exception& failure) {
    std::cerr << "a decoder has failed: " << failure.what() << '\n';
  }
  _exit(kUnfit);
}

// Gives how it has ended.
Word run_worker(const Desk& desk) {
  auto [watched, held_by_worker] = socket_pair();
  const pid_t worker = fork();
  if (worker == 0) work(desk);
  held_by_worker = Descriptor();
  // A worker that hangs does not notice that the node has gone, but it dies with this process.
  if (!desk.outlasts(watched)) _exit(0);
  int status = 0;
  if (worker < 0 || TEMP_FAILURE_RETRY(waitpid(worker, &status, 0)) < 0) return Word::killed;
  const bool blameless = WIFSIGNALED(status) ? WTERMSIG(status) == SIGKILL : WEXITSTATUS(status) == kUnfit;
  return blameless ? Word::killed : Word::crashed;
}

}  // namespace

// This process reads no media itself. It forks a worker after each crash, which takes far less time than the
// program's start. So a host whose every chunk crashes one does not starve the mixer's other battles.
void run_decoder() {
  prctl(PR_SET_NAME, kCommand);
  forbid_dumps();
  keep_freed_memory();
  const Desk desk(Descriptor(0), Descriptor(1));
  while (true) {
    desk.say(run_worker(desk));
    for (Word word = desk.hear(); word != Word::restart; word = desk.hear()) {
      if (word == Word::gone) _exit(0);
    }
  }
}

}  // namespace duelcast::decoding
