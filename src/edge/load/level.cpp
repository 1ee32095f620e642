#include "edge/load/level.h"

#include <array>

#include "runtime/node/cpu_load.h"

namespace duelcast {
namespace {

struct Row {
  std::string_view name;
  // One character for each Comfort, in its order. An x is given up.
  std::string_view comforts;
};

// clang-format off
constexpr auto kRows = std::to_array<Row>({
    //             lone_answers
    //             |jitter_room
    //             ||lone_votes
    //             |||short_silence
    //             ||||newcomers
    //             |||||kept_viewers
    //             ||||||open_door
    //             |||||||resumes
    //             ||||||||prompt_turns
    //             |||||||||single_writes
    //             ||||||||||reports
    //             |||||||||||runs
    {"calm",      "............"},
    {"busy",      "x..........."},
    {"stalling",  "xx.........."},
    {"jammed",    "x.xx........"},
    {"full",      "x...x......."},
    {"overfull",  "x...xx......"},
    {"late",      "xx.xxxx....."},
    {"strained",  "x.xxxxx....."},
    {"behind",    "xxxxxxxxx..."},
    {"stretched", "xxxxxxx.xx.."},
    {"rushed",    "xxxxxxx.xxx."},
    {"swamped",   "xxxxxxxxxxx."},
    {"over",      "xxxxxxxxxxxx"},
    {"narrow",    "x.xxxxxxxxx."},
    {"too narrow","x.xxxxxxxxxx"},
});
// clang-format on
static_assert(kRows.size() == static_cast<size_t>(Level::too_narrow) + 1);
static_assert(kRows.back().comforts.size() == static_cast<size_t>(Comfort::runs) + 1);

// An edge that is less busy has time for a write for each answer.
constexpr double kBusyFrom = 1.0 / 3;
// Taking more work at each dip would add up to an overload, so a late edge has to catch up first.
constexpr Duration kCaughtUp = kLateFrom / 3;
// Runs that need this much leave no time for a finale, and just enough for their own input.
constexpr double kNeedOfAll = 1.2;
// A backlog that the whole loop could work off passes with the finale that has caused it, which lasts so
// long.
constexpr Duration kLongestPassing = 10s;
constexpr Duration kHandingOnTakes = 2500ms;

}  // namespace

Level level_of(const Signs& signs, Level before) {
  if (signs.link_is_short && !signs.neighbours_have_room) return Level::too_narrow;
  if (signs.resting && signs.lateness < kLateFrom && !signs.pairing) return Level::narrow;
  // Pairs leave a player little slack.
  if (signs.lateness >= (signs.pairing ? kLateFrom : kBehindFrom)) {
    // To refuse those who resume would cost more than to take them, and they would come again.
    if (signs.rush && !signs.just_over) return Level::rushed;
    // Pairs would hide from an edge how many viewers it has to hand on.
    if (signs.neighbours_have_room && signs.behind_for < kHandingOnTakes && !signs.pairing &&
        !signs.votes_in_the_way)
      return Level::behind;
    const bool over = signs.behind_for >= (signs.all_fit ? kLongestPassing : kOverAfter) &&
                      signs.last_lateness >= kBehindFrom && signs.sinking && !signs.neighbours_have_room;
    return over ? Level::over : Level::swamped;
  }
  // It has nothing left to give up, and other edges' viewers come faster than lateness shows.
  if ((signs.pairing || signs.just_over) && signs.need >= kNeedOfAll) return Level::swamped;
  if (signs.pairing) return Level::stretched;

  const bool full = signs.busy_share > kFullBusyShare || signs.need >= 1;
  const bool overfull = signs.choked || signs.busy_share > CpuLoad::kShort ||
                        (signs.busy_share > CpuLoad::kRelieved && signs.last_lateness >= kBehindFrom);
  const bool late = (!signs.idles && signs.lateness >= (before >= Level::late ? kCaughtUp : kLateFrom)) ||
                    (signs.stalls && (full || overfull));
  if (signs.votes_in_the_way || (signs.jammed && (full || overfull || late))) return Level::strained;
  if (late) return Level::late;
  // It is on time, so it gives up nothing unless another machine can do better.
  if (overfull || (signs.robbed && signs.neighbours_have_room)) return Level::overfull;
  if (full) return Level::full;
  if (signs.jammed) return Level::jammed;
  if (signs.stalls || signs.lateness >= kLateFrom) return Level::stalling;
  return signs.busy_share > kBusyFrom ? Level::busy : Level::calm;
}

bool gives_up(Level level, Comfort comfort) {
  return kRows[static_cast<size_t>(level)].comforts[static_cast<size_t>(comfort)] == 'x';
}

std::string_view name_of(Level level) { return kRows[static_cast<size_t>(level)].name; }

}  // namespace duelcast
