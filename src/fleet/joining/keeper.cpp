#include "fleet/joining/keeper.h"

#include <spdlog/spdlog.h>

namespace duelcast::joining {
namespace {

// For each earlier keeper to draft an edition and have it decided, beyond the gap between editions.
constexpr Duration kTurn = 2s;
constexpr int kGapsWhileStuck = 5;
// Until the next inspection has ended.
constexpr Duration kMovesHold = 6s;

uint64_t hash_of(Changes changes) {
  for (Wish& wish : changes.wishes) wish.hops = 0;
  return hash64(wire::encode(changes));
}

// Whether the page of any machine with members has changed.
bool members_differ(const Edition& before, const Edition& after) {
  const auto lacks_any = [](const Edition& one, const Edition& other) {
    return std::ranges::any_of(other.pages, [&](const Shared<Page>& page) {
      const Page* own = page->has_members ? one.find(page->name) : &*page;
      return own == nullptr || (own != &*page && own->text != page->text);
    });
  };
  return lacks_any(before, after) || lacks_any(after, before);
}

void log_edition(const Edition& before, const Diff& diff) {
  for (const Shared<Page>& page : diff.pages) {
    const Page* old = before.find(page->name);
    const bool is_reseated = old != nullptr && old->entry == page->entry && old->address == page->address;
    spdlog::info("edition {}: {} at {} {} {}", diff.stamp.count, page->name, page->address,
                 is_reseated ? "has other members, and is" : "is",
                 kMachineStates[static_cast<size_t>(page->entry.state)]);
  }
  for (const std::string& name : diff.gone)
    spdlog::info("edition {}: {} is forgotten", diff.stamp.count, name);
}

}  // namespace

void Keeper::on_edition(const Edition& before) {
  const Edition& edition = exchange_.edition();
  edition_at_ = exchange_.world().now();
  due_since_ = kNever;
  if (members_differ(before, edition)) {
    ++reseatings_;
    moves_.movable.clear();
  }
  std::erase_if(contacts_, [&](const auto& contact) { return edition.seat_of(contact.first) == nullptr; });
  if (edition.seat_of(exchange_.self().name) == nullptr) {
    watch_.reset();
  } else if (watch_) {
    watch_->follow(before, edition, edition_at_);
  } else {
    watch_.emplace(edition, edition_at_);
  }
}

bool Keeper::meet(const Card& card, const Report& report) {
  const std::string& name = card.peer.name;
  if (!watch_ || exchange_.edition().seat_of(name) == nullptr) return false;
  const Time now = exchange_.world().now();
  // Of two machines with one name, the one that is in touch keeps it.
  const auto known = contacts_.find(name);
  if (name != exchange_.self().name && (known == contacts_.end() || known->second.card.peer == card.peer))
    contacts_[name] = {card, now};
  watch_->hear(report, now);
  heard_from_keepers_.add(report.heard);
  return true;
}

void Keeper::tick(Report report) {
  const Time now = exchange_.world().now();
  std::erase_if(contacts_, [&](const auto& contact) { return now - contact.second.heard > kFresh; });
  const bool has_quorum = is_quorum(exchange_.edition(), present());
  if (has_quorum) exchange_.note_writer(now);
  watch_.value().hear(report, now);
  watch_.value().look(exchange_.edition(), has_quorum, now);
  report.heard_second_hand = std::exchange(heard_from_keepers_, {});
  for (const Peer& peer : peers()) {
    if (peer != exchange_.self()) greet(peer, report);
  }
  look_for_others(has_quorum);
  if (has_quorum && !writing_ && may_write()) write_if_due();
}

// A machine that is missing may know only old addresses of the keepers, or have a later edition with other
// keepers. If all keepers have new addresses, they meet through the seeds.
void Keeper::look_for_others(bool has_quorum) {
  Surroundings& world = exchange_.world();
  const uint64_t turn = searches_++;
  const std::vector<Peer> missing = watch_.value().missing(exchange_.edition(), world.now());
  if (!missing.empty()) greet(missing[(exchange_.life() + turn) % missing.size()]);
  if (has_quorum) return;
  if (const std::vector<std::string> seeds = world.seeds(); !seeds.empty())
    greet({"", seeds[turn % seeds.size()]});
}

void Keeper::greet(const Peer& peer, Report report) {
  exchange_.call(peer, {.report = std::move(report)}, [this](const Result<Answer>& answer) {
    if (!answer) return;
    meet(answer->from);
    on_answer(*answer);
  });
}

std::optional<Peer> Keeper::any_other() const {
  const auto latest = std::ranges::max_element(contacts_, {}, [](auto& each) { return each.second.heard; });
  return latest != contacts_.end() ? std::optional(latest->second.card.peer) : std::nullopt;
}

std::vector<Peer> Keeper::peers() const {
  std::vector<Peer> peers;
  for (const Seat& seat : exchange_.edition().keepers) {
    const auto contact = contacts_.find(seat.name);
    if (seat.name == exchange_.self().name) {
      peers.push_back(exchange_.self());
    } else if (contact != contacts_.end()) {
      peers.push_back(contact->second.card.peer);
    } else {
      peers.push_back({seat.name, exchange_.edition().find(seat.name)->address});
    }
  }
  return peers;
}

std::vector<Seat> Keeper::present() const {
  std::vector<Seat> seats{{exchange_.self().name, exchange_.life()}};
  for (const auto& [name, contact] : contacts_) seats.push_back({name, contact.card.life});
  return seats;
}

size_t Keeper::rank() const {
  return std::ranges::count_if(contacts_, [this](const auto& contact) {
    const Card& card = contact.second.card;
    return contact.first < exchange_.self().name && card.has_writer() && is_in_place(card.peer);
  });
}

bool Keeper::is_in_place(const Peer& keeper) const {
  return exchange_.edition().find(keeper.name)->address == keeper.address;
}

// One at a new address may be a second machine of that name, and cannot judge that itself.
bool Keeper::may_write() const {
  return is_in_place(exchange_.self()) || std::ranges::none_of(contacts_, [this](const auto& contact) {
           return is_in_place(contact.second.card.peer);
         });
}

// Beside the drafts, since it waits for members that are dead.
void Keeper::inspect_if_due(const std::vector<std::string>& lost) {
  Surroundings& world = exchange_.world();
  if (lost.empty() || world.now() < next_inspection_) return;
  next_inspection_ = kNever;
  auto moves = std::make_shared<Moves>();
  world.work(
      [&world, moves, lost, edition = exchange_.edition()] {
        try {
          *moves = judge_moves(edition.file(), lost, world);
        } catch (const std::exception& error) {
          moves->held = {fmt::format("cannot move members: {}", error.what())};
        }
      },
      [this, &world, moves, reseatings = reseatings_] {
        const bool is_current = reseatings == reseatings_;
        const bool rests = is_current && moves->movable.empty();
        next_inspection_ =
            world.now() + (rests ? kGapsWhileStuck * edition_gap(exchange_.edition()) : kPeriod);
        if (!is_current) return;
        for (const std::string& line : moves->held) {
          if (std::ranges::count(moves_.held, line) == 0) spdlog::warn("{}", line);
        }
        moves_ = std::move(*moves);
        moves_until_ = world.now() + kMovesHold;
      });
}

void Keeper::write_if_due() {
  const Edition& edition = exchange_.edition();
  Surroundings& world = exchange_.world();
  const Time now = world.now();
  const Duration gap = edition_gap(edition);
  if (now < edition_at_ + gap) return;
  Changes changes = watch_.value().due(edition, now);
  inspect_if_due(changes.lost);
  if (!changes.lost.empty() && now < moves_until_) changes.movable = moves_.movable;
  std::vector<Seat> lives = present();
  std::erase_if(lives, [&](const Seat& seat) { return *edition.seat_of(seat.name) == seat; });
  const uint64_t reasons = hash_of(changes);
  if (lives.empty() && (changes.size() == 0 || (reasons == stuck_ && now < stuck_until_))) {
    if (changes.size() == 0) due_since_ = kNever;
    return;
  }
  due_since_ = std::min(due_since_, now);
  if (now < due_since_ + rank() * (gap + kTurn)) return;
  writing_ = true;
  auto diff = std::make_shared<Diff>();
  world.work(
      [diff, edition, changes = std::move(changes), lives = std::move(lives)] {
        try {
          *diff = draft(edition, changes, lives);
        } catch (const std::exception& error) {
          // As when a later release has written a key. Another keeper may be able to.
          spdlog::error("cannot write an edition: {}", error.what());
          *diff = {.base = edition.stamp, .keepers = edition.keepers};
        }
      },
      [this, diff, reasons] { propose(std::move(*diff), reasons); });
}

void Keeper::propose(Diff diff, uint64_t reasons) {
  const Edition& edition = exchange_.edition();
  writing_ = diff.base == edition.stamp && diff.changes(edition);
  if (!writing_) {
    stuck_ = diff.base == edition.stamp ? reasons : 0;
    stuck_until_ = exchange_.world().now() + kGapsWhileStuck * edition_gap(edition);
    return;
  }
  proposer_.propose(diff, peers(), [this, before = edition, diff](bool decided) {
    writing_ = false;
    due_since_ = kNever;
    if (!decided) return;
    log_edition(before, diff);
    for (const Peer& peer : peers()) {
      if (peer != exchange_.self()) exchange_.call(peer, {.diffs = {diff}}, [](const Result<Answer>&) {});
    }
  });
}

}  // namespace duelcast::joining
