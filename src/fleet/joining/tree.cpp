#include "fleet/joining/tree.h"

namespace duelcast::joining {
namespace {

// So 4,000 machines are three calls from a keeper.
constexpr size_t kBranches = 16;
constexpr size_t kStandIns = 3;

// Those that may have children, from the top down. Lasting ones come first, since they seldom go.
std::vector<const Page*> branches_of(const Edition& edition) {
  std::vector<const Page*> pages;
  for (const bool lasting : {true, false}) {
    for (const Shared<Page>& page : edition.pages) {
      const MachineEntry& entry = page->entry;
      if (entry.number != 0 && entry.state == MachineState::serving && entry.lasting == lasting &&
          !(lasting && edition.seat_of(page->name) != nullptr))
        pages.push_back(&*page);
    }
  }
  return pages;
}

}  // namespace

std::vector<Peer> parents_of(const Edition& edition, const std::string& name) {
  const std::vector<const Page*> branches = branches_of(edition);
  const uint64_t key = hash64(name);
  size_t place = std::ranges::find(branches, edition.find(name)) - branches.begin();
  if (place == branches.size()) place = key % std::max(branches.size(), kBranches);
  std::vector<Peer> parents;
  const auto add = [&](const Page& page) {
    const Peer peer{page.name, page.address};
    if (std::ranges::count(parents, peer) == 0) parents.push_back(peer);
  };
  if (place >= kBranches) {
    const size_t parent = place / kBranches - 1;
    add(*branches[parent]);
    for (size_t turn = 1; turn <= kStandIns; ++turn)
      add(*branches[parent / kBranches * kBranches + mix64(key, turn) % kBranches]);
  }
  const size_t first_keeper = parents.size();
  for (size_t turn = 0; turn < edition.keepers.size(); ++turn)
    add(*edition.find(edition.keepers[(place + turn) % edition.keepers.size()].name));
  std::stable_partition(
      parents.begin() + static_cast<ptrdiff_t>(first_keeper), parents.end(),
      [&](const Peer& peer) { return edition.find(peer.name)->entry.state == MachineState::serving; });
  return parents;
}

// A period for each height of the tree, and one in which a node looks at its file.
Duration spreading_time(const Edition& edition) {
  Duration time = 2 * kPeriod;
  for (size_t height = kBranches, held = kBranches; held + edition.keepers.size() < edition.pages.size();
       held += height *= kBranches)
    time += kPeriod;
  return time;
}

}  // namespace duelcast::joining
