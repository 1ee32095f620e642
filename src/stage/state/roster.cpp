#include "stage/state/roster.h"

#include <algorithm>

#include "stage/state/census.h"
#include "stage/state/named_runs.h"

namespace duelcast::stage {
namespace {

using roster::Entry;

void reopen(roster::Summary& summary) {
  summary.signed_off = 0;
  summary.past_taps = false;
}

}  // namespace

uint64_t Roster::take(const roster::Report& report, roster::Stamp now, bool late) {
  const auto known = lives.find(report.life);
  const uint64_t last = known != lives.end() ? known->second.number : 0;
  if (numbered && report.after > std::max(last, report.saved)) return last;
  Life& life = lives.try_emplace(report.life, Life{.edge = report.edge, .late = late}).first->second;
  if (report.number <= last) return report.number;
  const roster::Stamp shift = now - *report.now;
  if (now > life.lapses()) life.since.set(now);
  life.told.set(now);
  life.number = report.number;
  life.summary = report.summary;
  life.summary.polled.shift(shift);
  const bool outdated = report.summary.overtime != overtime;
  if (outdated) reopen(life.summary);
  if (numbered) {
    whole &= report.saved <= last;
    life.numbers.take(report.numbers, life.late, outdated);
    if (!report.numbers.http.empty())
      life.numbers.take_http(report.numbers, kMostHttpNumbers - http_numbers());
    for (const auto& [number, pass] : report.numbers.moves) take_pass(pass);
    set_sample(report.life, report.sample);
  }
  for (auto [place, spectator] : report.spectators) {
    spectator.came.shift(shift);
    spectator.went.shift(shift);
    life.spectators.resize(std::max<size_t>(life.spectators.size(), place + 1));
    life.spectators[place] = spectator;
  }
  for (auto [name, entry] : report.entries) {
    if (outdated) entry.reopen();
    for (roster::When* when : {&entry.came, &entry.heard, &entry.missed, &entry.pictured, &entry.voted})
      when->shift(shift);
    for (roster::Visit& visit : entry.visits) visit.used.shift(shift);
    if (life.late) {
      entry.runs = entry.cleared = 0;
      // It may only have renewed its token, into a run that does not count.
      entry.flags &= ~Entry::kLeftAfterMove;
    }
    if (roster::is_kept(name, halvings)) {
      const bool sampled = numbered && !entry.has(Entry::kSingled);
      const auto [at, is_new] = entries.insert_or_assign({name, report.life}, std::move(entry));
      if (is_new && by_visits && is_only_one(at)) ++names;
      if (is_new && sampled) life.sampled.push_back(name);
    } else {
      NamedRuns runs;
      runs.add(entry);
      nameless += runs.nameless();
    }
  }
  limit_names();
  return report.number;
}

size_t Roster::http_numbers() const {
  size_t numbers = 0;
  for (const Life& life : std::views::values(lives)) numbers += life.numbers.http.size();
  return numbers;
}

void Roster::take_pass(const roster::Pass& pass) {
  const auto from = lives.find(pass.life);
  const bool known = from != lives.end() && pass.number - 1 < from->second.numbers.given;
  if (known) from->second.numbers.pass_on(pass.number);
  whole &= known;
}

// Its edge tells no more of the names that its sample has lost.
void Roster::set_sample(uint64_t id, uint8_t sample) {
  Life& life = lives.at(id);
  if (sample <= std::exchange(life.sample, sample)) return;
  const auto lost = std::ranges::stable_partition(
      life.sampled, [=](roster::Name name) { return roster::is_kept(name, sample); });
  for (const roster::Name name : lost) {
    const auto found = entries.find({name, id});
    if (found == entries.end() || found->second.is_listed(name, sample)) continue;
    if (is_only_one(found)) --names;
    entries.erase(found);
  }
  life.sampled.erase(lost.begin(), lost.end());
}

bool Roster::is_only_one(decltype(entries)::const_iterator entry) const {
  const roster::Name name = entry->first.first;
  return (entry == entries.begin() || std::prev(entry)->first.first != name) &&
         (std::next(entry) == entries.end() || std::next(entry)->first.first != name);
}

void Roster::limit_names() {
  while (((by_visits ? names : entries.size()) > kMostNames || entries.size() > kMostEntries) &&
         halvings < 63) {
    const roster::Name dropped = (UINT64_MAX >> ++halvings) + 1;
    for_each_name(
        [this](const auto& its) {
          nameless += runs_of(*this, its).nameless();
          if (by_visits) --names;
        },
        dropped);
    entries.erase(entries.lower_bound({dropped, 0}), entries.end());
  }
}

roster::Report Roster::thinned(roster::Report report) const {
  std::erase_if(report.entries, [this](const auto& named) {
    const auto& [name, entry] = named;
    return !roster::is_kept(name, halvings) && (by_visits || (!entry.pictured && !entry.has(Entry::kHttp)));
  });
  return report;
}

void Roster::begin_overtime() {
  overtime = true;
  for (Life& life : std::views::values(lives)) {
    reopen(life.summary);
    life.numbers.heard = {};
  }
  for (Entry& entry : std::views::values(entries)) entry.reopen();
}

void Roster::note_zero(roster::Stamp zero) {
  if (by_visits && !first_zero) first_zero.set(zero);
}

std::optional<VoterCount> Roster::count(roster::Stamp zero) const {
  if (!whole) return std::nullopt;
  return take_census(*this, first_zero ? *first_zero : zero);
}

uint64_t Roster::open_runs(const Life& life) const {
  return numbered ? life.numbers.open() : life.summary.began - life.summary.left - life.summary.signed_off;
}

uint8_t Roster::common_sample(roster::Stamp since) const {
  uint8_t most = halvings;
  for (const Life& life : std::views::values(lives)) {
    if (*life.told >= since) most = std::max(most, life.sample);
  }
  return most;
}

}  // namespace duelcast::stage
