#include "stage/results/archive.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace duelcast::stage {
namespace {

constexpr Duration kTick = 500ms;
constexpr size_t kPageResults = 2000;
// A member has one page on its way at a time, beside its logs.
constexpr size_t kPageBytes = 1 << 20;
constexpr Duration kAwaitPage = 5s;
constexpr Duration kPruneEvery = 5s;
constexpr WallMs kSpareForMs = 1h / 1ms;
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
      searches_(node, store_, *this),
      comparison_(node, store_, *this),
      recheck_(node, store_, [this] { abandon(); }),
      writing_(shards_.size()),
      ask_at_(shards_.size()),
      timer_(node, [this] { tick(); }) {
  try {
    take_up(store.marks());
    state_ = State::open;
  } catch (const Refusal&) {
    throw;
  } catch (const std::runtime_error& error) {
    spdlog::warn("starts without its results: {}", error.what());
  }
  store_.speaks_for = [this](const LogId& shard) {
    return shard.log < shards_.size() && replica_.caught_up(shard.log) && !abandoned() &&
           !own_mark(shard).unchecked;
  };
  node.on<StoredMarks>([this](NodeId from, StoredMarks message) {
    marks_[from] = std::move(message.marks);
    news_[from] = message.news;
    time_.take(from, std::move(message.clock));
  });
  node.on<AskResults>([this](NodeId from, const AskResults& ask) { send_page(from, ask); });
  node.on<ResultPage>([this](NodeId from, ResultPage page) { take(from, std::move(page)); });
  timer_.set_soon();
}

uint64_t Archive::stored_by_majority(const LogId& shard) const {
  std::vector<uint64_t> marks;
  for (const NodeId member : store_.members()) marks.push_back(vouched_by(member, shard));
  std::ranges::sort(marks);
  return marks[(marks.size() - 1) / 2];
}

bool Archive::has_heard_the_stores(const LogId& shard) const {
  const auto undecided = [&](NodeId member) {
    const ResultsMark mark = mark_of(member, shard);
    return sound(member) && mark.unchecked && judge(shard, mark) == Eras::Verdict::ahead;
  };
  const size_t sound_ones =
      std::ranges::count_if(store_.members(), [this](NodeId member) { return sound(member); });
  return sound_ones > store_.members().size() / 2 && std::ranges::none_of(store_.members(), undecided) &&
         std::ranges::all_of(store_.peers(), [this](NodeId peer) { return news_.contains(peer); });
}

// One store's word will do for a result that it has, but a bare number takes a majority.
std::optional<ResultsMark> Archive::mark_to_go_on_from(const LogId& shard) const {
  if (!shards_[shard.log]->books().eras.in_doubt) return std::nullopt;
  std::vector<ResultsMark> ahead;
  for (const NodeId member : store_.members()) {
    const ResultsMark mark = mark_of(member, shard);
    if (sound(member) && judge(shard, mark) == Eras::Verdict::ahead) ahead.push_back(mark);
  }
  std::ranges::sort(ahead, std::greater(),
                    [](const ResultsMark& mark) { return std::pair(mark.sequence, mark.era); });
  for (size_t higher = 0; higher < ahead.size(); ++higher) {
    if (ahead[higher].proved() || higher >= store_.members().size() / 2) return ahead[higher];
  }
  return std::nullopt;
}

bool Archive::complete(LogNumber log) const {
  const ResultsMark mark = own_mark(replica_.id(log));
  return sound() && !mark.unchecked && mark.sequence >= shards_[log]->books().retired;
}

void Archive::find(const BattleId& id, Reply<BattlePtr> reply) {
  // The first shard's log may be behind on this member.
  const WallMs due_before = std::max(dropped_before(), too_old_before());
  searches_.find(id, shards_.at(id.shard.log)->books().retired, due_before, std::move(reply));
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

void Archive::stored_between(const LogId& shard, uint64_t after, uint64_t up_to,
                             std::function<void(std::optional<std::vector<FinalName>>)> done) {
  store_.run([=](ResultStore& store) { return store.names(shard, after, up_to); }, std::move(done));
}

void Archive::read_gifts(const Battle& battle, GiftQuery query, Reply<GiftPage> reply) {
  if (battle.outcome == Outcome::lost || (has_gifts(battle) && battle.ledger == Ledger::missing))
    return reply(Error{Code::out_of_window, "the battle's gifts were lost, or counted before 0.4.0"});
  if (!has_gifts(battle)) return reply(GiftPage{});
  const bool in_memory = shards_[battle.id.shard.log]->find(battle.id) != nullptr;
  if (awaits_ledger(battle) || (in_memory && !ledgers_.secure(battle)))
    return reply(Error{Code::unavailable, "the battle's gifts are still being stored"});
  if (store_.hangs() || abandoned() || own_mark(battle.id.shard).unchecked) return reply(store_unreadable());
  if (store_.busy()) return reply(store_busy());
  const bool many = query.is_long();
  auto read = [id = battle.id, serial = battle.ballot.poll.serial, closed_ms = battle.closed_ms, in_memory,
               dropped = dropped_before(),
               query = std::move(query)](ResultStore& store) -> std::optional<GiftPage> {
    // Other members may have given the result. This one may be half way through its ledger, or have dropped
    // it.
    if (!in_memory) {
      const std::optional<StoredResult> own = store.find(id);
      const bool whole = own ? own->battle.ballot.poll.serial == serial && own->battle.closed_ms == closed_ms
                             : store.has_ledger(id, serial, dropped, closed_ms);
      if (!whole) return std::nullopt;
    }
    if (query.ids.empty()) return store.list_gifts(id, query.from, std::min(query.limit, GiftQuery::kMost));
    return GiftPage{.gifts = store.find_gifts(id, query.ids)};
  };
  auto done = [this, battle, reply = std::move(reply)](std::optional<std::optional<GiftPage>> page) {
    // It is copied for the caller's next try.
    if (page && !*page && shards_[battle.id.shard.log]->find(battle.id) == nullptr) ledgers_.secure(battle);
    reply(page && *page ? Result<GiftPage>(std::move(**page)) : store_unreadable());
  };
  many ? store_.run_long(std::move(read), std::move(done)) : store_.run(std::move(read), std::move(done));
}

void Archive::catch_up(LogNumber log) {
  const ShardState& state = *shards_[log];
  const LogId shard = replica_.id(log);
  const uint64_t mark = stored(shard);
  if (state_ != State::open || !store_.speaks_for(shard) || writing_[log]) return;
  if (mark >= state.books().retired && mark < state.books().settled) {
    // One wrong clock must not drop a result early. So its age counts from the latest clock, and up to the
    // time that a majority has reached.
    const std::vector<WallMs> clocks = cell_clocks();
    if (clocks[clocks.size() / 2] == 0) return;
    ResultPage page{shard, mark, std::min(state.books().settled, mark + kPageResults)};
    page.era = state.books().eras.present;
    for (uint64_t sequence = mark + 1; sequence <= page.mark; ++sequence) {
      page.results.push_back({sequence, state.find_result(sequence)->battle, clocks.back()});
    }
    return write(std::move(page));
  }
  if (node_.now() < std::max(ask_at_[log], awaited_until_)) return;
  // A store is ahead of the leader only if the log has gone back.
  std::vector<NodeId> ahead;
  if (mark < state.books().settled || replica_.leads(log)) ahead = store_.peers();
  std::erase_if(ahead, [&](NodeId peer) {
    const ResultsMark theirs = mark_of(peer, shard);
    return theirs.sequence <= mark || !may_copy(shard, theirs);
  });
  if (!ahead.empty()) return ask(ahead[node_.world().random() % ahead.size()], {shard, mark});
  if (const auto lacking = gap(shard)) ask(lacking->first, lacking->second);
}

std::optional<std::pair<NodeId, AskResults>> Archive::gap(const LogId& shard) const {
  const uint64_t floor = own_mark(shard).floor;
  if (floor == 0) return std::nullopt;
  for (const NodeId peer : store_.peers()) {
    const auto sent = sent_below_floor_.find({peer, shard});
    const AskResults rest{
        shard, std::max(mark_of(peer, shard).floor, sent != sent_below_floor_.end() ? sent->second : 0),
        std::min(floor, vouched_by(peer, shard))};
    if (rest.after < rest.up_to) return std::pair(peer, rest);
  }
  return std::nullopt;
}

void Archive::ask(NodeId peer, const AskResults& results) {
  ask_at_[results.shard.log] = node_.now() + kTick;
  awaited_ = peer;
  awaited_until_ = node_.now() + kAwaitPage;
  node_.send(peer, results);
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
  if (!sound()) return "its result store: " + trouble();
  for (size_t log = 0; log < shards_.size(); ++log) {
    const LogId shard = replica_.id(log);
    if (own_mark(shard).unchecked) return why_unchecked(shard);
    if (!complete(log) || (!filled_ && gap(shard)))
      return "the stored results of shard " + std::to_string(log) + " from another member";
  }
  return ledgers_.caught_up() ? "" : "the gifts of recent finals from another member";
}

std::string Archive::fault() const {
  for (size_t log = 0; log < shards_.size(); ++log) {
    const LogId shard = replica_.id(log);
    for (const NodeId peer : store_.peers()) {
      if (recheck_.tied_with(shard, peer)) return "it waits for " + dispute(shard, peer);
    }
  }
  return "";
}

void Archive::on_peer_health(NodeId peer) {
  if (peer == awaited_) awaited_until_ = {};
  tell_marks(peer);
  if (std::ranges::count(store_.peers(), peer) > 0) compare();
}

void Archive::on_peer_reset(NodeId peer) {
  if (peer == awaited_) awaited_until_ = {};
  news_.erase(peer);
  time_.lose(peer);
}

void Archive::tick() {
  timer_.set_in(kTick);
  time_.look();
  open();
  compare();
  for (const NodeId peer : store_.peers()) tell_marks(peer);
  for (size_t log = 0; log < shards_.size(); ++log) catch_up(log);
  prune();
  scrub();
  filled_ = filled_ || (logs_caught_up() && waiting_for().empty());
  replica_.set_unfit(unfitness());
}

void Archive::tell_marks(NodeId peer) {
  if (std::ranges::count(store_.peers(), peer) == 0) return;
  const StoreNews news{node_.world().wall_ms(), oldest_, sound(), ledgers_.has_all(),
                       news_.contains(peer) && !sound(peer)};
  node_.send(peer, StoredMarks{marks_[node_.id()], news, time_.news()});
}

// Only a leader reads the lanes' gifts and lists the stored ones.
std::string Archive::unfitness() const {
  if (store_.slow()) return "its result store's disk is slow or hangs";
  if (!sound() || store_.writes_fail()) return "its result store: " + trouble();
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
  const bool replace = (store_.damaged() || abandoned()) && peers_have_all();
  if (state_ == State::opening || (state_ == State::open && !replace)) return;
  if (replace) spdlog::warn("sets its result store aside, and copies the others' results: {}", trouble());
  state_ = State::opening;
  filled_ = false;
  marks_.erase(node_.id());
  ledgers_.forget_all();
  store_.run(
      [replace](ResultStore& store) {
        if (replace) store.set_aside();
        return store.marks();
      },
      [this, replace](std::optional<std::map<LogId, ResultsMark>> marks) {
        state_ = marks ? State::open : State::closed;
        if (!marks) return;
        if (replace) given_up_ = false;
        store_.forget_damage();
        take_up(std::move(*marks));
      });
}

void Archive::take_up(std::map<LogId, ResultsMark> marks) {
  for (auto& [shard, mark] : marks) mark.unchecked = mark.proved();
  recheck_.start(marks);
  opened_empty_ = marks.empty();
  marks_[node_.id()] = std::move(marks);
  sent_below_floor_.clear();
  due_offers_.clear();
}

void Archive::compare() {
  for (size_t log = 0; log < shards_.size() && !abandoned(); ++log) {
    if (own_mark(replica_.id(log)).unchecked) comparison_.ask(replica_.id(log));
  }
}

void Archive::on_compared(const LogId& shard, bool outvoted) {
  if (!own_mark(shard).unchecked) return;
  if (outvoted) return abandon();
  marks_[node_.id()][shard].unchecked = false;
  for (const NodeId peer : store_.peers()) tell_marks(peer);
  catch_up(shard.log);
}

std::string Archive::why_unchecked(const LogId& shard) const {
  const std::vector<NodeId> rivals = comparison_.rivals(shard);
  if (!rivals.empty()) return dispute(shard, rivals.front());
  return "the other members to check its stored results of shard " + std::to_string(shard.log);
}

std::string Archive::dispute(const LogId& shard, NodeId rival) const {
  return "a majority to judge its stored results of shard " + std::to_string(shard.log) +
         ", which differ from those of " + node_.fleet().find(rival)->name +
         ": if one of the two was restored, rename its folder";
}

Eras::Verdict Archive::judge(const LogId& shard, const ResultsMark& mark) const {
  const ShardBooks& books = shards_[shard.log]->books();
  return books.eras.judge(mark, books.settled);
}

// The others hear of it before this member's vote, so no new leader goes on from these results.
void Archive::abandon() {
  if (std::exchange(given_up_, true)) return;
  for (const NodeId peer : store_.peers()) tell_marks(peer);
}

bool Archive::abandoned() const {
  if (given_up_) return true;
  for (size_t log = 0; log < shards_.size(); ++log) {
    if (abandoned(replica_.id(log), own_mark(replica_.id(log))) == true) return true;
  }
  return false;
}

// Until a log has caught up, it may be of the store's history.
std::optional<bool> Archive::abandoned(const LogId& shard, const ResultsMark& mark) const {
  if (!replica_.caught_up(shard.log)) return std::nullopt;
  return judge(shard, mark) == Eras::Verdict::abandoned;
}

bool Archive::sound(NodeId member) const {
  if (member == node_.id()) return sound();
  const auto news = news_.find(member);
  return news != news_.end() && news->second.sound;
}

std::string Archive::trouble() const {
  return abandoned() ? "it has results of a history that the cell has abandoned" : store_.trouble();
}

uint64_t Archive::vouched_by(NodeId member, const LogId& shard) const {
  const ResultsMark mark = mark_of(member, shard);
  return sound(member) && !mark.unchecked && judge(shard, mark) == Eras::Verdict::in_line ? mark.sequence : 0;
}

bool Archive::may_copy(const LogId& shard, const ResultsMark& mark) const {
  if (mark.unchecked) return false;
  return judge(shard, mark) == Eras::Verdict::in_line ||
         (replica_.leads(shard.log) && mark == mark_to_go_on_from(shard));
}

// Results that are not retired are still in memory, but their ledgers are not.
bool Archive::peers_have_all() const {
  for (size_t log = 0; log < shards_.size(); ++log) {
    const auto has_all = [&](const auto& peer) {
      return peer.second.sound && peer.second.has_ledgers && peer.second.stands_in &&
             vouched_by(peer.first, replica_.id(log)) >= shards_[log]->books().retired;
    };
    if (!replica_.caught_up(log) || std::ranges::none_of(news_, has_all)) return false;
  }
  return true;
}

// It is tried until it is stored. A member that restarts first may drop the result at its first time. The
// others then give it, and its gifts.
void Archive::renew() {
  if (taken_late_.empty() || std::exchange(renewing_, true)) return;
  const auto count = std::min<ptrdiff_t>(std::ssize(taken_late_), kPruneRows);
  store_.run(
      [some = std::vector(taken_late_.begin(), taken_late_.begin() + count)](ResultStore& store) {
        store.keep_from(some);
        return true;
      },
      [this, count](std::optional<bool> written) {
        renewing_ = false;
        if (!written) return;
        taken_late_.erase(taken_late_.begin(), taken_late_.begin() + count);
        renew();
      });
}

// The files and clocks must still agree, or a decision by clocks that were all far ahead would last.
void Archive::prune() {
  renew();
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
       from = spared_from(before)](ResultStore& store) {
        if (due) store.prune(before, rows, spared, from);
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

// A shard may be behind on this member, and the others have dropped what it spares. So that is looked at
// again soon, and at the very next drop if a shard has no leader here.
WallMs Archive::spared_from(WallMs before) const {
  for (size_t log = 0; log < shards_.size(); ++log) {
    if (!replica_.current(log)) return before;
  }
  return std::min(cell_clocks().back(), before + kSpareForMs);
}

// Those in memory, those that the platform has yet to take, and those whose new time is not stored yet.
ResultStore::Serials Archive::battles_to_spare() const {
  ResultStore::Serials battles;
  for (const auto& [name, time] : taken_late_) {
    if (time >= dropped_before()) battles[name.battle] = name.serial;
  }
  for (const ShardState* shard : shards_) {
    for (const auto& [serial, id] : shard->books().unnotified) battles[id] = serial;
    for (const auto& [serial, staged] : shard->battles()) battles[staged.battle.id] = serial;
  }
  return battles;
}

// A failed read looks like damage, and may pass. So a file that cannot be replaced is scrubbed without a
// pause, and is sound again after a whole pass without a sign of damage.
void Archive::scrub() {
  if (state_ != State::open || node_.now() < scrub_at_) return;
  scrub_at_ = kNever;
  store_.run(
      [anew = std::exchange(damages_seen_, store_.damages()) != store_.damages()](ResultStore& store) {
        if (anew) store.scrub_from_the_start();
        return store.scrub(kScrubRows);
      },
      [this](std::optional<bool> at_end) {
        const bool on_trial = at_end && store_.damaged() && damages_seen_ == store_.damages();
        if (on_trial && *at_end) {
          store_.forget_damage();
          replica_.set_unfit(unfitness());
        }
        scrub_at_ = node_.now() + (on_trial ? 0s : kScrubEvery);
        scrub();
      });
}

void Archive::take(NodeId from, ResultPage page) {
  if (from == awaited_) awaited_until_ = {};
  if (!store_.speaks_for(page.shard)) return;
  ask_at_[page.shard.log] = node_.now() + kTick;
  const auto lacking = gap(page.shard);
  if (lacking && lacking->first == from && lacking->second.after == page.after &&
      page.mark <= lacking->second.up_to) {
    fill_in(from, std::move(page));
  } else if (may_copy(page.shard, mark_of(from, page.shard))) {
    write(std::move(page));
  }
  for (size_t log = 0; log < shards_.size(); ++log) catch_up(log);
}

void Archive::cut_at_first_lacking_ledger(ResultPage& page) {
  // The sender has yet to drop these, and their gifts would take the place of a later battle's.
  std::erase_if(page.results, [&](const StoredResult& result) {
    const Staged* staged = shards_[page.shard.log]->find(result.battle.id);
    return staged != nullptr && staged->serial() > result.battle.ballot.poll.serial;
  });
  for (StoredResult& result : page.results) {
    if (result.gifts || ledgers_.secure(result.battle)) continue;
    // The log decides that for a battle in memory.
    if (ledgers_.denied(result.battle.id) && shards_[page.shard.log]->find(result.battle.id) == nullptr) {
      result.battle.ledger = Ledger::missing;
    } else {
      page.mark = std::min(page.mark, result.sequence - 1);
    }
  }
  std::erase_if(page.results, [&](const StoredResult& result) { return result.sequence > page.mark; });
}

void Archive::write(ResultPage page) {
  const LogNumber log = page.shard.log;
  if (state_ != State::open || writing_[log] || page.after != stored(page.shard)) return;
  cut_at_first_lacking_ledger(page);
  if (page.mark <= page.after) return;
  writing_[log] = true;
  const LogId shard = page.shard;
  const uint64_t last_gap = page.last_gap();
  const ResultsMark mark{page.mark, page.era, last_gap > page.after ? last_gap : own_mark(shard).floor};
  store_.write([page = std::move(page), dropped = dropped_before()](
                   ResultStore& store) { store.add(page.shard, page.results, page.mark, dropped, page.era); },
               [this, shard, mark](bool written) {
                 writing_[shard.log] = false;
                 if (!written || state_ != State::open) return;
                 marks_[node_.id()][shard] = mark;
                 ask_at_[shard.log] = {};
                 catch_up(shard.log);
               });
}

// This store may have dropped a result that is due. Its copy must not make a majority of the few who keep it
// longer, since the battle has been called unknown meanwhile.
bool Archive::take_offer(NodeId from, const StoredResult& result) {
  const WallMs dropped = dropped_before();
  if (result.kept_from < dropped) return false;
  if (result.earliest() >= dropped || opened_empty_) return true;
  auto& offers = due_offers_[{result.battle.id.shard, result.sequence}];
  offers[from] = result.kept_from;
  std::erase_if(offers, [&](const auto& offer) { return offer.second < dropped; });
  return offers.size() > store_.members().size() / 2;
}

void Archive::fill_in(NodeId from, ResultPage page) {
  const LogId shard = page.shard;
  const WallMs dropped = dropped_before();
  if (state_ != State::open || writing_[shard.log]) return;
  std::erase_if(page.results, [&](const StoredResult& result) { return !take_offer(from, result); });
  cut_at_first_lacking_ledger(page);
  if (page.mark <= page.after) return;
  const auto done = [this, from, shard, up_to = page.mark](bool written) {
    writing_[shard.log] = false;
    if (!written || state_ != State::open) return;
    sent_below_floor_[{from, shard}] = up_to;
    ask_at_[shard.log] = {};
    catch_up(shard.log);
  };
  if (page.results.empty()) return done(true);
  writing_[shard.log] = true;
  store_.write([shard, results = std::move(page.results),
                dropped](ResultStore& store) { store.fill_in(shard, results, dropped); },
               done);
}

// Only a release without eras can have put the present results behind abandoned ones, and a copy would be a
// second vote for those.
bool Archive::may_pass_on(const StoredResult& result) const {
  return rechecked(result) || !shards_[result.battle.id.shard.log]->books().eras.began_after(result.sequence);
}

void Archive::send_page(NodeId to, const AskResults& ask) {
  const ResultPage none{ask.shard, ask.after, ask.after};
  if (stored(ask.shard) <= ask.after || store_.busy()) return node_.send(to, none);
  store_.run(
      [ask](ResultStore& store) {
        return store.page(ask.shard, ask.after, kPageResults, kPageBytes, ask.up_to);
      },
      [this, to, ask, none, mark = own_mark(ask.shard)](std::optional<std::vector<StoredResult>> results) {
        if (!results || (!results->empty() && !may_pass_on(results->front()))) return node_.send(to, none);
        const uint64_t last =
            std::min(mark.sequence, results->empty() ? ask.up_to : results->back().sequence);
        node_.send(to, ResultPage{ask.shard, ask.after, last, std::move(*results), mark.era});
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
WallMs Archive::too_old_before() const {
  const auto limits = settings_.agreed();
  const WallMs now = reached_time();
  return limits ? now - std::min(now, limits->keep_results_ms) : 0;
}

ResultsMark Archive::mark_of(NodeId member, const LogId& shard) const {
  const auto marks = marks_.find(member);
  if (marks == marks_.end()) return {};
  const auto mark = marks->second.find(shard);
  return mark == marks->second.end() ? ResultsMark{} : mark->second;
}

}  // namespace duelcast::stage
