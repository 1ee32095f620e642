// What happened in a battle, and how much it was watched. Both are kept with its result.
#pragma once

#include <string>
#include <vector>

#include "base/time.h"
#include "contracts/model/ids.h"

namespace duelcast {

struct History {
  // The numbers are stored.
  enum class Kind : uint8_t {
    started,
    seated,
    unseated,
    removed,
    blanked,
    unblanked,
    muted,
    unmuted,
    banned,
    next,
    extended,
    signed_off,
    closed,
    end,
    taken_down,
    timed_close,
    overtime,
    clock_stopped,
    clock_resumed,
    banner,
    // From format 10.
    lobby_closed,
    close_recovered,
  };
  struct Moment {
    // Since the battle's creation.
    uint64_t after_ms = 0;
    // Of the newest cut.
    Index index = 0;
  };
  struct Event {
    Moment when;
    Kind kind = Kind::started;
    // A host's ID, an extension's name, a banner's text or a battle's ID, if the kind has one.
    std::string subject{};
  };
  struct Score {
    Moment when;
    std::vector<uint64_t> counts;
  };

  std::vector<Event> events;
  // So many found no room.
  uint64_t omitted = 0;
  // Of the last cut in each step of time that changed the counts. The step doubles as they fill up.
  std::vector<Score> scores;
  uint64_t step_ms = 1000;
};

// Of viewers on WebSockets, as far as their edges' reports have arrived.
struct Usage {
  uint64_t peak_viewers = 0;
  // The duration of all pictures that were sent, and the bytes of those and the bridges.
  uint64_t viewer_ms = 0;
  uint64_t bytes = 0;
};

}  // namespace duelcast
