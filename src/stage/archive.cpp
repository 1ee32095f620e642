#include "stage/archive.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace duelcast::stage {
namespace {

constexpr Duration kTick = 500ms;
constexpr size_t kPageResults = 2000;
constexpr size_t kPageGifts = 40'000;
constexpr Duration kPruneEvery = 5s;
// 100 results a second, which is over ten times what a full cell adds.
constexpr Duration kScrubEvery = 5s;
constexpr size_t kScrubRows = 500;

Error store_unreadable() { return {Code::unavailable, "the stage cannot read its result store just now"}; }

}  // namespace

Archive::Archive(Node& node, ResultStore& store, Replica& replica, Leaders& leaders,
                 const CellSettings& settings, std::vector<const ShardState*> shards)
    : Part(node),
      replica_(replica),
      settings_(settings),
      shards_(std::move(shards)),
      store_(node, store),
      ledgers_(node, store_, replica, leaders, shards_, [this] { return cell_clocks().back(); }),
      searches_(node, store_,
                [this](const LogId& shard) {
                  return sound(node_.id()) ? std::optional(stored(shard)) : std::nullopt;
                }),
      writing_(shards_.size()),
      ask_at_(shards_.size()),
      timer_(node, [this] { tick(); }) {
  try {
    marks_[node.id()] = store.marks();
    state_ = State::open;
  } catch (const Refusal&) {
    throw;
  } catch (const std::runtime_error& error) {
    spdlog::warn("starts without its results: {}", error.what());
  }
  node.on<StoredMarks>([this](NodeId from, StoredMarks message) {
    marks_[from] = std::move(message.marks);
    news_[from] = message.news;
  });
  node.on<AskResults>([this](NodeId from, const AskResults& ask) { send_page(from, ask); });
  node.on<ResultPage>([this](NodeId /*from*/, ResultPage page) { write(std::move(page)); });
  timer_.set_soon();
}

uint64_t Archive::stored_by_majority(const LogId& shard) const {
  std::vector<uint64_t> marks;
  for (const NodeId member : store_.members()) marks.push_back(sound(member) ? mark_of(member, shard) : 0);
  std::ranges::sort(marks);
  return marks[(marks.size() - 1) / 2];
}

uint64_t Archive::highest_known_mark(const LogId& shard) const {
  uint64_t highest = 0;
  for (const NodeId member : store_.members()) {
    if (sound(member)) highest = std::max(highest, mark_of(member, shard));
  }
  return highest;
}

std::optional<uint64_t> Archive::highest_mark(const LogId& shard) const {
  const size_t heard =
      std::ranges::count_if(store_.members(), [this](NodeId member) { return sound(member); });
  return heard > store_.members().size() / 2 ? std::optional(highest_known_mark(shard)) : std::nullopt;
}

bool Archive::complete(LogNumber log) const {
  return sound(node_.id()) && stored(replica_.id(log)) >= shards_[log]->books().retired;
}

void Archive::find(const BattleId& id, Reply<BattlePtr> reply) {
  searches_.find(id, shards_.at(id.shard.log)->books().retired, dropped_before(), std::move(reply));
}

void Archive::stored_among(std::vector<BattleId> ids,
                           std::function<void(std::optional<std::vector<Battle>>)> done) {
  store_.run(
      [ids = std::move(ids)](ResultStore& store) {
        std::vector<Battle> battles;
        for (const BattleId& id : ids) {
          if (auto result = store.find(id)) battles.push_back(std::move(result->battle));
        }
        return battles;
      },
      std::move(done));
}

void Archive::read_gifts(const Battle& battle, GiftQuery query, Reply<GiftPage> reply) {
  if (battle.outcome == Outcome::lost || (has_gifts(battle) && battle.ledger == Ledger::missing))
    return reply(Error{Code::out_of_window, "the battle's gifts were lost, or counted before 0.4.0"});
  if (!has_gifts(battle)) return reply(GiftPage{});
  const bool in_memory = shards_[battle.id.shard.log]->find(battle.id) != nullptr;
  if (awaits_ledger(battle) || (in_memory && !ledgers_.secure(battle)))
    return reply(Error{Code::unavailable, "the battle's gifts are still being stored"});
  if (store_.hangs()) return reply(store_unreadable());
  if (store_.busy()) return reply(store_busy());
  const bool many = query.is_long();
  auto read = [id = battle.id, in_memory,
               query = std::move(query)](ResultStore& store) -> std::optional<GiftPage> {
    // Another member may have given the result, and this one be half way through its ledger.
    if (!in_memory && !store.find(id)) return std::nullopt;
    if (query.ids.empty()) return store.list_gifts(id, query.from, std::min(query.limit, GiftQuery::kMost));
    return GiftPage{.gifts = store.find_gifts(id, query.ids)};
  };
  auto done = [reply = std::move(reply)](std::optional<std::optional<GiftPage>> page) {
    reply(page && *page ? Result<GiftPage>(std::move(**page)) : store_unreadable());
  };
  many ? store_.run_long(std::move(read), std::move(done)) : store_.run(std::move(read), std::move(done));
}

