#include "stage/results/result_copier.h"

namespace duelcast::stage {
namespace {

constexpr size_t kPageResults = 2000;
// A member has one page on its way at a time, beside its logs.
constexpr size_t kPageBytes = 1 << 20;
constexpr Duration kAwaitPage = 5s;
constexpr Duration kAskAgain = 500ms;

// Leaves the page one write's worth, and gives that write's cost and the rest.
std::pair<size_t, ResultPage> split(ResultPage& page, size_t room) {
  size_t cost = 0;
  auto end = page.results.begin();
  for (; end != page.results.end() && cost < room; ++end)
    cost += StoreWorker::kRowCost + wire::encode(*end).size();
  ResultPage rest{page.shard, page.mark, page.mark, {}, page.era};
  if (end != page.results.end()) rest.after = page.mark = end->sequence - 1;
  rest.results.assign(std::move_iterator(end), std::move_iterator(page.results.end()));
  page.results.erase(end, page.results.end());
  return {cost, std::move(rest)};
}

}  // namespace

ResultCopier::ResultCopier(Node& node, StoreWorker& store, const Replica& replica, StoreBoard& board,
                           Ledgers& ledgers, const Comparison& comparison, Ages& ages)
    : node_(node),
      store_(store),
      replica_(replica),
      board_(board),
      ledgers_(ledgers),
      comparison_(comparison),
      ages_(ages),
      writing_(board.logs()),
      ask_at_(board.logs()) {
  node.on<AskResults>([this](NodeId from, const AskResults& ask) { send_page(from, ask); });
  node.on<ResultPage>([this](NodeId from, ResultPage page) { take(from, std::move(page)); });
}

void ResultCopier::catch_up(LogNumber log) {
  const ShardState& state = board_.state(log);
  const LogId shard = board_.id(log);
  const uint64_t mark = stored(shard);
  if (!board_.is_open() || !store_.speaks_for(shard) || writing_[log]) return;
  if (mark >= state.books().retired && mark < state.books().settled) {
    if (board_.reached_time() == 0) return;
    ResultPage page{shard, mark, std::min(state.books().settled, mark + kPageResults)};
    page.era = state.books().eras.present;
    const WallMs now = board_.latest_time();
    for (uint64_t sequence = mark + 1; sequence <= page.mark; ++sequence)
      page.results.push_back({sequence, state.find_result(sequence)->battle, now});
    return write(std::move(page));
  }
  if (node_.now() < std::max(ask_at_[log], awaited_until_)) return;
  // A store is ahead of the leader only if the log has gone back.
  std::vector<NodeId> ahead;
  if (mark < state.books().settled || replica_.leads(log)) ahead = store_.peers();
  std::erase_if(ahead, [&](NodeId peer) {
    const ResultsMark theirs = board_.mark_of(peer, shard);
    return theirs.sequence <= mark || !board_.may_copy(shard, theirs);
  });
  if (!ahead.empty()) return ask(ahead[node_.world().random() % ahead.size()], {shard, mark});
  if (const auto lacking = gap(shard)) ask(lacking->first, lacking->second);
}

void ResultCopier::stop_awaiting(NodeId peer) {
  if (peer == awaited_) awaited_until_ = {};
}

std::optional<std::pair<NodeId, AskResults>> ResultCopier::gap(const LogId& shard) const {
  const uint64_t floor = board_.own_mark(shard).floor;
  if (floor == 0) return std::nullopt;
  // Earlier releases dropped other results on each member, so those below a peer's floor may differ too.
  const Retention& retention = board_.state(shard.log).books().retention;
  const uint64_t alike_up_to = retention.dropped < retention.inherited ? retention.dropped : UINT64_MAX;
  for (const NodeId peer : store_.peers()) {
    const uint64_t alike = std::min(board_.mark_of(peer, shard).floor, alike_up_to);
    const auto sent = sent_below_floor_.find({peer, shard});
    const AskResults rest{shard, std::max(alike, sent != sent_below_floor_.end() ? sent->second : 0),
                          std::min(floor, board_.vouched_by(peer, shard))};
    if (rest.after < rest.up_to) return std::pair(peer, rest);
  }
  return std::nullopt;
}

void ResultCopier::ask(NodeId peer, const AskResults& results) {
  ask_at_[results.shard.log] = node_.now() + kAskAgain;
  awaited_ = peer;
  awaited_until_ = node_.now() + kAwaitPage;
  node_.send(peer, results);
}

void ResultCopier::take(NodeId from, ResultPage page) {
  stop_awaiting(from);
  if (!store_.speaks_for(page.shard)) return;
  ask_at_[page.shard.log] = node_.now() + kAskAgain;
  const auto lacking = gap(page.shard);
  if (lacking && lacking->first == from && lacking->second.after == page.after &&
      page.mark <= lacking->second.up_to) {
    write(std::move(page), from);
  } else if (board_.may_copy(page.shard, board_.mark_of(from, page.shard))) {
    write(std::move(page));
  }
  for (LogNumber log = 0; log < board_.logs(); ++log) catch_up(log);
}

// The sender has yet to delete them, and their gifts would take the place of a later battle's.
void ResultCopier::leave_out_dropped(ResultPage& page) const {
  std::erase_if(page.results, [&](const StoredResult& result) {
    const Staged* staged = board_.state(page.shard.log).find(result.battle.id);
    return board_.dropped(result) ||
           (staged != nullptr && staged->serial() > result.battle.ballot.poll.serial);
  });
}

void ResultCopier::cut_at_first_lacking_ledger(ResultPage& page) {
  for (StoredResult& result : page.results) {
    if (result.gifts || ledgers_.secure(result.battle)) continue;
    // The log decides that for a battle in memory.
    if (ledgers_.denied(result.battle.id) && board_.state(page.shard.log).find(result.battle.id) == nullptr) {
      result.battle.ledger = Ledger::missing;
    } else {
      page.mark = std::min(page.mark, result.sequence - 1);
    }
  }
  std::erase_if(page.results, [&](const StoredResult& result) { return result.sequence > page.mark; });
}

void ResultCopier::write(ResultPage page, std::optional<NodeId> filler) {
  const LogId shard = page.shard;
  if (!board_.is_open() || !store_.speaks_for(shard) || writing_[shard.log]) return;
  if (filler ? page.mark > stored(shard) : page.after != stored(shard)) return;
  leave_out_dropped(page);
  cut_at_first_lacking_ledger(page);
  if (page.mark <= page.after) return;
  auto [cost, rest] = split(page, store_.room());
  const uint64_t last_gap = page.last_gap();
  const ResultsMark mark{page.mark, page.era,
                         last_gap > page.after ? last_gap : board_.own_mark(shard).floor};
  const bool fills = filler && !page.results.empty();
  auto done = [this, shard, mark, filler, fills, rest = std::move(rest)](bool written) mutable {
    writing_[shard.log] = false;
    if (!written || !board_.is_open()) return;
    if (fills) ages_.forget(shard.log);
    if (filler) {
      sent_below_floor_[{*filler, shard}] = mark.sequence;
    } else {
      board_.set_own_mark(shard, mark);
    }
    ask_at_[shard.log] = {};
    write(std::move(rest), filler);
    catch_up(shard.log);
  };
  if (filler && !fills) return done(true);
  writing_[shard.log] = true;
  store_.write(
      cost,
      [page = std::move(page), filler,
       dropped = board_.state(shard.log).books().retention.dropped](ResultStore& store) {
        if (filler) return store.fill_in(page.shard, page.results, dropped);
        store.add(page.shard, page.results, page.mark, dropped, page.era);
      },
      std::move(done));
}

// Only a release without eras can have put the present results behind abandoned ones, and a copy would be a
// second vote for those.
bool ResultCopier::may_pass_on(const StoredResult& result) const {
  return comparison_.passed(result) ||
         !board_.state(result.battle.id.shard.log).books().eras.began_after(result.sequence);
}

void ResultCopier::send_page(NodeId to, const AskResults& ask) {
  const ResultPage none{ask.shard, ask.after, ask.after};
  if (stored(ask.shard) <= ask.after || store_.busy()) return node_.send(to, none);
  store_.run(
      [ask](ResultStore& store) {
        return store.page(ask.shard, ask.after, kPageResults, kPageBytes, ask.up_to);
      },
      [this, to, ask, none,
       mark = board_.own_mark(ask.shard)](std::optional<std::vector<StoredResult>> results) {
        if (!results || (!results->empty() && !may_pass_on(results->front()))) return node_.send(to, none);
        const uint64_t last =
            std::min(mark.sequence, results->empty() ? ask.up_to : results->back().sequence);
        node_.send(to, ResultPage{ask.shard, ask.after, last, std::move(*results), mark.era});
      });
}

}  // namespace duelcast::stage
