#include "stage/close/census.h"

#include <absl/container/inlined_vector.h>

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

Time heard_at(const Heard::Voter& voter, Time said) { return said - 1ms * voter.age_ms; }

bool answers(const Heard::Voter& voter) { return 1ms * voter.age_ms < calls::kTogether; }

calls::Voter as_marked(const Heard::Voter& voter, Time heard) {
  return {voter.rank, calls::stamp_of(heard), voter.left, voter.connected, voter.stayed_ms};
}

void put_among_lowest(absl::btree_map<uint32_t, Time>& times, uint32_t rank, Time time, size_t most) {
  Time& known = times.try_emplace(rank, time).first->second;
  known = std::max(known, time);
  if (times.size() > most) times.erase(std::prev(times.end()));
}

// The lowest ranks of several samples, each once.
template <class Head>
struct Heads {
  absl::InlinedVector<Head, calls::kSampledVoters + 1> lowest;
  // Up to this rank, nobody is left out.
  uint32_t last_rank = UINT32_MAX;

  void limit(uint32_t rank) { last_rank = std::min(last_rank, rank); }
  // Says whether a higher rank could still be among them.
  bool add(Head head) {
    auto* const at = std::ranges::lower_bound(lowest, head.rank, {}, &Head::rank);
    if (at == lowest.end() || at->rank != head.rank) lowest.insert(at, head);
    if (lowest.size() < calls::kSampledVoters) return true;
    lowest.resize(calls::kSampledVoters);
    limit(lowest.back().rank);
    return head.rank < lowest.back().rank;
  }
  std::span<const Head> within() const {
    return {lowest.begin(), std::ranges::upper_bound(lowest, last_rank, {}, &Head::rank)};
  }
};

}  // namespace

bool Census::Return::sufficed(Time now) const {
  return std::min(now, to + deadline::kWatcherLost) >= from + deadline::kQuietAfterLoss;
}

bool Census::Strangers::match(Time heard) {
  const bool found = matched < came.size() && came[matched] >= heard;
  matched += found ? 1 : 0;
  return found;
}

void Census::keep(const auto& news) {
  if (const auto age = age_of_(news.battle)) {
    // By the close, the other members may have restarted too.
    if (!entries_.contains(news.battle)) recall(news.battle, *age);
    keep(entries_[news.battle], news);
  }
  if (!sweep_.pending()) sweep_.set_in(kSweepEvery);
}

void Census::take(NodeId /*from*/, const auto& copy) { keep(copy); }

Census::Census(Node& node, AgeOf age_of) : node_(node), age_of_(std::move(age_of)) {
  node.on<Copies>([this](NodeId from, const Copies& copies) {
    for (const auto& item : copies.items) std::visit([&](const auto& each) { take(from, each); }, item);
  });
}

void Census::take(const News& news) {
  std::visit(
      [this](const auto& each) {
        keep(each);
        copies_.items.emplace_back(each);
      },
      news);
  send_copies_.set_by(node_.now() + kCopyEvery);
}

bool Census::remembers(const BattleId& id, Duration age) const {
  const auto found = entries_.find(id);
  return !younger_than(age) || (found != entries_.end() && found->second.recalled);
}

void Census::recall(const BattleId& id, Duration age) {
  if (!younger_than(age)) return;
  copies_.items.emplace_back(Recall{id});
  send_copies_.set_soon();
}

void Census::take(NodeId from, const Recall& recall) {
  const Time now = node_.now();
  Copies reply;
  for (const Stranded& voter : stranded(recall.battle, now)) {
    reply.items.emplace_back(Missed{recall.battle, voter.rank, calls::age_ms(voter.heard, now), voter.edge,
                                    voter.life, voter.was_answering, voter.traceable, voter.lasting,
                                    voter.moved, voter.last_rank});
  }
  const OverHttp& http = over_http(recall.battle);
  Polled polled{.battle = recall.battle, .players = {http.players.begin(), http.players.end()}};
  if (http.polled != kLongAgo) polled.age_ms = calls::age_ms(http.polled, now);
  for (const auto& [rank, voted] : http.votes) polled.voters.emplace_back(rank, calls::age_ms(voted, now));
  reply.items.emplace_back(std::move(polled));
  if (const auto age = age_of_(recall.battle); age && remembers(recall.battle, *age))
    reply.items.emplace_back(Recalled{recall.battle});
  node_.send(from, reply);
}

void Census::send_copies() {
  const Bytes copies = pack(std::exchange(copies_, {}));
  for (const NodeId member : node_.fleet().find_cell(node_.self().cell)->members) {
    if (member != node_.id() && node_.healthy(member)) node_.world().send(member, copies);
  }
}

void Census::keep(Entry& entry, const Missed& missed) const {
  if (entry.words.contains({missed.edge, missed.life})) return;
  entry.strand({.rank = missed.rank,
                .heard = node_.now() - 1ms * missed.age_ms,
                .edge = missed.edge,
                .life = missed.life,
                .was_answering = missed.was_answering,
                .traceable = missed.traceable,
                .lasting = missed.lasting,
                .moved = missed.moved,
                .last_rank = missed.last_rank});
}

