#include "tally/headroom.h"

#include "tally/lane.h"

namespace duelcast {
namespace {

constexpr Duration kRateSpan = 100ms;
constexpr size_t kSpansInSecond = 1s / kRateSpan;

uint32_t narrow(size_t ids) { return static_cast<uint32_t>(std::min<size_t>(ids, UINT32_MAX)); }

// What a battle may take beyond its share while its stage decides. A return must gain as much.
size_t margin_of(size_t share) { return share / 8; }

tally::Outgrown outgrown(const Lane& lane, const Poll& poll, tally::Outgrown::Cause cause) {
  return {{poll.shard, lane.id()}, poll.serial, lane.state().round_of(poll), cause};
}

}  // namespace

size_t Headroom::room() const {
  const auto limits = settings_.agreed();
  return limits ? limits->tally_vote_ids : UINT32_MAX;
}

size_t Headroom::free() const {
  size_t left = room();
  for (const auto& lane : lanes_) left -= std::min(left, lane->state().ids());
  return left;
}

// A battle leaves three tenths of the room to the others, and stops at eight times what is still free. So the
// largest go first, those that grow together get equal shares, and some room is always left for smaller ones.
size_t Headroom::battle_room() const { return std::min(room() / 10 * 7, 8 * free()); }

Headroom::Size Headroom::size_of(const Poll& poll) const {
  Size size;
  for (const auto& lane : lanes_) {
    if (const auto ids = lane->state().open_ids(poll)) size = {size.ids + *ids, size.lanes + 1};
  }
  return size;
}

// No burst takes over half of what is free.
tally::Pause Headroom::pause_for(const Lane& lane) {
  const size_t share = battle_room();
  const size_t most = share + margin_of(share);
  tally::Pause pause{narrow(most), narrow(lane.state().ids() + free() / 2 / lanes_.size() + 1)};
  std::erase_if(large_, [&](const Poll& poll) {
    const Size size = size_of(poll);
    if (2 * size.ids <= share) return true;
    if (const auto ids = lane.state().open_ids(poll))
      pause.large[poll] = narrow(*ids + (most - std::min(most, size.ids) + size.lanes - 1) / size.lanes);
    return false;
  });
  return pause;
}

std::optional<tally::Outgrown> Headroom::judge(const Lane& lane, const Poll& poll, size_t share) {
  const size_t votes_per_s = node_.settings().tally_votes_per_s;
  const std::optional<size_t> ids = lane.state().open_ids(poll);
  // Most are far too small for a look at their other lanes.
  if (!ids ||
      (*ids * lanes_.size() < std::min(share / 2, votes_per_s / kSpansInSecond) && !large_.contains(poll)))
    return std::nullopt;
  const Size size = size_of(poll);
  if (2 * size.ids > share) large_.insert(poll);
  if (size.ids >= share) return outgrown(lane, poll, tally::Outgrown::Cause::room);
  if (grows(lane, poll, *ids, votes_per_s / size.lanes))
    return outgrown(lane, poll, tally::Outgrown::Cause::rate);
  return std::nullopt;
}

bool Headroom::grows(const Lane& lane, const Poll& poll, size_t ids, size_t votes_per_s) {
  if (ids < votes_per_s / kSpansInSecond) return false;
  const Time now = node_.now();
  absl::erase_if(samples_, [&](const auto& entry) { return entry.second.first < now - 1s; });
  auto& [then, had] = samples_.try_emplace({lane.id().log, poll}, now, ids).first->second;
  if (now < then + kRateSpan) return false;
  const auto added = static_cast<double>(ids - std::min(ids, std::exchange(had, ids)));
  return added / to_seconds(now - std::exchange(then, now)) >= static_cast<double>(votes_per_s);
}

std::vector<tally::Outgrown> Headroom::refusals(Lane& lane) const {
  std::vector<tally::Outgrown> all;
  std::erase_if(lane.state().refused(), [&](const Poll& poll) {
    const bool lasts = lane.state().open_ids(poll) && size_of(poll).ids >= battle_room();
    if (lasts) all.push_back(outgrown(lane, poll, tally::Outgrown::Cause::refusing));
    return !lasts;
  });
  return all;
}

std::vector<tally::Vacancy> Headroom::vacancies(const Lane& lane) const {
  std::vector<tally::Vacancy> all;
  for (const auto& [poll, spills] : lane.state().spills()) {
    if (!lane.state().open(poll)) continue;
    const bool capped = spills.back().to.empty();
    const size_t share = battle_room();
    const bool room = !capped && size_of(poll).ids + margin_of(share) < share;
    all.push_back({{poll.shard, lane.id()},
                   poll.serial,
                   lane.state().round_of(poll),
                   room,
                   capped && !spills.back().everywhere});
  }
  return all;
}

}  // namespace duelcast
