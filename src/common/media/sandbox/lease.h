// The node's end of its decoders. Nothing that they give is trusted.
#pragma once

#include <functional>

#include "common/media/sandbox/desk.h"

namespace duelcast::decoding {

class Decoder;

// Whether `use_decoders` has been called.
bool uses_decoders();
// Counts a job's time on a core, and says whether the decoders now take over half of the mixing threads.
bool are_busy_after(Duration cost);

// A decoder that one thread at a time has to itself.
class Lease {
 public:
  // Gets a job's time on a core.
  using Spent = std::function<void(Duration)>;

  // Throws std::system_error.
  Lease();
  Lease(const Lease&) = delete;
  Lease& operator=(const Lease&) = delete;
  ~Lease();

  // Calls `attempt` until it gives `done`. It must start from the beginning each time but the first.
  //
  // Every mixer must make the same bytes, so only the crash of a fresh process is blamed on the input. That
  // throws Refusal. A job that runs out of time throws TooSlow. If no decoder runs, it throws another
  // exception.
  static void persist(const std::function<Word()>& attempt);
  // Unless it gives `done`, the decoder has forgotten all that it had.
  Word try_job(Job job, const Spent& spent = {});
  // The same, with `persist`. Gives the outcome.
  Outcome run(const Job& job, const Spent& spent = {});

  // Both are for the last job, and throw Refusal if its input is damaged.
  Outcome outcome() const;
  // They stay as they are for as long as they are kept, also beyond the lease.
  h264::Clip pictures(const Outcome& outcome);

 private:
  std::unique_ptr<Decoder> decoder_;
};

}  // namespace duelcast::decoding
