// How loaded an edge is, and what it gives up for that. No other code decides either.
// docs/faults.md has the table in words, and journal/overload-levels.md the figures.
#pragma once

#include <cstdint>
#include <string_view>

#include "base/time.h"

namespace duelcast {

enum class Level : uint8_t {
  calm,
  busy,
  stalling,
  jammed,
  full,
  overfull,
  late,
  strained,
  behind,
  stretched,
  rushed,
  swamped,
  over,
  narrow,
  too_narrow
};

// What a calm edge does, and a loaded one may give up.
enum class Comfort : uint8_t {
  // Each answer to a vote has a write of its own, also in a rush.
  lone_answers,
  // Pictures leave room for the network's jitter, so a late run catches up slowly.
  jitter_room,
  // Votes and their answers travel without waiting for a segment.
  lone_votes,
  // Clients race other edges after a short silence.
  short_silence,
  newcomers,
  // It keeps viewers for whom a neighbour has room.
  kept_viewers,
  // It tells its neighbours that it has room, and lets in a crowd that it would refuse.
  open_door,
  // It takes viewers from other edges, though it has not promised to.
  resumes,
  // Viewers are served the moment that they are due, however long input waits for that.
  prompt_turns,
  // Each segment has a write of its own, and pings do not wait for one.
  single_writes,
  // Viewers report what they have got, though TCP tells as much.
  reports,
  // Every run goes on.
  runs,
};

struct Signs {
  // How late the viewers have been served of late, and at the last look.
  Duration lateness{};
  Duration last_lateness{};
  // The share of the last second or so in which the loop was busy, without handshakes. Waits for a core count
  // only if the edge has been short of late: until then they take time that the loop does not need.
  double busy_share = 0;
  // It has time left over even if they count, so any lateness comes from pauses and not from its work.
  bool idles = false;
  // What the present runs and one more would cost, as a share of what leaves room for a finale.
  double need = 0;
  // Many viewers have just joined, and the trouble that they make is new. Moves would only add to it.
  bool rush = false;
  // It loses its core again and again, for long enough to make a segment late.
  bool stalls = false;
  // Its network loses packets or has a standing queue.
  bool jammed = false;
  // The link of its machine is slow and those of others are not, or it has rested runs for a while.
  bool choked = false;
  // Other tenants leave its machine too little. See MachineLoad.
  bool robbed = false;
  // Taps lie unread behind single votes, or viewers who resume need the time that those take.
  bool votes_in_the_way = false;
  // Some runs get two segments in a write.
  bool pairing = false;
  // It has ended runs in the last few seconds.
  bool just_over = false;
  bool neighbours_have_room = false;
  // For how long it has been at `behind`, or late at a later level.
  Duration behind_for{};
  // Those who are served last are about to lose their pictures.
  bool sinking = false;
  // Its runs would fit in the whole loop, by what they have cost in this shortage.
  bool all_fit = false;
  // Its way to the viewers seems too small, so the most junior runs rest. See LinkSeats.
  bool resting = false;
  // It has proved so, and some of those are due to end.
  bool link_is_short = false;
};

// Lateness of this much is far less than a player's buffer, and more than a busy machine's scheduler adds.
inline constexpr Duration kLateFrom = 25ms;
inline constexpr Duration kBehindFrom = 2 * kLateFrom;
// A loop that is this busy has just the time left for a finale.
inline constexpr double kFullBusyShare = 0.8;
// A shorter shortage ends no run.
inline constexpr Duration kOverAfter = 3s;

Level level_of(const Signs& signs, Level before);
bool gives_up(Level level, Comfort comfort);
std::string_view name_of(Level level);

}  // namespace duelcast
