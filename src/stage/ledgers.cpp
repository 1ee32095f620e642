#include "stage/ledgers.h"

#include "stage/member_messages.h"

namespace duelcast::stage {
namespace {

constexpr Duration kLedgerTick = 250ms;
constexpr Duration kWantedFor = 10s;
// Each has one stretch on its way from each source, which bounds the bytes on the links and in memory.
constexpr size_t kMostCopies = 8;
constexpr VoteId kLastId{UINT64_MAX, UINT64_MAX};

}  // namespace

Ledgers::Ledgers(Node& node, StoreWorker& store, const Replica& replica, Leaders& leaders,
                 std::vector<const ShardState*> shards)
    : Part(node), store_(store), replica_(replica), leaders_(leaders), shards_(std::move(shards)) {
  node.on<GiftsSent>([this](NodeId from, const GiftsSent& sent) { take(from, sent); });
  node.on<AskGifts>([this](NodeId from, const AskGifts& ask) {
    store_.run(
        [ask](ResultStore& own) {
          return own.page_at(ask.battle, kLastId)
                     ? std::optional(own.list_gifts(ask.battle, ask.from, AskGifts::kMost))
                     : std::nullopt;
        },
        [this, from, ask](const auto& page) {
          node_.send(from, GiftsSent{ask.request, ask.battle, page.value_or(std::nullopt)});
        });
  });
  node.on<LedgersHeld>([this](NodeId from, const LedgersHeld& held) {
    for (const BattleId& id : held.battles) {
      if (const auto found = entries_.find(id); found != entries_.end())
        found->second.other_holders.insert(from);
    }
  });
  node.metrics().gauge("stage_ledgers_wanted", "Battles whose gifts this member has yet to store", [this] {
    return std::ranges::count_if(entries_, [](const auto& entry) { return !entry.second.held; });
  });
  tick_.set_in(kLedgerTick);
}

bool Ledgers::secure(const Battle& battle) {
  if (battle.ledger != Ledger::stored && !awaits_ledger(battle)) return true;
  const auto [found, added] = entries_.try_emplace(battle.id);
  found->second.wanted = node_.now();
  if (!added) return found->second.held;
  found->second.points = battle.points;
  start_.set_soon();
  return false;
}

void Ledgers::forget_all() { entries_.clear(); }

bool Ledgers::with_majority(const BattleId& id) const {
  const auto found = entries_.find(id);
  return found != entries_.end() && found->second.held &&
         found->second.other_holders.size() >= store_.members().size() / 2;
}

bool Ledgers::gone_from_lanes(const BattleId& id) const {
  const auto found = entries_.find(id);
  return found != entries_.end() && found->second.gone && !found->second.held;
}

void Ledgers::tick() {
  tick_.set_in(kLedgerTick);
  std::map<NodeId, LedgersHeld> news;
  const std::vector<LogStatus> logs = replica_.status();
  for (size_t log = 0; log < shards_.size(); ++log) {
    for (const auto& [serial, staged] : shards_[log]->battles()) {
      // The archive asks for those that are settled.
      if (staged.sequence == 0 && secure(staged.battle) && awaits_ledger(staged.battle))
        news[logs[log].leader].battles.push_back(staged.battle.id);
    }
  }
  for (const auto& [leader, held] : news) {
    if (leader != NodeId::none && leader != node_.id()) node_.send(leader, held);
  }
  std::erase_if(entries_,
                [this](const auto& entry) { return entry.second.wanted + kWantedFor < node_.now(); });
  start_copies();
}

// Those that have waited longest go first, so that ledgers which cannot be had hold up no others.
void Ledgers::start_copies() {
  size_t copies = 0;
  std::vector<std::pair<Time, BattleId>> due;
  for (const auto& [id, entry] : entries_) {
    if (entry.copy) ++copies;
    if (!entry.copy && !entry.held && entry.try_from <= node_.now()) due.emplace_back(entry.try_from, id);
  }
  std::ranges::sort(due);
  for (auto next = due.begin(); next != due.end() && copies < kMostCopies; ++next) {
    Entry& entry = entries_.at(next->second);
    start(next->second, entry);
    if (entry.copy) ++copies;
  }
}

void Ledgers::start(const BattleId& id, Entry& entry) {
  const Staged* staged = shards_.at(id.shard.log)->find(id);
  const NodeId leader = replica_.status()[id.shard.log].leader;
  const std::vector<NodeId> peers = store_.peers();
  const bool pending = staged != nullptr && awaits_ledger(staged->battle);
  // The first choice takes turns with each other member, which may have copied it from an earlier leader.
  const size_t turn = entry.tries++;
  const bool first_choice = turn % 2 == 0 || peers.empty();
  const bool from_lanes = first_choice && pending && leader == node_.id();
  std::vector<Source> sources;
  if (from_lanes) {
    sources = lanes_of(*staged);
  } else if (!peers.empty()) {
    const bool ask_leader =
        (first_choice || pending) && turn % 4 != 3 && std::ranges::count(peers, leader) > 0;
    sources.push_back({ask_leader ? leader : peers[turn / 4 % peers.size()], {.battle = id}});
  }
  const size_t runs = sources.size();
  entry.copy =
      std::make_shared<Copy>(Copy{std::move(sources), {runs, ResultStore::kGiftsInPage}, from_lanes});
  // The last page is written last, and only if all add up.
  work(
      id, entry, [id](ResultStore& own) { return own.page_at(id, kLastId).has_value(); },
      [this, id](Entry& same, bool held) {
        const std::vector<Source>& chosen = same.copy->sources;
        const bool reached = std::ranges::count(chosen, NodeId::none, &Source::node) == 0;
        if (held || chosen.empty() || !reached) return finish(same, held);
        go_on(id, same);
      });
}

std::vector<Ledgers::Source> Ledgers::lanes_of(const BattleState& state) {
  const Ballot& ballot = state.battle.ballot;
  std::vector<Source> sources;
  for (size_t lane = 0; lane < state.maxima.size(); ++lane) {
    const std::vector<Points>& points = state.maxima[lane];
    if (std::ranges::all_of(points, [](const Points& host) { return host.gift == 0; })) continue;
    sources.push_back(
        {leaders_.leader(ballot.lanes[lane]),
         {.battle = state.battle.id, .lane = ballot.lanes[lane], .seal = state.standing(lane)}});
  }
  return sources;
}

void Ledgers::go_on(const BattleId& id, Entry& entry) {
  Copy& copy = *entry.copy;
  if (copy.writing) return;
  std::vector<GiftPage> pages = copy.merger.take_pages();
  for (size_t run = 0; run < copy.sources.size(); ++run) {
    Source& source = copy.sources[run];
    const std::optional<VoteId> from = copy.merger.wanted(run);
    if (!from || std::exchange(source.asked, true)) continue;
    source.ask.request = ++last_request_;
    source.ask.from = *from;
    node_.send(source.node, source.ask);
  }
  if (pages.empty()) return;
  const bool last = !pages.back().next;
  if (last && !copy.merger.adds_up_to(entry.points)) {
    // As for a battle whose gifts 0.1.0 counted without their points.
    entry.gone |= copy.from_lanes;
    return finish(entry, false);
  }
  work(
      id, entry,
      [id, pages = std::move(pages), now = node_.world().wall_ms()](ResultStore& own) {
        own.add_gifts(id, pages, now);
        return true;
      },
      [this, id, last](Entry& same, bool written) {
        written && !last ? go_on(id, same) : finish(same, written);
      });
}

void Ledgers::take(NodeId from, const GiftsSent& sent) {
  const auto found = entries_.find(sent.battle);
  if (found == entries_.end() || !found->second.copy) return;
  Entry& entry = found->second;
  std::vector<Source>& sources = entry.copy->sources;
  const auto source = std::ranges::find_if(sources, [&](const Source& each) {
    return each.asked && each.node == from && each.ask.request == sent.request;
  });
  if (source == sources.end()) return;
  if (entry.copy->from_lanes) entry.gone = sent.gone;
  if (!sent.page) return finish(entry, false);
  source->asked = false;
  entry.copy->merger.add(source - sources.begin(), *sent.page);
  go_on(sent.battle, entry);
}

void Ledgers::finish(Entry& entry, bool held) {
  entry.copy.reset();
  entry.held = held;
  // Most failures are a member that asks a moment too early. Those that last cost a question every 4 s.
  entry.try_from =
      node_.now() + kLedgerTick * static_cast<int64_t>(std::min<size_t>(entry.tries / 4, 16)) + 1ms;
  start_.set_soon();
}

void Ledgers::work(const BattleId& id, Entry& entry, std::function<bool(ResultStore&)> job,
                   std::function<void(Entry&, bool)> next) {
  entry.copy->writing = true;
  store_.run(std::move(job), [this, id, copy = std::weak_ptr(entry.copy),
                              next = std::move(next)](std::optional<bool> result) {
    if (copy.expired()) return;
    Entry& same = entries_.at(id);
    same.copy->writing = false;
    result ? next(same, *result) : finish(same, false);
  });
}

void Ledgers::on_peer_health(NodeId peer) {
  if (!node_.healthy(peer)) on_peer_reset(peer);
}

void Ledgers::on_peer_reset(NodeId peer) {
  for (auto& [id, entry] : entries_) {
    entry.other_holders.erase(peer);
    if (entry.copy && std::ranges::count(entry.copy->sources, peer, &Source::node) > 0) finish(entry, false);
  }
}

}  // namespace duelcast::stage
