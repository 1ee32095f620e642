#include "stage/census.h"

#include <ranges>

#include "contracts/model/deadlines.h"

namespace duelcast::stage {
namespace {

constexpr Duration kCopyEvery = 250ms;
constexpr Duration kLapse = calls::kTellEvery + 1s;
static_assert(kCopyEvery + kLapse < deadline::kQuietAfterLoss,
              "a close comes after the lapse of each edge that it lost");
constexpr size_t kMostGoodbyes = 4 * calls::kSampledVoters;
constexpr Duration kSweepEvery = 10s;
// A close judges a voter's age as at zero, however late it comes.
constexpr Duration kKept = calls::kVoterRemembered + deadline::kGrace + deadline::kLatestClose;

Time heard_at(const Heard::Voter& voter, Time said) { return said - 1ms * voter.age_ms; }

void put_among_lowest(absl::btree_map<uint32_t, Time>& times, uint32_t rank, Time time, size_t most) {
  Time& known = times.try_emplace(rank, time).first->second;
  known = std::max(known, time);
  if (times.size() > most) times.erase(std::prev(times.end()));
}

}  // namespace

Census::Census(Node& node, IsVoting is_voting) : node_(node), is_voting_(std::move(is_voting)) {
  node.on<Copies>([this](NodeId /*from*/, const Copies& copies) {
    for (const News& news : copies.items) keep(news);
  });
}

void Census::take(const News& news) {
  keep(news);
  copies_.items.push_back(news);
  send_copies_.set_by(node_.now() + kCopyEvery);
}

void Census::send_copies() {
  const Bytes copies = pack(std::exchange(copies_, {}));
  for (const NodeId member : node_.fleet().find_cell(node_.self().cell)->members) {
    if (member != node_.id() && node_.healthy(member)) node_.world().send(member, copies);
  }
}

void Census::keep(const News& news) {
  std::visit(
      [this](const auto& each) {
        if (is_voting_(each.battle)) keep(entries_[each.battle], each);
      },
      news);
  if (!sweep_.pending()) sweep_.set_in(kSweepEvery);
}

void Census::keep(Entry& entry, const Polled& polled) const {
  const Time now = node_.now();
  if (polled.age_ms) entry.polled = std::max(entry.polled, now - 1ms * *polled.age_ms);
  for (const auto& [rank, age_ms] : polled.voters) entry.voted = std::max(entry.voted, now - 1ms * age_ms);
  const Time lately = std::max(entry.polled, entry.voted) - calls::kVotedLately;
  absl::erase_if(entry.http_votes, [&](const auto& vote) { return vote.second < lately; });
  for (const auto& [rank, age_ms] : polled.voters)
    put_among_lowest(entry.http_votes, rank, now - 1ms * age_ms, calls::kSampledVoters);
}

void Census::keep(Entry& entry, const Heard& heard) const {
  const Time now = node_.now();
  entry.lapse(now);
  if (entry.words.insert_or_assign({heard.edge, heard.life}, Word{now, heard.voters}).second)
    entry.note(heard.edge, heard.life, now);
  entry.next_lapse = std::min(entry.next_lapse, now + kLapse);
  for (const Heard::Voter& voter : heard.voters) {
    const Time sign = heard_at(voter, now);
    entry.newest = std::max(entry.newest, sign);
    if (voter.left) put_among_lowest(entry.goodbyes, voter.rank, sign, kMostGoodbyes);
    const auto found = entry.stranded.find(voter.rank);
    if (found != entry.stranded.end() && calls::recency(sign, voter.connected) > found->second.heard)
      found->second.moved = true;
  }
}

void Census::answered(const BattleId& id, NodeId edge, uint64_t life) {
  if (const auto found = entries_.find(id); found != entries_.end())
    found->second.note(edge, life, node_.now());
}

std::vector<Census::Stranded> Census::stranded(const BattleId& id, Time zero) {
  const auto found = entries_.find(id);
  if (found == entries_.end()) return {};
  Entry& entry = found->second;
  entry.lapse(node_.now());
  const Time oldest = std::min(entry.newest, zero) - calls::kVoterRemembered;
  std::vector<Stranded> voters;
  size_t present = 0;
  for (const Stranded& voter : std::views::values(entry.stranded)) {
    if (voter.heard < oldest) continue;
    voters.push_back(voter);
    if (!voter.moved && ++present == calls::kSampledVoters) break;
  }
  return voters;
}

Time Census::goodbye_of(const BattleId& id, uint32_t rank) const {
  const auto entry = entries_.find(id);
  if (entry == entries_.end()) return kLongAgo;
  const auto found = entry->second.goodbyes.find(rank);
  return found != entry->second.goodbyes.end() ? found->second : kLongAgo;
}

Census::Pollers Census::pollers(const BattleId& id) const {
  const auto found = entries_.find(id);
  if (found == entries_.end() || found->second.voted > found->second.polled + calls::kPollEvery) return {};
  const auto ranks = std::views::keys(found->second.http_votes);
  return {found->second.polled, {ranks.begin(), ranks.end()}};
}

void Census::Entry::note(NodeId edge, uint64_t life, Time now) {
  absl::erase_if(stranded, [&](auto& entry) {
    Stranded& voter = entry.second;
    if (voter.edge == edge) voter.edge_back = std::min(voter.edge_back, now);
    return voter.edge == edge && voter.life == life;
  });
}

void Census::Entry::lapse(Time now) {
  if (now < next_lapse) return;
  next_lapse = kNever;
  absl::erase_if(words, [&](const auto& entry) {
    const auto& [source, word] = entry;
    if (now < word.said + kLapse) {
      next_lapse = std::min(next_lapse, word.said + kLapse);
      return false;
    }
    for (const Heard::Voter& voter : word.voters) {
      const auto known = stranded.find(voter.rank);
      if (voter.left || (known != stranded.end() && known->second.heard > heard_at(voter, word.said)))
        continue;
      stranded[voter.rank] = {.rank = voter.rank,
                              .heard = heard_at(voter, word.said),
                              .edge = source.first,
                              .life = source.second,
                              .was_answering = 1ms * voter.age_ms < calls::kTogether};
    }
    return true;
  });
}

void Census::sweep() {
  absl::erase_if(entries_, [this](const auto& entry) { return !is_voting_(entry.first); });
  for (Entry& entry : std::views::values(entries_)) {
    entry.lapse(node_.now());
    const Time oldest = entry.newest - kKept;
    absl::erase_if(entry.stranded, [&](const auto& each) { return each.second.heard < oldest; });
    absl::erase_if(entry.goodbyes, [&](const auto& each) { return each.second < oldest; });
  }
  if (!entries_.empty()) sweep_.set_in(kSweepEvery);
}

}  // namespace duelcast::stage