void Archive::catch_up(LogNumber log) {
  const ShardState& state = *shards_[log];
  const LogId shard = replica_.id(log);
  const uint64_t mark = stored(shard);
  if (state_ != State::open || shard.epoch == 0 || writing_[log]) return;
  // A store is ahead of the leader only if the log has gone back.
  if (mark >= state.books().settled && !replica_.leads(log)) return;
  if (mark >= state.books().retired && mark < state.books().settled) {
    // One wrong clock must not drop a result early. So its age counts from the latest clock, and up to the
    // time that a majority has reached.
    const std::vector<WallMs> clocks = cell_clocks();
    if (clocks[clocks.size() / 2] == 0) return;
    ResultPage page{shard, mark, std::min(state.books().settled, mark + kPageResults)};
    for (uint64_t sequence = mark + 1; sequence <= page.mark; ++sequence) {
      page.results.push_back({sequence, state.find_result(sequence)->battle, clocks.back()});
    }
    return write(std::move(page));
  }
  if (node_.now() < ask_at_[log]) return;
  std::vector<NodeId> ahead = store_.peers();
  std::erase_if(ahead, [&](NodeId peer) { return mark_of(peer, shard) <= mark; });
  if (ahead.empty()) return;
  ask_at_[log] = node_.now() + kTick;
  node_.send(ahead[node_.world().random() % ahead.size()], AskResults{shard, mark});
}

std::optional<WallMs> Archive::due_to_drop() const {
  const WallMs dropped = dropped_before();
  const WallMs before = too_old_before();
  const auto due = [&](WallMs oldest) { return oldest >= dropped && oldest < before; };
  const bool any =
      due(oldest_) || std::ranges::any_of(news_, [&](const auto& peer) { return due(peer.second.oldest); });
  return any ? std::optional(before) : std::nullopt;
}

std::string Archive::waiting_for() const {
  if (!sound(node_.id())) return "its result store: " + store_.trouble();
  for (size_t log = 0; log < shards_.size(); ++log) {
    if (!complete(log)) return "the stored results of shard " + std::to_string(log) + " from another member";
  }
  return ledgers_.caught_up() ? "" : "the gifts of recent finals from another member";
}

void Archive::tick() {
  timer_.set_in(kTick);
  open();
  const StoreNews news{node_.world().wall_ms(), oldest_, sound(node_.id()), ledgers_.has_all()};
  for (const NodeId peer : store_.peers()) node_.send(peer, StoredMarks{marks_[node_.id()], news});
  for (size_t log = 0; log < shards_.size(); ++log) catch_up(log);
  prune();
  scrub();
  filled_ = filled_ || (logs_caught_up() && waiting_for().empty());
  replica_.set_unfit(unfitness());
}

// Only a leader reads the lanes' gifts and lists the stored ones.
std::string Archive::unfitness() const {
  if (store_.slow()) return "its result store's disk is slow or hangs";
  if (!sound(node_.id()) || store_.writes_fail()) return "its result store: " + store_.trouble();
  return filled_ ? "" : waiting_for();
}

bool Archive::logs_caught_up() const {
  for (size_t log = 0; log < shards_.size(); ++log) {
    if (!replica_.caught_up(log)) return false;
  }
  return true;
}

// A damaged file stays in use until it can be replaced, since most of it may be sound.
void Archive::open() {
  const bool replace = store_.damaged() && peers_have_all();
  if (state_ == State::opening || (state_ == State::open && !replace)) return;
  state_ = State::opening;
  filled_ = false;
  marks_.erase(node_.id());
  ledgers_.forget_all();
  store_.run(
      [replace](ResultStore& store) {
        if (replace) store.set_aside();
        return store.marks();
      },
      [this, replace](std::optional<std::map<LogId, uint64_t>> marks) {
        state_ = marks ? State::open : State::closed;
        if (!marks) return;
        if (replace) spdlog::warn("has set its damaged result store aside, and copies the others' results");
        store_.forget_damage();
        marks_[node_.id()] = std::move(*marks);
      });
}

bool Archive::sound(NodeId member) const {
  if (member == node_.id()) return state_ == State::open && !store_.damaged();
  const auto news = news_.find(member);
  return news != news_.end() && news->second.sound;
}

// Results that are not retired are still in memory, but their ledgers are not.
bool Archive::peers_have_all() const {
  for (size_t log = 0; log < shards_.size(); ++log) {
    const auto has_all = [&](const auto& peer) {
      return peer.second.sound && peer.second.has_ledgers &&
             mark_of(peer.first, replica_.id(log)) >= shards_[log]->books().retired;
    };
    if (!replica_.caught_up(log) || std::ranges::none_of(news_, has_all)) return false;
  }
  return true;
}

