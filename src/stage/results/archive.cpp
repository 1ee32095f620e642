#include "stage/results/archive.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace duelcast::stage {
namespace {

constexpr Duration kTick = 500ms;
// 100 results a second, which is over ten times what a full cell adds.
constexpr Duration kScrubEvery = 5s;
constexpr size_t kScrubRows = 500;

Error store_unreadable() { return {Code::unavailable, "the stage cannot read its result store just now"}; }

}  // namespace

Archive::Archive(Node& node, ResultStore& store, Replica& replica, Leaders& leaders,
                 const CellSettings& settings, std::vector<const ShardState*> shards)
    : Part(node),
      replica_(replica),
      store_(node, store),
      board_(node, store_, replica, settings, std::move(shards)),
      ledgers_(node, store_, replica, leaders, board_) {
  try {
    take_up(store.marks(), false);
  } catch (const Refusal&) {
    throw;
  } catch (const std::runtime_error& error) {
    spdlog::warn("starts without its results: {}", error.what());
  }
  store_.speaks_for = [this](const LogId& shard) {
    return shard.log < board_.logs() && replica_.caught_up(shard.log) && !board_.abandoned() &&
           !board_.own_mark(shard).unchecked;
  };
  node.on<StoredMarks>([this](NodeId from, StoredMarks message) {
    board_.hear(from, std::move(message.marks), std::move(message.news));
    time_.take(from, std::move(message.clock));
  });
  timer_.set_soon();
}

uint64_t Archive::stored_by_majority(const LogId& shard) const {
  return board_.by_majority([&](NodeId member) { return board_.vouched_by(member, shard); });
}

bool Archive::complete(LogNumber log) const {
  const ResultsMark mark = board_.own_mark(board_.id(log));
  return board_.sound() && !mark.unchecked && mark.sequence >= board_.state(log).books().retired;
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
                             std::function<void(std::optional<ResultStore::Names>)> done) {
  store_.run([=](ResultStore& store) { return store.names(shard, after, up_to); }, std::move(done));
}

void Archive::read_gifts(const Battle& battle, GiftQuery query, Reply<GiftPage> reply) {
  if (battle.outcome == Outcome::lost || (has_gifts(battle) && battle.ledger == Ledger::missing))
    return reply(Error{Code::out_of_window, "the battle's gifts were lost, or counted before 0.4.0"});
  if (!has_gifts(battle)) return reply(GiftPage{});
  const bool in_memory = board_.state(battle.id.shard.log).find(battle.id) != nullptr;
  if (awaits_ledger(battle) || (in_memory && !ledgers_.secure(battle)))
    return reply(Error{Code::unavailable, "the battle's gifts are still being stored"});
  if (store_.hangs() || board_.abandoned() || board_.own_mark(battle.id.shard).unchecked)
    return reply(store_unreadable());
  if (store_.busy()) return reply(store_busy());
  const bool many = query.is_long();
  auto read = [id = battle.id, serial = battle.ballot.poll.serial, closed_ms = battle.closed_ms, in_memory,
               due_before = board_.due_before(),
               query = std::move(query)](ResultStore& store) -> std::optional<GiftPage> {
    // Other members may have given the result. This one may be half way through its ledger, or have dropped
    // it.
    if (!in_memory) {
      const std::optional<StoredResult> own = store.find(id);
      const bool whole = own ? own->battle.ballot.poll.serial == serial && own->battle.closed_ms == closed_ms
                             : store.has_ledger(id, serial, due_before, closed_ms);
      if (!whole) return std::nullopt;
    }
    if (query.ids.empty()) return store.list_gifts(id, query.from, std::min(query.limit, GiftQuery::kMost));
    return GiftPage{.gifts = store.find_gifts(id, query.ids)};
  };
  auto done = [this, battle, reply = std::move(reply)](std::optional<std::optional<GiftPage>> page) {
    // It is copied for the caller's next try.
    if (page && !*page && board_.state(battle.id.shard.log).find(battle.id) == nullptr)
      ledgers_.secure(battle);
    reply(page && *page ? Result<GiftPage>(std::move(**page)) : store_unreadable());
  };
  many ? store_.run_long(std::move(read), std::move(done)) : store_.run(std::move(read), std::move(done));
}

// The others hear of it before this member's vote, so no new leader goes on from these results.
void Archive::abandon() {
  if (!board_.abandon()) return;
  for (const NodeId peer : store_.peers()) tell_marks(peer);
}

