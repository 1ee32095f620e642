#include "stage/results/ledgers.h"

namespace duelcast::stage {
namespace {

constexpr Duration kLedgerTick = 250ms;
constexpr Duration kWantedFor = 10s;
// A copy has one stretch on its way from each source, which bounds the bytes on the links and in memory. Its
// first is short, since most ledgers are.
constexpr uint32_t kFirstStretch = 256;
constexpr size_t kMostSmallCopies = 128;
constexpr size_t kMostLargeCopies = 8;
constexpr size_t kMostUnwrittenPages = 64;
constexpr Duration kAskAnotherAfter = 1s;
constexpr Duration kGiveUpAfter = 10s;

// The order of the others stays.
void put_first(std::vector<NodeId>& nodes, NodeId first) {
  std::ranges::stable_partition(nodes, [first](NodeId node) { return node == first; });
}

}  // namespace

Ledgers::Ledgers(Node& node, StoreWorker& store, const Replica& replica, Leaders& leaders,
                 const StoreBoard& board)
    : Part(node), store_(store), replica_(replica), leaders_(leaders), board_(board), owed_(board.logs()) {
  node.on<GiftsSent>([this](NodeId from, const GiftsSent& sent) { take(from, sent); });
  node.on<AskGifts>([this](NodeId from, const AskGifts& ask) { serve(from, ask); });
  node.on<LedgersHeld>([this](NodeId from, const LedgersHeld& held) { hear(from, held); });
  store.on_damaged_row = [this](const StoredRow& row) { doubt(row); };
  node.metrics().gauge("stage_ledgers_wanted", "Battles whose gifts this member has yet to store", [this] {
    return std::ranges::count_if(entries_, [](const auto& entry) { return !entry.second.held; });
  });
  tick_.set_in(kLedgerTick);
}

bool Ledgers::secure(const Battle& battle) {
  if (battle.ledger != Ledger::stored && !awaits_ledger(battle)) return true;
  if (!store_.speaks_for(battle.id.shard)) return false;
  if (const auto known = entries_.find(battle.id); known != entries_.end()) {
    // Of two battles with one ID, the earlier has been dropped.
    if (battle.ballot.poll.serial < known->second.serial) return false;
    if (battle.ballot.poll.serial > known->second.serial) entries_.erase(known);
  }
  const auto [found, added] = entries_.try_emplace(battle.id);
  found->second.wanted = node_.now();
  if (!added) return found->second.held;
  found->second.serial = battle.ballot.poll.serial;
  found->second.closed_ms = battle.closed_ms;
  found->second.points = battle.points;
  start_.set_soon();
  return false;
}

void Ledgers::forget_all() {
  entries_.clear();
  std::ranges::fill(owed_, std::nullopt);
}

bool Ledgers::caught_up() const {
  for (LogNumber log = 0; log < board_.logs(); ++log) {
    if (owed_[log] ? !owed_[log]->empty() : !holds_stored(log)) return false;
  }
  return true;
}

bool Ledgers::has_all() const {
  for (LogNumber log = 0; log < board_.logs(); ++log) {
    if (!replica_.current(log) || !holds_stored(log)) return false;
  }
  return true;
}

bool Ledgers::with_majority(const BattleId& id) const {
  return holds(id) && entries_.at(id).holders.size() >= store_.members().size() / 2;
}

bool Ledgers::denied(const BattleId& id) const {
  const auto found = entries_.find(id);
  return found != entries_.end() && found->second.checked && !found->second.held &&
         found->second.deniers.size() + 1 == store_.members().size();
}

std::vector<BattleId> Ledgers::with_no_member(const LogId& shard) const {
  std::vector<BattleId> battles;
  for (auto it = entries_.lower_bound({shard}); it != entries_.end() && it->first.shard == shard; ++it) {
    if (denied(it->first)) battles.push_back(it->first);
  }
  return battles;
}

bool Ledgers::lost(const BattleId& id) const { return denied(id) && entries_.at(id).gone_from_lanes; }

void Ledgers::tick() {
  tick_.set_in(kLedgerTick);
  for (LogNumber log = 0; log < board_.logs(); ++log) {
    const bool survey = !owed_[log] && replica_.caught_up(log);
    if (survey) owed_[log].emplace();
    for (const auto& [serial, staged] : board_.state(log).battles()) {
      const Battle& battle = staged.battle;
      const bool held = secure(battle);
      if (held && awaits_ledger(battle)) untold_.battles.push_back(battle.id);
      if (survey && battle.ledger == Ledger::stored) owed_[log]->push_back(battle.id);
    }
    if (!owed_[log]) continue;
    // The archive sees to those that are retired.
    std::erase_if(*owed_[log], [this](const BattleId& id) {
      return in_memory(id) == nullptr || secure(in_memory(id)->battle);
    });
  }
  tell_held();
  const Time now = node_.now();
  std::erase_if(entries_, [now](const auto& entry) { return entry.second.wanted + kWantedFor < now; });
  for (auto& [id, entry] : entries_) {
    const auto fails = [&](Source& source) {
      if (source.awaited.empty() || now < source.last_asked + kAskAnotherAfter) return false;
      return !ask_next(source) || now >= source.first_asked + kGiveUpAfter;
    };
    if (entry.copy && std::ranges::any_of(entry.copy->sources, fails)) finish(id, entry, false);
  }
  start_copies();
}

void Ledgers::tell_held() {
  if (untold_.battles.empty()) return;
  for (const NodeId peer : store_.peers()) node_.send(peer, untold_);
  untold_ = {};
}

void Ledgers::serve(NodeId to, const AskGifts& ask) {
  const GiftsSent refusal{ask.request, ask.battle};
  if (store_.busy() || !store_.speaks_for(ask.battle.shard)) return node_.send(to, refusal);
  store_.run(
      [ask, due_before = board_.due_before()](ResultStore& own) {
        if (!own.has_ledger(ask.battle, ask.poll.serial, due_before, ask.closed_ms))
          return GiftsSent{ask.request, ask.battle, std::nullopt, true};
        return GiftsSent{ask.request, ask.battle, own.list_gifts(ask.battle, ask.from, ask.limit)};
      },
      [this, to, refusal](const std::optional<GiftsSent>& sent) { node_.send(to, sent ? *sent : refusal); });
}

void Ledgers::hear(NodeId from, const LedgersHeld& held) {
  for (const BattleId& id : held.battles) {
    if (!store_.speaks_for(id.shard) || !pending(id)) continue;
    secure(in_memory(id)->battle);
    Entry& entry = entries_.at(id);
    entry.deniers.erase(from);
    if (entry.holders.insert(from).second) entry.try_from = std::min(entry.try_from, node_.now());
  }
  start_.set_soon();
}

// Until a majority has a ledger, there may be no member to mend it.
void Ledgers::doubt(const StoredRow& row) {
  if (row.gift && pending(row.battle) && holds(row.battle)) entries_.at(row.battle).held = false;
}

const Staged* Ledgers::in_memory(const BattleId& id) const { return board_.state(id.shard.log).find(id); }

bool Ledgers::pending(const BattleId& id) const {
  const Staged* staged = in_memory(id);
  return staged != nullptr && awaits_ledger(staged->battle);
}

bool Ledgers::holds(const BattleId& id) const {
  const auto found = entries_.find(id);
  return found != entries_.end() && found->second.held;
}

bool Ledgers::holds_stored(LogNumber log) const {
  return std::ranges::all_of(board_.state(log).battles(), [this](const auto& each) {
    return each.second.battle.ledger != Ledger::stored || holds(each.second.battle.id);
  });
}

size_t Ledgers::copies(bool large) const {
  return std::ranges::count_if(
      entries_, [large](const auto& entry) { return entry.second.copy && entry.second.large == large; });
}

// Fresh finals go before a new member's backlog. Then those that have waited longest go first, so that
// ledgers which cannot be had hold up no others.
void Ledgers::start_copies() {
  std::vector<std::tuple<bool, Time, BattleId>> due;
  for (const auto& [id, entry] : entries_) {
    if (entry.copy || entry.held) continue;
    if (entry.try_from > node_.now()) {
      start_.set_by(entry.try_from);
    } else {
      due.emplace_back(!pending(id), entry.try_from, id);
    }
  }
  std::ranges::sort(due);
  size_t small = copies(false);
  size_t large = copies(true);
  for (const auto& [old, since, id] : due) {
    Entry& entry = entries_.at(id);
    if (entry.large ? large >= kMostLargeCopies : small >= kMostSmallCopies) continue;
    entry.checked ? start(id, entry) : check(id, entry);
    if (entry.copy) ++(entry.large ? large : small);
  }
}

void Ledgers::check(const BattleId& id, Entry& entry) {
  entry.copy = std::make_shared<Copy>(Copy{{}, {0, 0}});
  store_.run([id, serial = entry.serial, closed_ms = entry.closed_ms, due_before = board_.due_before()](
                 ResultStore& own) { return own.has_ledger(id, serial, due_before, closed_ms); },
             [this, id, copy = std::weak_ptr(entry.copy)](std::optional<bool> held) {
               if (copy.expired()) return;
               Entry& same = entries_.at(id);
               same.checked = held.has_value();
               same.tries += held ? 0 : 1;
               finish(id, same, held.value_or(false));
             });
}

// Only the leader reads the lanes, in turns with the other members, who may have it from an earlier leader.
void Ledgers::start(const BattleId& id, Entry& entry) {
  const bool leads = replica_.leads(id.shard.log) && in_memory(id) != nullptr;
  const bool unheld = pending(id) && entry.holders.empty();
  if (unheld && !leads) return;
  std::vector<NodeId> peers = store_.peers();
  const bool first_choice = entry.tries++ % 2 == 0;
  const bool from_lanes = leads && (first_choice == unheld || peers.empty());
  std::vector<Source> sources;
  if (from_lanes) {
    sources = lanes_of(*in_memory(id));
  } else {
    put_first(peers, replica_.status()[id.shard.log].leader);
    std::ranges::stable_partition(peers, [&](NodeId peer) { return entry.holders.contains(peer); });
    sources.push_back(
        {std::move(peers), {.battle = id, .poll = {id.shard, entry.serial}, .closed_ms = entry.closed_ms}});
  }
  if (from_lanes) entry.gone_from_lanes = sources.empty();
  if (sources.empty()) return finish(id, entry, false);
  const size_t runs = sources.size();
  entry.copy =
      std::make_shared<Copy>(Copy{std::move(sources), {runs, ResultStore::kGiftsInPage}, from_lanes});
  go_on(id, entry);
}

std::vector<Ledgers::Source> Ledgers::lanes_of(const BattleState& state) {
  const Ballot& ballot = state.battle.ballot;
  std::vector<Source> sources;
  for (size_t lane = 0; lane < state.maxima.size(); ++lane) {
    const std::vector<Points>& points = state.maxima[lane];
    if (std::ranges::all_of(points, [](const Points& host) { return host.gift == 0; })) continue;
    const auto* cell = node_.fleet().find_cell(ballot.lanes[lane].cell);
    std::vector<NodeId> members = cell != nullptr ? cell->members : std::vector<NodeId>();
    put_first(members, leaders_.reader(ballot.lanes[lane]));
    sources.push_back(
        {std::move(members), {.battle = state.battle.id, .lane = ballot.lanes[lane], .poll = ballot.poll}});
  }
  return sources;
}

void Ledgers::go_on(const BattleId& id, Entry& entry) {
  Copy& copy = *entry.copy;
  if (copy.merged || copy.unwritten_pages >= kMostUnwrittenPages) return;
  std::vector<GiftPage> pages = copy.merger.take_pages();
  for (size_t run = 0; run < copy.sources.size(); ++run) {
    Source& source = copy.sources[run];
    const std::optional<VoteId> from = copy.merger.wanted(run);
    if (!from || source.tried > 0) continue;
    source.ask.request = ++last_request_;
    source.ask.from = *from;
    source.ask.limit = entry.large ? AskGifts::kMost : kFirstStretch;
    source.first_asked = node_.now();
    if (!ask_next(source)) return finish(id, entry, false);
  }
  if (pages.empty()) return;
  // The last page is written last, and only if all add up.
  copy.merged = !pages.back().next;
  if (copy.merged && !copy.merger.adds_up_to(entry.points)) {
    entry.gone_from_lanes |= copy.from_lanes;
    return finish(id, entry, false);
  }
  copy.unwritten_pages += pages.size();
  unwritten_.emplace_back(entry.copy, LedgerPart{id, entry.serial, std::move(pages), entry.closed_ms});
  write_.set_soon();
}

bool Ledgers::ask_next(Source& source) {
  while (source.tried < source.nodes.size()) {
    const NodeId next = source.nodes[source.tried++];
    if (!node_.healthy(next)) continue;
    source.awaited.insert(next);
    source.last_asked = node_.now();
    node_.send(next, source.ask);
    break;
  }
  return !source.awaited.empty();
}

void Ledgers::take(NodeId from, const GiftsSent& sent) {
  const auto found = entries_.find(sent.battle);
  if (found == entries_.end() || !found->second.copy) return;
  Entry& entry = found->second;
  Copy& copy = *entry.copy;
  const auto source = std::ranges::find_if(copy.sources, [&](const Source& each) {
    return each.ask.request == sent.request && each.awaited.contains(from);
  });
  if (source == copy.sources.end()) return;
  source->awaited.erase(from);
  if (copy.from_lanes) {
    entry.gone_from_lanes = sent.gone;
  } else if (sent.gone) {
    entry.deniers.insert(from);
    entry.holders.erase(from);
  } else {
    entry.deniers.erase(from);
  }
  if (!sent.page) {
    if ((copy.from_lanes && sent.gone) || !ask_next(*source)) finish(sent.battle, entry, false);
    return;
  }
  if (sent.page->next && !std::exchange(entry.large, true) && copies(true) > kMostLargeCopies) {
    // It waits for a place, and then asks the same sources again.
    --entry.tries;
    return finish(sent.battle, entry, false);
  }
  put_first(source->nodes, from);
  source->tried = 0;
  source->awaited.clear();
  copy.merger.add(source - copy.sources.begin(), *sent.page);
  go_on(sent.battle, entry);
}

void Ledgers::write() {
  if (writing_) return;
  std::vector<LedgerPart> parts;
  std::vector<std::tuple<BattleId, std::weak_ptr<Copy>, size_t>> owners;
  size_t cost = 0;
  while (!unwritten_.empty() && cost < store_.room()) {
    auto& [copy, rest] = unwritten_.front();
    if (!copy.expired()) {
      auto end = rest.pages.begin();
      for (; end != rest.pages.end() && cost < store_.room(); ++end)
        cost += StoreWorker::kRowCost + sizeof(Gift) * end->gifts.size();
      parts.push_back({rest.battle,
                       rest.serial,
                       {std::move_iterator(rest.pages.begin()), std::move_iterator(end)},
                       rest.closed_ms});
      rest.pages.erase(rest.pages.begin(), end);
      owners.emplace_back(rest.battle, copy, parts.back().pages.size());
    }
    if (copy.expired() || rest.pages.empty()) unwritten_.pop_front();
  }
  if (parts.empty()) return;
  writing_ = true;
  store_.write(
      cost,
      [parts = std::move(parts), now = board_.latest_time(),
       due_before = board_.due_before()](ResultStore& own) { own.add_gifts(parts, now, due_before); },
      [this, owners = std::move(owners)](bool written) {
        writing_ = false;
        write_.set_soon();
        for (const auto& [id, copy, pages] : owners) {
          if (copy.expired()) continue;
          Entry& entry = entries_.at(id);
          entry.copy->unwritten_pages -= pages;
          const bool whole = entry.copy->merged && entry.copy->unwritten_pages == 0;
          written && !whole ? go_on(id, entry) : finish(id, entry, written);
        }
      });
}

void Ledgers::finish(const BattleId& id, Entry& entry, bool held) {
  entry.copy.reset();
  entry.held = held;
  // Most failures are a question that came a moment too early. Those that last cost one every 4 s.
  entry.try_from = node_.now() + 50ms * static_cast<int64_t>(std::min<size_t>(entry.tries, 80));
  start_.set_soon();
  if (!held || !pending(id)) return;
  untold_.battles.push_back(id);
  tell_.set_soon();
}

void Ledgers::on_peer_health(NodeId peer) {
  if (!node_.healthy(peer)) on_peer_reset(peer);
}

void Ledgers::on_peer_reset(NodeId peer) {
  for (auto& [id, entry] : entries_) {
    entry.holders.erase(peer);
    entry.deniers.erase(peer);
    const auto fails = [&](Source& source) { return source.awaited.erase(peer) > 0 && !ask_next(source); };
    if (entry.copy && std::ranges::any_of(entry.copy->sources, fails)) finish(id, entry, false);
  }
}

}  // namespace duelcast::stage