// The files and clocks must still agree, or a decision by clocks that were all far ahead would last.
void Archive::prune() {
  const WallMs dropped = dropped_before();
  if (state_ != State::open || prune_at_ == kNever || (node_.now() < prune_at_ && dropped == pruned_before_))
    return;
  // Until then it does not know what to spare.
  if (!logs_caught_up()) return;
  prune_at_ = kNever;
  pruned_before_ = dropped;
  const WallMs before = std::min(dropped, too_old_before());
  const bool due = oldest_ < before;
  store_.run(
      [before, due, rows = prune_rows_, spared = due ? battles_to_spare() : ResultStore::Serials(),
       now = cell_clocks().back()](ResultStore& store) {
        if (due) store.prune(before, rows, spared, now);
        return store.oldest();
      },
      [this, before](std::optional<WallMs> oldest) {
        oldest_ = oldest.value_or(oldest_);
        const bool more = oldest && oldest_ < before;
        const bool smaller = !oldest && prune_rows_ > 1;
        if (!more) prune_rows_ = smaller ? prune_rows_ / 2 : kPruneRows;
        prune_at_ = node_.now() + (more || smaller ? 0s : kPruneEvery);
        if (more) prune();
      });
}

// Those in memory, and those that the platform has yet to take.
ResultStore::Serials Archive::battles_to_spare() const {
  ResultStore::Serials battles;
  for (const ShardState* shard : shards_) {
    for (const auto& [serial, id] : shard->books().unnotified) battles[id] = serial;
    for (const auto& [serial, staged] : shard->battles()) battles[staged.battle.id] = serial;
  }
  return battles;
}

void Archive::scrub() {
  if (state_ != State::open || node_.now() < scrub_at_) return;
  scrub_at_ = kNever;
  store_.run(
      [](ResultStore& store) {
        store.scrub(kScrubRows);
        return true;
      },
      [this](std::optional<bool> /*sound*/) { scrub_at_ = node_.now() + kScrubEvery; });
}

void Archive::write(ResultPage page) {
  const LogNumber log = page.shard.log;
  if (state_ != State::open || log >= shards_.size() || writing_[log] || page.after != stored(page.shard))
    return;
  for (StoredResult& result : page.results) {
    if (result.gifts || ledgers_.secure(result.battle)) continue;
    // The log decides that for a battle in memory.
    if (ledgers_.denied(result.battle.id) && shards_[log]->find(result.battle.id) == nullptr) {
      result.battle.ledger = Ledger::missing;
    } else {
      page.mark = std::min(page.mark, result.sequence - 1);
    }
  }
  if (page.mark <= page.after) return;
  std::erase_if(page.results, [&](const StoredResult& result) { return result.sequence > page.mark; });
  writing_[log] = true;
  const LogId shard = page.shard;
  const uint64_t mark = page.mark;
  store_.write([page = std::move(page), dropped = dropped_before()](
                   ResultStore& store) { store.add(page.shard, page.results, page.mark, dropped); },
               [this, shard, mark](bool written) {
                 writing_[shard.log] = false;
                 if (!written || state_ != State::open) return;
                 marks_[node_.id()][shard] = mark;
                 ask_at_[shard.log] = {};
                 catch_up(shard.log);
               });
}

void Archive::send_page(NodeId to, const AskResults& ask) {
  if (stored(ask.shard) <= ask.after || store_.busy()) return;
  store_.run([ask](ResultStore& store) { return store.page(ask.shard, ask.after, kPageResults, kPageGifts); },
             [this, to, ask, mark = stored(ask.shard)](std::optional<std::vector<StoredResult>> results) {
               if (!results) return;
               const uint64_t last = results->empty() ? mark : std::min(mark, results->back().sequence);
               node_.send(to, ResultPage{ask.shard, ask.after, last, std::move(*results)});
             });
}

std::vector<WallMs> Archive::cell_clocks() const {
  std::vector<WallMs> clocks{node_.world().wall_ms()};
  for (const auto& [peer, news] : news_) clocks.push_back(news.wall_ms);
  clocks.resize(store_.members().size());
  std::ranges::sort(clocks);
  return clocks;
}

// The others' readings are up to a tick old, so the latest is the best.
std::optional<WallMs> Archive::agreed_time() const {
  constexpr WallMs kNearly = 4 * kTick / 1ms;
  const std::vector<WallMs> clocks = cell_clocks();
  const size_t others = clocks.size() / 2;
  for (size_t last = clocks.size(); last-- > others;) {
    if (clocks[last] != 0 && clocks[last] - clocks[last - others] <= kNearly) return clocks[last];
  }
  return std::nullopt;
}

WallMs Archive::too_old_before() const {
  const auto limits = settings_.agreed();
  const WallMs now = cell_clocks()[store_.members().size() / 2];
  return limits ? now - std::min(now, limits->keep_results_ms) : 0;
}

uint64_t Archive::mark_of(NodeId member, const LogId& shard) const {
  const auto marks = marks_.find(member);
  if (marks == marks_.end()) return 0;
  const auto mark = marks->second.find(shard);
  return mark == marks->second.end() ? 0 : mark->second;
}

}  // namespace duelcast::stage
