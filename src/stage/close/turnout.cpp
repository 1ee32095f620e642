#include "stage/close/turnout.h"

#include <bit>
#include <utility>

#include "stage/close/attendance.h"

namespace duelcast::stage {
namespace {

// One who has gone is out of the log's count within this time.
constexpr Duration kNotedGone = 2 * calls::kTogether + calls::kTellEvery;

bool few_voted_lately(const OverHttp& http) {
  const auto lately = [&](const auto& vote) { return vote.second + calls::kVotedLately >= http.polled; };
  return http.polled != kLongAgo &&
         std::cmp_greater_equal(std::ranges::count_if(http.votes, lately), calls::kFewVoters);
}

}  // namespace

void Turnout::note(Time created, bool closing, bool waiting) {
  const Census& census = term_.services.census;
  const BattleId& id = staged_.battle.id;
  const bool polled = census.over_http(id).polled != kLongAgo;
  const bool wiped = restarted_ || !census.remembers(id, staged_.age());
  if (sockets_.forgotten || all_.forgotten) {
    // Edges also tell of goodbyes that the last leader had taken off its count.
    const Time since = wiped ? created + 1ms * static_cast<int64_t>(inherited_ms_) - kNotedGone : kLongAgo;
    peak_ =
        std::max({peak_, census.count_peak(id, since).likely(), census.count_present(id, false).likely()});
    const bool gone = peak_ > 0 && !closing && term_.node.now() > began_ + calls::kVoterRemembered;
    // A census that has lasted knows better who is missed. The count may be from before a crowd left.
    sockets_.forgotten = wiped && !gone && misses_most_sockets(0);
    all_.forgotten = !gone && misses_most_of_all(0, polled);
  }
  // Those who are awaited have not gone, however long that takes, nor have those who would be at zero.
  const auto awaited = [&] {
    return waiting || Attendance::most_fell_silent(census.sample(id), calls::stamp_of(term_.node.now()));
  };
  const auto changes = [&](Count& count, uint32_t voters) {
    if (count.forgotten || (voters < count.noted && awaited())) return false;
    return std::exchange(count.noted, voters) != voters;
  };
  const uint32_t sockets = present(false);
  // Small changes are left out, so that the log rarely hears of any.
  const bool far = std::max(sockets, sockets_.noted) - std::min(sockets, sockets_.noted) > sockets_.noted / 8;
  const bool changed = far && changes(sockets_, sockets);
  const uint64_t counted_ms = restarted_ && sockets_.forgotten ? inherited_ms_ : 0;
  if (std::exchange(counted_ms_, counted_ms) != counted_ms || changed)
    term_.propose(step::NoteSocketVoters{staged_.serial(), sockets_.noted, counted_ms});
  uint32_t all = std::bit_floor(polled ? present(true) : sockets);
  // The players may be those of the whole battle, nearly all gone.
  if (!few_voted_lately(census.over_http(id))) all = std::min<uint32_t>(all, calls::kSampledVoters);
  if (changes(all_, all)) term_.propose(step::NoteVoters{staged_.serial(), all});
}

bool Turnout::misses_most(uint32_t connected, bool polled) const {
  return misses_most_sockets(connected) || misses_most_of_all(connected, polled);
}

uint32_t Turnout::absent(uint32_t connected) const {
  return inherited_ - std::min(inherited_, std::max(peak_, connected));
}

bool Turnout::misses_most_sockets(uint32_t connected) const {
  return sockets_.forgotten && absent(connected) > inherited_ / 2 && absent(connected) >= calls::kFewVoters;
}

bool Turnout::misses_most_of_all(uint32_t connected, bool polled) const {
  return all_.forgotten && std::max(peak_, connected) <= all_.noted / 2 && !polled;
}

uint32_t Turnout::present(bool with_players) const {
  const uint32_t voters = term_.services.census.count_present(staged_.battle.id, with_players).cautious();
  return voters < calls::kFewVoters ? 0 : voters;
}

}  // namespace duelcast::stage