void Census::keep(Entry& entry, const Polled& polled) const {
  const Time now = node_.now();
  OverHttp& http = entry.http;
  if (polled.age_ms) http.polled = std::max(http.polled, now - 1ms * *polled.age_ms);
  for (const uint32_t rank : polled.players) calls::add_to_lowest(http.players, rank);
  for (const auto& [rank, age_ms] : polled.voters) {
    // Old votes only give way one by one, so that a few voters who are still heard erase no others.
    if (http.votes.size() == calls::kSampledVoters && !http.votes.contains(rank)) {
      const auto oldest =
          std::ranges::min_element(http.votes, {}, [](const auto& vote) { return vote.second; });
      if (oldest->second < now - calls::kVotedLately) http.votes.erase(oldest);
    }
    put_among_lowest(http.votes, rank, now - 1ms * age_ms, calls::kSampledVoters);
  }
}

void Census::keep(Entry& entry, const Heard& heard) const {
  const Time now = node_.now();
  entry.lapse(now);
  entry.words.insert_or_assign({heard.edge, heard.life}, Word{now, heard.voters, heard.last_rank});
  entry.note(heard.edge, heard.life, now);
  entry.next_lapse = std::min(entry.next_lapse, now + kLapse);
  for (const Heard::Voter& voter : heard.voters) {
    const Time sign = heard_at(voter, now);
    entry.newest = std::max(entry.newest, sign);
    if (voter.left) put_among_lowest(entry.goodbyes, voter.rank, sign, kMostGoodbyes);
    entry.find(voter.rank, calls::recency(sign, voter.connected));
  }
  for (const auto& [rank, age_ms] : heard.arrivals) entry.arrive(rank, now - 1ms * age_ms);
}

void Census::answered(const BattleId& id, NodeId edge, uint64_t life) {
  if (const auto found = entries_.find(id); found != entries_.end())
    found->second.note(edge, life, node_.now());
}

void Census::arrived(const BattleId& id, uint32_t rank, Time came) {
  if (const auto found = entries_.find(id); found != entries_.end()) found->second.arrive(rank, came);
}

std::vector<Census::Stranded> Census::stranded(const BattleId& id, Time zero) {
  const auto found = entries_.find(id);
  if (found == entries_.end()) return {};
  Entry& entry = found->second;
  entry.lapse(node_.now());
  const Time oldest = std::min(entry.newest, zero) - calls::kVoterRemembered;
  std::vector<Stranded> voters;
  size_t present = 0;
  absl::btree_map<NodeId, size_t> traced;
  for (Stranded voter : std::views::values(entry.stranded)) {
    if (voter.heard < oldest) continue;
    voter.traced = voter.was_answering && voter.traceable && voter.lasting &&
                   ++traced[voter.edge] <= calls::kTracedVoters;
    if (voter.traced || present < calls::kSampledVoters) voters.push_back(voter);
    present += voter.moved ? 0 : 1;
  }
  return voters;
}

Census::Strangers Census::strangers(const BattleId& id, uint32_t last_rank) const {
  const auto found = entries_.find(id);
  if (found == entries_.end()) return {last_rank};
  absl::btree_map<uint32_t, Time> first_seen;
  for (const Word& word : std::views::values(found->second.words)) {
    for (const Heard::Voter& voter : word.voters) {
      if (voter.rank > last_rank) break;
      Time& first = first_seen.try_emplace(voter.rank, kNever).first->second;
      first = std::min(first, voter.resumed_ms ? word.said - 1ms * *voter.resumed_ms : kLongAgo);
    }
  }
  std::vector<Time> came;
  for (const auto& [rank, first] : first_seen) {
    if (first != kLongAgo && !found->second.stranded.contains(rank)) came.push_back(first);
  }
  std::ranges::sort(came, std::greater());
  return {last_rank, std::move(came)};
}

calls::Headcount Census::count_present(const BattleId& id, bool with_players) const {
  const auto found = entries_.find(id);
  if (found == entries_.end()) return {};
  const Entry& entry = found->second;
  struct Head {
    uint32_t rank = 0;
    // When it was last heard, if it is stranded.
    Time missed = kNever;
  };
  Heads<Head> heads;
  for (const Word& word : std::views::values(entry.words)) {
    heads.limit(word.last_rank);
    for (const Heard::Voter& voter : word.voters) {
      // One who dropped out while others were still heard has gone too.
      const bool dropped =
          !voter.connected && heard_at(voter, word.said) < entry.newest - deadline::kQuietAfterLoss;
      if (!voter.left && !dropped && !heads.add({voter.rank})) break;
    }
  }
  if (with_players && entry.http.polled >= node_.now() - calls::kVotedLately) {
    for (const uint32_t rank : entry.http.players) heads.add({rank});
  }
  for (const auto& [rank, voter] : entry.stranded) {
    if (voter.moved || !voter.was_answering || voter.heard < entry.newest - calls::kVoterRemembered) continue;
    heads.limit(voter.last_rank);
    if (!heads.add({rank, voter.heard})) break;
  }
  std::vector<Time> missed;
  for (const Head& head : heads.within()) {
    if (head.missed != kNever) missed.push_back(head.missed);
  }
  // One who has renewed its token as it moved has two ranks.
  Strangers renewed = missed.empty() ? Strangers() : strangers(id, heads.last_rank);
  std::ranges::sort(missed, std::greater());
  for (const Time heard : missed) renewed.match(heard);
  return {heads.lowest.size() - renewed.matched, heads.within().size() - renewed.matched, heads.last_rank};
}

