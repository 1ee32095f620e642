#include "stage/state/earlier_voters.h"

#include "base/hash.h"

namespace duelcast::stage::earlier_voters {
namespace {

using roster::Entry;

// Until `enroll`, two lives of no edge hold the estimates as their numbers of runs.
constexpr uint64_t kOnSockets = 0;
constexpr uint64_t kAll = 1;

}  // namespace

void note_on_sockets(Roster& roster, uint32_t voters, roster::Stamp counted) {
  Roster::Life& life = roster.lives[kOnSockets] = {.summary = {.began = voters}};
  if (counted > 0ms) life.told.set(counted);
}

void note_all(Roster& roster, uint32_t voters) { roster.lives[kAll] = {.summary = {.began = voters}}; }

void enroll(Roster& roster, roster::Stamp stop) {
  if (roster.whole || roster.lives[kOnSockets].number > 0) return;
  const Roster::Life noted = roster.lives[kOnSockets];
  const uint64_t all = std::max(noted.summary.began, roster.lives[kAll].summary.began);
  const roster::Stamp lost = noted.told ? *noted.told : stop;
  while (all >> roster.halvings > Roster::kMostNames / 2) ++roster.halvings;

  const roster::When at_stop{lost.count()};
  const Entry on_socket{.state = Entry::State::here, .came = {0}};
  const Entry player{.flags = Entry::kHttp | Entry::kPlayer, .came = {0}, .voted = at_stop};
  roster::Report report{.life = kOnSockets, .number = 1, .now = at_stop};
  if (all > noted.summary.began) report.summary.polled = at_stop;
  for (uint64_t each = 0; each < all >> roster.halvings; ++each) {
    report.entries.emplace_back(mix64(each, kOnSockets) >> roster.halvings,
                                each < noted.summary.began >> roster.halvings ? on_socket : player);
  }
  roster.take(report, lost, false);
}

}  // namespace duelcast::stage::earlier_voters
