#pragma once

#include "runtime/log/messages.h"

namespace duelcast::raft {

// Finds time in which another member's machine has not run, as far as that member knows. A VM that is
// reverted with its memory has forgotten what it promised in that time, and looks just like one that was
// suspended. So either loses its seat, as in a crash. See journal/bugs/reverted-vm.md.
class Absence {
 public:
  // A shorter absence goes unseen.
  static constexpr Duration kShortest = 1s;

  enum class Verdict : uint8_t {
    none,
    // The pulse may only have been held up on its way. The member's answer to the next pulse will tell.
    unsure,
    absent,
  };
  // This member, as a pulse of the other arrives.
  struct Observer {
    uint64_t clock_ms = 0;
    uint64_t last_pulse = 0;
    // Empty if the other has heard no pulse of this session. What it has heard may then be another process's.
    std::optional<Duration> round_trip;
  };

  Verdict hear(const Observer& own, Nonce nonce, const Uptime& theirs);
  // What the member sends now may follow an absence, which only its next pulse can show.
  bool overdue(uint64_t clock_ms) const;

 private:
  // The last pulse that left no doubt.
  struct Sighting {
    Nonce nonce = 0;
    Uptime theirs;
    uint64_t clock_ms = 0;
  };

  std::optional<Sighting> last_;
  // While it is unsure: this member's first pulse since then.
  std::optional<uint64_t> question_;
};

}  // namespace duelcast::raft
