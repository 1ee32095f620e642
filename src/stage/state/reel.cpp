#include "stage/state/reel.h"

#include "base/wire.h"
#include "contracts/model/deadlines.h"

namespace duelcast::stage {
namespace {

constexpr Index kPageCuts = 16;

}  // namespace

void Reel::add(const Battle& battle, const KeptCut& kept) {
  media = battle.spec.media;
  if (pages.empty()) {
    style = battle.spec.style;
    style.logo = {};
  }
  if (!battle.former_names.empty()) {
    former_names = battle.former_names;
    names.clear();
  }
  while (names.size() < battle.hosts.size()) names.push_back(battle.hosts[names.size()].spec.name);
  winners = battle.winners();
  teams = battle.teams();
  newest = kept.header.index;
  over = kept.header.has(CutHeader::kLast);
  std::string& page = pages[newest - newest % kPageCuts];
  wire::Writer(page).put(BareCut{kept.header, kept.states, kept.removed});
  if ((newest + 1) % kPageCuts == 0) page.shrink_to_fit();
  const Index cuts = deadline::kCutsKept / media.segment();
  while (pages.begin()->first + kPageCuts + cuts <= newest) pages.erase(pages.begin());
  if (kept.bars != bars_at(newest)) bars[newest] = kept.bars;
  while (bars.size() > 1 && std::next(bars.begin())->first <= pages.begin()->first) bars.erase(bars.begin());
}

std::vector<uint8_t> Reel::bars_at(Index index) const {
  const auto later = bars.upper_bound(index);
  return later != bars.begin() ? std::prev(later)->second : std::vector<uint8_t>();
}

void Reel::bring_up_from(Format format) {
  if (format == kFormat) return;
  for (auto& [first, page] : pages) {
    const std::string old = std::exchange(page, {});
    for (wire::Reader reader(old); !reader.rest().empty();)
      wire::Writer(page).put(reader.in_format(format).get<BareCut>());
  }
}

std::optional<Cut> Reel::find(Index index) const {
  const auto page = pages.find(index - index % kPageCuts);
  if (page == pages.end()) return {};
  for (wire::Reader reader(page->second); !reader.rest().empty();) {
    const auto bare = reader.get<BareCut>();
    if (bare.header.index != index) continue;
    Cut cut{.media = media,
            .header = bare.header,
            .chunks = Chunks::gone,
            .removed = bare.removed,
            .winners = bare.header.phase >= Phase::result ? winners : 0};
    const auto name_of = [&](HostNumber host) { return name_at(index, host, names[host], former_names); };
    for (Seat seat = 0; seat < kSeats; ++seat) {
      const HostNumber host = bare.header.seating[seat];
      if (host != kNoHost) cut.tiles[seat] = {bare.states[seat], name_of(host)};
    }
    cut.style = style;
    cut.bars = bars_at(index);
    cut.set_teams(teams);
    cut.name_absent(name_of);
    return cut;
  }
  return {};
}

}  // namespace duelcast::stage
