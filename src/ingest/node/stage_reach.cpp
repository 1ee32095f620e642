#include "ingest/node/stage_reach.h"

#include <ranges>

#include "contracts/placement/homes.h"
#include "ingest/node/witnesses.h"

namespace duelcast::ingest {
namespace {

constexpr Duration kLookEvery = 250ms;
// Nodes learn of a new leader within this time of each other.
constexpr Duration kLastingLoss = Hearing::kLoss;

// A node answers only if it reaches the shard's leader.
struct AskReach {
  static constexpr Format kSince = 10;
  static constexpr uint16_t kType = 601 | kNotice;
  LogId shard;
};
struct Reached {
  static constexpr Format kSince = 10;
  static constexpr uint16_t kType = 602 | kReply;
  LogId shard;
};

}  // namespace

StageReach::StageReach(Node& node, stage::FeedLines& lines)
    : node_(node), lines_(lines), look_(node, [this] { look(); }) {
  node.on<AskReach>([this](NodeId from, const AskReach& ask) {
    if (!node_.self().draining && lines_.reaches(ask.shard)) node_.send(from, Reached{ask.shard});
  });
  node.on<Reached>([this](NodeId /*from*/, const Reached& news) {
    const auto found = missed_.find(news.shard);
    if (found != missed_.end())
      found->second = {std::min(found->second.first_reached, node_.now()), node_.now()};
  });
  look_.set_in(kLookEvery);
}

bool StageReach::cut_off_from(const LogId& shard) const {
  const auto found = missed_.find(stage::Routes::any_epoch(shard));
  return found != missed_.end() && found->second.first_reached <= found->second.last_reached - kLastingLoss;
}

bool StageReach::cut_off() const {
  return std::ranges::any_of(std::views::keys(missed_), [this](const LogId& shard) {
    return cut_off_from(shard) && !node_.fleet().homes().is_abroad(node_.id(), shard.cell);
  });
}

void StageReach::look_for(const LogId& shard) {
  constexpr Duration kWantedFor = 5s;
  wanted_until_[stage::Routes::any_epoch(shard)] = node_.now() + kWantedFor;
}

void StageReach::look() {
  look_.set_in(kLookEvery);
  std::set<LogId> wanted = lines_.shards();
  std::erase_if(wanted_until_, [this](const auto& each) { return each.second < node_.now(); });
  for (const LogId& shard : std::views::keys(wanted_until_)) wanted.insert(shard);
  for (const LogId& shard : wanted) missed_.try_emplace(shard);
  // A loss is remembered after its senders have left, or a balancer would send them back.
  for (auto each = missed_.begin(); each != missed_.end();) {
    auto& [shard, missed] = *each;
    const bool others_reach = node_.now() < missed.last_reached + kLastingLoss;
    if (!others_reach) missed = {};
    const bool matters = (others_reach || wanted.contains(shard)) && !lines_.reaches(shard);
    each = matters ? std::next(each) : missed_.erase(each);
  }
  if (missed_.empty()) return;
  for (const NodeId peer : witnesses(node_, Role::ingest)) {
    for (const LogId& shard : std::views::keys(missed_)) node_.send(peer, AskReach{shard});
  }
}

}  // namespace duelcast::ingest
