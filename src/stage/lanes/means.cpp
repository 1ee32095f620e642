#include "stage/lanes/means.h"

#include <fmt/format.h>

#include <ranges>

#include "contracts/messages/tally.h"
#include "contracts/placement/homes.h"

namespace duelcast::stage {
namespace {

constexpr Duration kReviewEvery = 200ms;
constexpr Duration kAnswerLasts = 3 * kReviewEvery;
// After a cell's own outage the members find it again one by one, as they dial it.
constexpr Duration kRedialTime = 2500ms;
constexpr Duration kFindNeedsEvery = 1s;
constexpr Duration kNeedLasts = 3 * kFindNeedsEvery;
// Finals can wait while a new file reaches the machines, and one member need not lead every shard meanwhile.
constexpr Duration kCopyingTime = 2s;

bool has(const std::vector<CellNumber>& cells, CellNumber cell) {
  return std::ranges::binary_search(cells, cell);
}

}  // namespace

Means::Means(Node& node, const Replica& replica, Leaders& leaders, const LaneChoice& choice,
             const std::vector<const ShardState*>& shards)
    : Part(node), replica_(replica), leaders_(leaders), choice_(choice) {
  for (const ShardState* state : shards) shards_.push_back({state});
  node.on<tally::Working>([this](NodeId from, tally::Working /*message*/) {
    const Member* member = node_.fleet().find(from);
    if (member == nullptr) return;
    Probed& probed = probed_[member->cell];
    if (std::exchange(probed.answered, node_.now()) <= node_.now() - kAnswerLasts)
      probed.telling_from = std::max(probed.telling_from, node_.now() + World::kLinkSilence);
  });
  tick_.set_soon();
}

void Means::set_webhook(bool has) {
  own_.webhook = has;
  tick_.set_soon();
}

std::optional<std::set<CellNumber>> Means::serving_cells() const {
  if (!board_.has_majority()) return std::nullopt;
  std::set<CellNumber> cells(own_.serving.begin(), own_.serving.end());
  for (const auto& [member, other] : board_.others())
    cells.insert(other.serving.begin(), other.serving.end());
  return cells;
}

bool Means::removed(CellNumber cell) const {
  const auto agrees = [cell](const Report& report) { return has(report.removed, cell); };
  return board_.has_majority() && agrees(own_) &&
         std::ranges::all_of(std::views::values(board_.others()), agrees);
}

void Means::want(LogNumber shard, CellNumber cell) {
  if (shards_[shard].needs.insert_or_assign(cell, node_.now() + kNeedLasts).second) tick_.set_soon();
}

std::string Means::fault() const {
  if (unlisted_)
    return fmt::format("a battle votes in tally cell {}, which its fleet file lacks", *unlisted_);
  for (const Shard& shard : shards_) {
    if (!shard.outdone_in.empty()) return "it lacks " + shard.outdone_in + ", which another member has";
  }
  return {};
}

void Means::tick() {
  tick_.set_in(kReviewEvery);
  if (node_.now() >= needs_found_ + kFindNeedsEvery) find_needs();
  review();
}

void Means::find_needs() {
  needs_found_ = node_.now();
  unlisted_.reset();
  const auto listed = [this](CellNumber cell) { return node_.fleet().find_cell(cell) != nullptr; };
  std::set<CellNumber> for_new_battles;
  if (std::ranges::all_of(choice_.own_cells(), [this](CellNumber cell) { return misses(cell); })) {
    for_new_battles = serving_cells().value_or(std::set<CellNumber>());
    std::erase_if(for_new_battles,
                  [&](CellNumber cell) { return listed(cell) && !choice_.own_cells().contains(cell); });
  }
  for (Shard& shard : shards_) {
    std::set<CellNumber> cells = for_new_battles;
    for (const Staged& staged : std::views::values(shard.state->battles())) {
      for (const LogId& lane : staged.battle.ballot.lanes) {
        cells.insert(lane.cell);
        if (staged.battle.phase == Phase::voting && !listed(lane.cell)) unlisted_ = lane.cell;
      }
    }
    for (const CellNumber cell : cells) shard.needs[cell] = node_.now() + kNeedLasts;
    std::erase_if(shard.needs, [this](const auto& need) { return need.second <= node_.now(); });
  }
}

void Means::review() {
  own_.serving.clear();
  for (const auto& [number, cell] : node_.fleet().cells()) {
    if (cell.role == Role::tally && !cell.draining && !node_.fleet().homes().is_abroad(node_.id(), number))
      own_.serving.push_back(number);
  }
  std::set<CellNumber> missed;
  for (const Shard& shard : shards_) {
    for (const CellNumber cell : std::views::keys(shard.needs)) {
      if (misses(cell)) missed.insert(cell);
    }
  }
  own_.missed.assign(missed.begin(), missed.end());
  own_.removed = own_.missed;
  std::erase_if(own_.removed, [this](CellNumber cell) { return !node_.fleet().removed(cell); });
  own_.reached = probe_for_others();
  own_.with_webhook = others_with_webhook();
  board_.put_up(own_);

  const auto others = std::views::values(board_.others());
  if (board_.has_majority()) others_have_webhook_ = !own_.with_webhook.empty();
  const bool lacks_webhook = !own_.webhook && others_have_webhook_;
  if (node_.in_doubt()) return;
  for (size_t log = 0; log < shards_.size(); ++log) {
    Shard& shard = shards_[log];
    if (replica_.leads(static_cast<LogNumber>(log)))
      shard.unannounced = std::min(shard.unannounced, node_.now());
    if (!lacks_webhook) shard.unannounced = kNever;
    shard.outdone_in.clear();
    for (const Report& other : others) {
      if (shard.outdone_in.empty()) shard.outdone_in = advantage_of(other, shard);
    }
  }
}

std::vector<NodeId> Means::others_with_webhook() const {
  const std::map<NodeId, Report>& heard = board_.others();
  std::vector<NodeId> members;
  for (const NodeId member : node_.fleet().find_cell(node_.self().cell)->members) {
    const auto names = [member](const Report& report) {
      return std::ranges::count(report.with_webhook, member) > 0;
    };
    const bool has = heard.contains(member)
                         ? heard.at(member).webhook
                         : names(own_) || std::ranges::any_of(std::views::values(heard), names);
    if (has && member != node_.id()) members.push_back(member);
  }
  return members;
}

// One that hears a whole cell knows all that another could.
bool Means::misses(CellNumber number) {
  const Cell* cell = node_.fleet().find_cell(number);
  if (cell == nullptr) return true;
  for (LogNumber log = 0; log < cell->logs; ++log) {
    if (leaders_.reader({0, number, log}) != NodeId::none) return false;
  }
  return !leaders_.hears_whole(number) && !leaders_.awaits_news(number);
}

// An idle link counts as healthy, so only an answer shows that the fault is not the cell's own.
std::vector<CellNumber> Means::probe_for_others() {
  std::set<CellNumber> reached;
  for (const Report& other : std::views::values(board_.others())) {
    for (const CellNumber number : other.missed) {
      auto& [asked, answered, telling_from] = probed_[number];
      if (misses(number)) {
        telling_from = node_.now() + kRedialTime;
        continue;
      }
      if (answered > node_.now() - kAnswerLasts && answered >= telling_from) reached.insert(number);
      if (asked > node_.now() - kReviewEvery / 2) continue;
      asked = node_.now();
      for (const NodeId member : node_.fleet().find_cell(number)->members) {
        if (node_.healthy(member)) node_.send(member, tally::Probe{});
      }
    }
  }
  return {reached.begin(), reached.end()};
}

// Never both ways, so some member is always left to lead. Votes come before the webhook.
std::string Means::advantage_of(const Report& other, const Shard& shard) const {
  std::optional<CellNumber> gained;
  for (const CellNumber cell : std::views::keys(shard.needs)) {
    const bool missed = has(own_.missed, cell);
    if (!missed && has(other.missed, cell)) return {};
    if (missed && has(other.reached, cell)) gained = cell;
  }
  if (gained) return fmt::format("a way to tally cell {}", *gained);
  return other.webhook && shard.unannounced <= node_.now() - kCopyingTime ? "the webhook" : "";
}

}  // namespace duelcast::stage
