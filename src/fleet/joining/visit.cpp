#include "fleet/joining/visit.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <thread>

#include "fleet/fleet_edits.h"
#include "fleet/machine_list.h"

namespace duelcast::joining {
namespace {

// Each sends its whole edition.
constexpr size_t kAskedAtOnce = 5;
constexpr size_t kMostAsked = 30;
constexpr Duration kEditLimit = 15s;
// More editions than keepers that are cut off could write before they are found.
constexpr uint64_t kForcedStep = 1'000'000;

std::string text_of(const Page* page) { return page != nullptr ? page->text : ""; }

std::vector<std::string> machines_in(const Diff& edit) {
  std::vector<std::string> names = edit.gone;
  for (const Shared<Page>& page : edit.pages) names.push_back(page->name);
  return names;
}

std::vector<Peer> keepers_in(const Edition& edition) {
  std::vector<Peer> peers;
  peers.reserve(edition.keepers.size());
  for (const Seat& seat : edition.keepers) peers.push_back({seat.name, edition.find(seat.name)->address});
  return peers;
}

}  // namespace

Visit::Visit(const FleetFile& copy, std::filesystem::path path)
    : path_(std::move(path)), world_(io_, copy.secrets.node), exchange_(world_, {}, new_life(), {}) {
  std::vector<Peer> listed;
  const char* seed = std::getenv("DUELCAST_JOIN");
  for (std::string& address : addresses_of(seed != nullptr ? seed : ""))
    listed.push_back({"", std::move(address)});
  for (const bool of_cells : {true, false}) {
    for (const NodeEntry& node : copy.nodes) {
      const Peer peer{"", node.address};
      if ((node.member.cell != 0) == of_cells && listed.size() < kMostAsked &&
          std::ranges::count(listed, peer) == 0)
        listed.push_back(peer);
    }
  }
  while (!listed.empty() && !exchange_.edition().exists()) {
    const auto end = listed.begin() + static_cast<ptrdiff_t>(std::min(kAskedAtOnce, listed.size()));
    for (const Card& card : ask({listed.begin(), end}, /*until_one=*/true)) reached_ = card.peer;
    listed.erase(listed.begin(), end);
  }
  if (!exchange_.edition().exists())
    throw Refusal(Code::unavailable,
                  fmt::format("no machine of {} answers ({}). If all have moved, name one in DUELCAST_JOIN",
                              path_.string(), trouble_));
  ask(keepers_in(exchange_.edition()));
  fetched_ = exchange_.edition();
}

std::vector<Card> Visit::ask(const std::vector<Peer>& peers, bool until_one) {
  struct Asked {
    std::vector<Card> cards;
    size_t left = 0;
  };
  const auto asked = std::make_shared<Asked>(Asked{.left = peers.size()});
  for (const Peer& peer : peers) {
    exchange_.call(peer, {}, [this, asked, peer](const Result<Answer>& answer) {
      --asked->left;
      if (!answer) trouble_ = fmt::format("{}: {}", peer.address, answer.error().message);
      if (answer && answer->from.has.count != 0) asked->cards.push_back(answer->from);
    });
  }
  run_until([&] { return asked->left == 0 || (until_one && !asked->cards.empty()); });
  return asked->cards;
}

void Visit::run_until(const std::function<bool()>& done) {
  io_.restart();
  while (!done()) io_.run_one();
}

FleetFile Visit::submit(const FleetFile& edited, bool renew, bool force) {
  if (!edited.join || edited.secrets.node != file().secrets.node) {
    throw Refusal(
        Code::malformed,
        "machines need [join] and the node secret to pass an edit on, so a change of either needs a "
        "restart of all on the new file");
  }
  const Diff edit = Diff::to(edited, fetched_, head_of(edited, path_, renew ? Head() : *fetched_.head));
  const Time limit = world_.now() + kEditLimit;
  if (force) impose(edit);
  while (!has(edit)) {
    if (world_.now() > limit) {
      throw std::runtime_error(
          "the fleet has no writer, since too few machines of its first stage cell answer. The edit may "
          "still "
          "take effect when they return. If they are gone for good, give --without-writer");
    }
    std::optional<bool> decided;
    proposer_.propose(rebased(edit), keepers_in(exchange_.edition()),
                      [&](bool outcome) { decided = outcome; });
    run_until([&] { return decided.has_value(); });
    if (!*decided) std::this_thread::sleep_for(new_life() % 200 * 1ms);
  }
  // The old keepers too, in case no new one runs yet.
  std::vector<Peer> told = keepers_in(exchange_.edition());
  std::ranges::copy(keepers_in(fetched_), std::back_inserter(told));
  told.push_back(reached_);
  if (ask(told).empty()) throw std::runtime_error("no machine has confirmed the edit, so run this again");
  return exchange_.edition().file(path_);
}

void Visit::impose(const Diff& edit) {
  std::vector<Seat> lives;
  for (const Card& card : ask(keepers_in(edit.applied_to(fetched_))))
    lives.push_back({card.peer.name, card.life});
  Diff diff = rebased(edit);
  diff.name_lives(lives);
  diff.follow(diff.base, kForcedStep);
  exchange_.take({&diff, 1});
}

bool Visit::has(const Diff& edit) const {
  const Edition& now = exchange_.edition();
  const Edition wanted = edit.applied_to(fetched_);
  return (!edit.head || *now.head == *wanted.head) &&
         std::ranges::all_of(machines_in(edit), [&](const std::string& name) {
           return text_of(now.find(name)) == text_of(wanted.find(name));
         });
}

Diff Visit::rebased(const Diff& edit) const {
  const Edition& now = exchange_.edition();
  const auto refuse = [](const std::string& what) {
    throw std::runtime_error(
        fmt::format("{} has changed meanwhile, so nothing was done: run this again", what));
  };
  if (*now.head != *fetched_.head) refuse("the fleet file");
  for (const std::string& name : machines_in(edit)) {
    if (text_of(now.find(name)) != text_of(fetched_.find(name))) refuse("machine " + name);
  }
  const Edition merged = edit.applied_to(now);
  // What the nodes have said of the edit holds only for the cells as they were.
  const FleetFile next = merged.file(path_);
  if (!moved_members(file(), now.file(path_)).empty()) refuse("a cell");
  return Diff::to(next, now, *merged.head);
}

FleetFile load_current(const std::filesystem::path& path) {
  FleetFile copy = FleetFile::load(path);
  if (!copy.join) return copy;
  try {
    return Visit(copy, path).file();
  } catch (const Refusal& refusal) {
    spdlog::warn("goes by a copy that may be old: {}", refusal.what());
    return copy;
  }
}

}  // namespace duelcast::joining