std::string Archive::waiting_for() const {
  if (!board_.sound()) return "its result store: " + trouble();
  for (LogNumber log = 0; log < board_.logs(); ++log) {
    const LogId shard = board_.id(log);
    if (board_.own_mark(shard).unchecked) {
      if (const auto rival = comparison_.rival(shard)) return dispute(shard, *rival);
      return "the other members to check its stored results of shard " + std::to_string(log);
    }
    if (!complete(log) || (!filled_ && copier_.has_gap(shard)))
      return "the stored results of shard " + std::to_string(log) + " from another member";
  }
  return ledgers_.caught_up() ? "" : "the gifts of recent finals from another member";
}

std::string Archive::fault() const {
  for (LogNumber log = 0; log < board_.logs(); ++log) {
    const LogId shard = board_.id(log);
    const std::optional<NodeId> rival = comparison_.rival(shard);
    if (rival && node_.healthy(*rival) && !board_.own_mark(shard).unchecked)
      return "it waits for " + dispute(shard, *rival);
  }
  return "";
}

void Archive::on_peer_health(NodeId peer) {
  copier_.stop_awaiting(peer);
  tell_marks(peer);
  if (std::ranges::count(store_.peers(), peer) > 0) comparison_.check();
}

void Archive::on_peer_reset(NodeId peer) {
  copier_.stop_awaiting(peer);
  board_.lose(peer);
  time_.lose(peer);
}

void Archive::tick() {
  timer_.set_in(kTick);
  time_.look();
  open();
  comparison_.check();
  ages_.look();
  for (const NodeId peer : store_.peers()) tell_marks(peer);
  for (LogNumber log = 0; log < board_.logs(); ++log) catch_up(log);
  pruner_.prune();
  scrub();
  filled_ = filled_ || (board_.logs_caught_up() && waiting_for().empty());
  replica_.set_unfit(unfitness());
}

void Archive::tell_marks(NodeId peer) {
  if (std::ranges::count(store_.peers(), peer) == 0) return;
  const StoreNews* theirs = board_.news_of(peer);
  StoreNews news{node_.world().wall_ms(), ages_.due(), board_.sound(), ledgers_.has_all(),
                 theirs != nullptr && !theirs->sound};
  node_.send(peer, StoredMarks{board_.own_marks(), std::move(news), time_.news()});
}

// A damaged file stays in use until it can be replaced, since most of it may be sound.
void Archive::open() {
  const bool replace = (store_.damaged() || board_.abandoned()) && board_.peers_have_all();
  if (opening_ || (board_.is_open() && !replace)) return;
  if (replace) spdlog::warn("sets its result store aside, and copies the others' results: {}", trouble());
  opening_ = true;
  filled_ = false;
  board_.close();
  ledgers_.forget_all();
  store_.run(
      [replace](ResultStore& store) {
        if (replace) store.set_aside();
        return store.marks();
      },
      [this, replace](std::optional<std::map<LogId, ResultsMark>> marks) {
        opening_ = false;
        if (!marks) return;
        store_.forget_damage();
        take_up(std::move(*marks), replace);
      });
}

void Archive::take_up(std::map<LogId, ResultsMark> marks, bool replaced) {
  board_.open(std::move(marks), replaced);
  comparison_.start();
  copier_.start();
  ages_.start();
  pruner_.start();
}

void Archive::on_compared(const LogId& shard, bool outvoted) {
  if (!board_.is_open()) return;
  if (outvoted) return abandon();
  ResultsMark mark = board_.own_mark(shard);
  mark.unchecked = false;
  board_.set_own_mark(shard, mark);
  for (const NodeId peer : store_.peers()) tell_marks(peer);
  catch_up(shard.log);
}

// A failed read looks like damage, and may pass. So a file that cannot be replaced is scrubbed without a
// pause, and is sound again after a whole pass without a sign of damage.
void Archive::scrub() {
  if (!board_.is_open() || node_.now() < scrub_at_) return;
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

std::string Archive::dispute(const LogId& shard, NodeId rival) const {
  return "a majority to judge its stored results of shard " + std::to_string(shard.log) +
         ", which differ from those of " + node_.fleet().find(rival)->name +
         ": if one of the two was restored, rename its folder";
}

std::string Archive::trouble() const {
  return board_.abandoned() ? "it has results of a history that the cell has abandoned" : store_.trouble();
}

// Only a leader reads the lanes' gifts and lists the stored ones.
std::string Archive::unfitness() const {
  if (store_.slow()) return "its result store's disk is slow or hangs";
  if (!board_.sound() || store_.writes_fail()) return "its result store: " + trouble();
  return filled_ ? "" : waiting_for();
}

}  // namespace duelcast::stage
