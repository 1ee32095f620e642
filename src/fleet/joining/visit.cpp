#include "fleet/joining/visit.h"

#include <fmt/format.h>

#include "fleet/fleet_edits.h"

namespace duelcast::joining {
namespace {

// Each sends its whole edition.
constexpr size_t kAskedAtOnce = 5;
constexpr size_t kMostAsked = 30;
constexpr Duration kEditLimit = 15s;
constexpr std::string_view kNoWriter =
    "the fleet has no writer, since too few machines of its first stage cell answer. {} If they are gone for "
    "good, give --without-writer";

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

// Some that serve, from all parts of the list.
std::vector<Peer> others_in(const Edition& edition) {
  std::vector<Peer> peers;
  for (size_t i = 0; i < edition.pages.size(); i += 1 + edition.pages.size() / kMostAsked) {
    const Page& page = *edition.pages[i];
    if (page.entry.state == MachineState::serving && edition.seat_of(page.name) == nullptr)
      peers.push_back({page.name, page.address});
  }
  return peers;
}

}  // namespace

Visit::Visit(std::unique_ptr<Visitor> visitor, const FleetFile& copy, std::filesystem::path path)
    : visitor_(std::move(visitor)),
      path_(std::move(path)),
      copys_edit_(copy.edit),
      exchange_(visitor_->world(), {}, visitor_->random() | 1U, {}) {
  std::vector<Peer> listed;
  for (std::string& address : visitor_->world().seeds()) listed.push_back({"", std::move(address)});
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
  const std::vector<Seat> lives = lives_in(exchange_.edition());
  has_writer_ = is_quorum(exchange_.edition(), lives);
  // The keepers that are left may lack an edition that has reached other machines.
  if (!has_writer_) ask(others_in(exchange_.edition()));
  fetched_ = exchange_.edition();
}

bool Visit::has_another_head(const FleetFile& copy) const {
  return copy.edit != 0 && copy.edit == fetched_.stamp.edit() &&
         copy.head_text(absolute(path_).parent_path()) != file().head_text(absolute(path_).parent_path());
}

uint64_t Visit::date_copy() {
  return copys_edit_ =
             FleetFile::next_edit(std::max(fetched_.stamp.edit(), copys_edit_), visitor_->wall_ms());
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
  visitor_->run_until([&] { return asked->left == 0 || (until_one && !asked->cards.empty()); });
  return asked->cards;
}

std::vector<Seat> Visit::lives_in(const Edition& edition) {
  std::vector<Seat> lives;
  for (const Card& card : ask(keepers_in(edition))) lives.push_back({card.peer.name, card.life});
  return lives;
}

void Visit::expect_writer() {
  const std::vector<Seat> lives = lives_in(exchange_.edition());
  if (!is_quorum(exchange_.edition(), lives))
    throw std::runtime_error(fmt::format(kNoWriter, "Nothing was done."));
}

const Edition& Visit::submit(const FleetFile& edited, Head head, bool force) {
  const Diff edit = Diff::to(edited, fetched_, std::move(head));
  const Time limit = visitor_->world().now() + kEditLimit;
  while (!has(edit)) {
    const bool is_late = visitor_->world().now() > limit;
    if (force && (is_late || !has_writer_)) {
      const std::vector<Seat> lives = lives_in(edit.applied_to(fetched_));
      const Diff diff = rebased(edit, lives);
      exchange_.take({&diff, 1});
      break;
    }
    if (is_late)
      throw std::runtime_error(fmt::format(kNoWriter, "The edit may still take effect when they return."));
    std::optional<bool> decided;
    proposer_.propose(rebased(edit), keepers_in(exchange_.edition()),
                      [&](bool outcome) { decided = outcome; });
    visitor_->run_until([&] { return decided.has_value(); });
    if (!*decided) visitor_->rest(visitor_->random() % 200 * 1ms);
  }
  // The old keepers too, in case no new one runs yet.
  std::vector<Peer> told = keepers_in(exchange_.edition());
  std::ranges::copy(keepers_in(fetched_), std::back_inserter(told));
  told.push_back(reached_);
  if (ask(told).empty()) throw std::runtime_error("no machine has confirmed the edit, so run this again");
  return exchange_.edition();
}

bool Visit::has(const Diff& edit) const {
  const Edition& now = exchange_.edition();
  const Edition wanted = edit.applied_to(fetched_);
  return now.stamp.edit() >= copys_edit_ && (!edit.head || *now.head == *wanted.head) &&
         std::ranges::all_of(machines_in(edit), [&](const std::string& name) {
           return text_of(now.find(name)) == text_of(wanted.find(name));
         });
}

Diff Visit::rebased(const Diff& edit, std::span<const Seat> lives) const {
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
  Diff diff = Diff::to(next, now, *merged.head);
  diff.name_lives(lives);
  diff.follow_as_edit(now.stamp,
                      FleetFile::next_edit(std::max(now.stamp.edit(), copys_edit_), visitor_->wall_ms()));
  return diff;
}

}  // namespace duelcast::joining