calls::Headcount Census::count_peak(const BattleId& id, Time since) const {
  const auto found = entries_.find(id);
  if (found == entries_.end()) return {};
  Heads<calls::Voter> heads;
  for (const Word& word : std::views::values(found->second.words)) {
    heads.limit(word.last_rank);
    for (const Heard::Voter& voter : word.voters) {
      const Time heard = heard_at(voter, word.said);
      if ((voter.connected || heard >= since) && !heads.add(as_marked(voter, heard))) break;
    }
  }
  // Their stays are not known, so they count throughout.
  for (const auto& [rank, voter] : found->second.stranded) {
    heads.limit(voter.last_rank);
    if (!heads.add({.rank = rank, .connected = true})) break;
  }
  return {calls::most_at_once(heads.lowest), calls::most_at_once(heads.within()), heads.last_rank};
}

std::vector<calls::Voter> Census::sample(const BattleId& id) const {
  const auto found = entries_.find(id);
  if (found == entries_.end()) return {};
  const Entry& entry = found->second;
  std::vector<calls::Voter> all;
  for (const Word& word : std::views::values(entry.words)) {
    for (const Heard::Voter& voter : word.voters)
      all.push_back(
          as_marked(voter, voter.connected && answers(voter) ? node_.now() : heard_at(voter, word.said)));
  }
  for (const auto& [rank, voter] : entry.stranded) {
    if (!voter.moved && voter.heard >= entry.newest - calls::kVoterRemembered)
      all.push_back({rank, calls::stamp_of(voter.heard)});
  }
  calls::merge(all, {});
  return all;
}

Time Census::goodbye_of(const BattleId& id, uint32_t rank) const {
  const auto entry = entries_.find(id);
  if (entry == entries_.end()) return kLongAgo;
  const auto found = entry->second.goodbyes.find(rank);
  return found != entry->second.goodbyes.end() ? found->second : kLongAgo;
}

const OverHttp& Census::over_http(const BattleId& id) const {
  static const OverHttp none;
  const auto found = entries_.find(id);
  return found != entries_.end() ? found->second.http : none;
}

void Census::Entry::strand(Stranded voter) {
  for (auto [at, end] = stranded.equal_range(voter.rank); at != end; ++at) {
    Stranded& known = at->second;
    if (known.edge == voter.edge && known.life == voter.life) return void(known.moved |= voter.moved);
    (known.heard > voter.heard ? voter : known).moved = true;
  }
  stranded.emplace(voter.rank, voter);
}

void Census::Entry::find(uint32_t rank, Time when) {
  for (auto [at, end] = stranded.equal_range(rank); at != end; ++at)
    at->second.moved |= when > at->second.heard;
}

// Its old socket may have answered a ping while it moved.
void Census::Entry::arrive(uint32_t rank, Time came) { find(rank, came + calls::kPongWait); }

void Census::Entry::note(NodeId edge, uint64_t life, Time now) {
  absl::erase_if(stranded, [&](auto& entry) {
    Stranded& voter = entry.second;
    if (voter.edge != edge) return false;
    std::optional<Return>& back = voter.edge_back;
    if (!back || !back->sufficed(now)) {
      const bool unbroken = back && back->life == life && now < back->to + kLapse;
      back = Return{life, unbroken ? back->from : now, now};
    }
    return voter.life == life;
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
      if (voter.left) continue;
      strand({.rank = voter.rank,
              .heard = heard_at(voter, word.said),
              .edge = source.first,
              .life = source.second,
              .was_answering = answers(voter),
              .traceable = voter.traceable,
              .lasting = voter.lasting,
              .last_rank = word.last_rank});
    }
    return true;
  });
}

void Census::sweep() {
  absl::erase_if(entries_, [this](const auto& entry) { return !age_of_(entry.first); });
  for (Entry& entry : std::views::values(entries_)) {
    entry.lapse(node_.now());
    const Time oldest = entry.newest - calls::kVoterKept;
    absl::erase_if(entry.stranded, [&](const auto& each) { return each.second.heard < oldest; });
    absl::erase_if(entry.goodbyes, [&](const auto& each) { return each.second < oldest; });
  }
  if (!entries_.empty()) sweep_.set_in(kSweepEvery);
}

}  // namespace duelcast::stage
