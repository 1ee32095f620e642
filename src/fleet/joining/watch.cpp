#include "fleet/joining/watch.h"

namespace duelcast::joining {

void Watch::follow(const Edition& before, const Edition& after, Time now) {
  auto old = before.pages.begin();
  for (const Shared<Page>& page : after.pages) {
    while (old != before.pages.end() && (*old)->name < page->name) ++old;
    const uint16_t number = page->entry.number;
    heard_.resize(std::max<size_t>(heard_.size(), number + 1), kLongAgo);
    const bool is_known = old != before.pages.end() && (*old)->name == page->name &&
                          (*old)->address == page->address && (*old)->entry.number == number;
    if (!is_known && number != 0) heard_[number] = now;
  }
}

void Watch::hear(const Report& report, Time now) {
  for (size_t number = 1; number < heard_.size(); ++number) {
    if (report.heard.has(number) || report.heard_second_hand.has(number)) heard_[number] = now;
  }
  for (const Wish& wish : report.wishes) wishes_[wish.name] = {wish, now};
  for (const auto& [region, load] : report.loads) loads_[region].add(load);
}

void Watch::look(const Edition& edition, bool has_quorum, Time now) {
  const bool was_paused = now - std::exchange(looked_, now) > kFresh;
  able_since_ = has_quorum && !was_paused ? std::min(able_since_, now) : kNever;
  std::map<std::string, Time> audible;
  for (const Shared<Page>& page : able_since_ != kNever ? edition.pages : std::span<const Shared<Page>>()) {
    if (now - heard_[page->entry.number] > kSilent / 2 || audible.contains(page->region)) continue;
    audible[page->region] = audible_since_.try_emplace(page->region, now).first->second;
  }
  audible_since_ = std::move(audible);
  std::erase_if(wishes_, [&](const auto& each) {
    const auto& [wish, when] = each.second;
    return now - when > wish_gap(edition) + kFresh || wish.is_met_by(edition);
  });
  if (now - loads_since_ < kFresh) return;
  loads_since_ = now;
  use_.clear();
  for (const auto& [region, load] : std::exchange(loads_, {}))
    use_[region] = std::max(load.edges.value(), load.mixers.value());
}

Changes Watch::due(const Edition& edition, Time now) const {
  Changes changes;
  for (const auto& [name, each] : wishes_) {
    const Wish& wish = each.first;
    const Page* page = edition.find(name);
    // Two machines may have been given one name, and then the listed one keeps it.
    const bool is_in_use = page != nullptr && page->address != wish.address &&
                           (wish.state == MachineState::leaving || able_since_ == kNever ||
                            now - std::max(able_since_, heard_[page->entry.number]) < kFresh);
    if (!is_in_use && !wish.is_met_by(edition)) changes.wishes.push_back(wish);
  }
  for (const Shared<Page>& page : edition.pages) {
    const Duration silence = silence_of(*page, now);
    if (silence < kSilent || wishes_.contains(page->name)) continue;
    const MachineEntry& entry = page->entry;
    const bool has_left = entry.state == MachineState::leaving && !entry.lasting;
    if (entry.state < MachineState::leaving) {
      changes.silent.push_back(page->name);
    } else if (page->has_members &&
               silence >= (entry.state == MachineState::leaving ? kLostAfterAStop : kLost)) {
      changes.lost.push_back(page->name);
    } else if (!page->has_members && !entry.planned && (has_left || silence >= kForgotten)) {
      changes.forgotten.push_back(page->name);
    }
  }
  return changes;
}

std::vector<Peer> Watch::missing(const Edition& edition, Time now) const {
  std::vector<Peer> peers;
  for (const Shared<Page>& page : edition.pages) {
    if (now - heard_[page->entry.number] > kFresh) peers.push_back({page->name, page->address});
  }
  return peers;
}

Duration Watch::silence_of(const Page& page, Time now) const {
  const auto audible = audible_since_.find(page.region);
  if (page.entry.number == 0 || audible == audible_since_.end() || now - audible->second < kSilent)
    return 0us;
  return now - heard_[page.entry.number];
}

}  // namespace duelcast::joining
