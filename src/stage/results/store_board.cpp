#include "stage/results/store_board.h"

#include <algorithm>

namespace duelcast::stage {

StoreBoard::StoreBoard(Node& node, const StoreWorker& store, const Replica& replica,
                       const CellSettings& settings, std::vector<const ShardState*> shards)
    : node_(node), store_(store), replica_(replica), settings_(settings), shards_(std::move(shards)) {}

bool StoreBoard::logs_caught_up() const {
  for (LogNumber log = 0; log < logs(); ++log) {
    if (!replica_.caught_up(log)) return false;
  }
  return true;
}

// Before format 9, the first shard dropped all shards' results by a time. Clocks that were all far ahead may
// have set it.
bool StoreBoard::dropped(const StoredResult& result) const {
  const Battle& battle = result.battle;
  const ShardBooks& books = state(battle.id.shard.log).books();
  const bool by_time = result.sequence <= books.retired &&
                       result.kept_from < state(0).books().dropped_before && result.kept_from < due_before();
  return (result.sequence <= books.retention.dropped || by_time) &&
         !books.spares({battle.id, battle.ballot.poll.serial});
}

void StoreBoard::open(std::map<LogId, ResultsMark> marks, bool replaced) {
  for (auto& [shard, mark] : marks) mark.unchecked = mark.proved();
  own_ = std::move(marks);
  open_ = true;
  given_up_ = given_up_ && !replaced;
}

void StoreBoard::close() {
  own_.clear();
  open_ = false;
}

bool StoreBoard::abandoned() const {
  if (given_up_) return true;
  for (LogNumber log = 0; log < logs(); ++log) {
    if (abandoned(id(log), own_mark(id(log))) == true) return true;
  }
  return false;
}

void StoreBoard::hear(NodeId from, std::map<LogId, ResultsMark> marks, StoreNews news) {
  marks_[from] = std::move(marks);
  news_[from] = std::move(news);
}

const StoreNews* StoreBoard::news_of(NodeId peer) const {
  const auto news = news_.find(peer);
  return news != news_.end() ? &news->second : nullptr;
}

ResultsMark StoreBoard::mark_of(NodeId member, const LogId& shard) const {
  if (member != node_.id() && !marks_.contains(member)) return {};
  const std::map<LogId, ResultsMark>& marks = member == node_.id() ? own_ : marks_.at(member);
  const auto mark = marks.find(shard);
  return mark == marks.end() ? ResultsMark{} : mark->second;
}

Eras::Verdict StoreBoard::judge(const LogId& shard, const ResultsMark& mark) const {
  const ShardBooks& books = state(shard.log).books();
  return books.eras.judge(mark, books.settled);
}

// Until a log has caught up, it may be of the store's history.
std::optional<bool> StoreBoard::abandoned(const LogId& shard, const ResultsMark& mark) const {
  if (!replica_.caught_up(shard.log)) return std::nullopt;
  return judge(shard, mark) == Eras::Verdict::abandoned;
}

bool StoreBoard::may_copy(const LogId& shard, const ResultsMark& mark) const {
  if (mark.unchecked) return false;
  return judge(shard, mark) == Eras::Verdict::in_line ||
         (replica_.leads(shard.log) && mark == mark_to_go_on_from(shard));
}

uint64_t StoreBoard::vouched_by(NodeId member, const LogId& shard) const {
  const ResultsMark mark = mark_of(member, shard);
  return sound(member) && !mark.unchecked && judge(shard, mark) == Eras::Verdict::in_line ? mark.sequence : 0;
}

uint64_t StoreBoard::by_majority(const std::function<uint64_t(NodeId)>& number_of) const {
  std::vector<uint64_t> numbers(store_.members().size());
  std::ranges::transform(store_.members(), numbers.begin(), number_of);
  std::ranges::sort(numbers);
  return numbers[(numbers.size() - 1) / 2];
}

// Results that are not retired are still in memory, but their ledgers are not.
bool StoreBoard::peers_have_all() const {
  for (LogNumber log = 0; log < logs(); ++log) {
    const auto has_all = [&](const auto& peer) {
      return peer.second.sound && peer.second.has_ledgers && peer.second.stands_in &&
             vouched_by(peer.first, id(log)) >= state(log).books().retired;
    };
    if (!replica_.caught_up(log) || std::ranges::none_of(news_, has_all)) return false;
  }
  return true;
}

bool StoreBoard::has_heard_the_stores(const LogId& shard) const {
  const auto undecided = [&](NodeId member) {
    const ResultsMark mark = mark_of(member, shard);
    return sound(member) && mark.unchecked && judge(shard, mark) == Eras::Verdict::ahead;
  };
  return by_majority([this](NodeId member) { return sound(member); }) != 0 &&
         std::ranges::none_of(store_.members(), undecided) &&
         std::ranges::all_of(store_.peers(), [this](NodeId peer) { return news_.contains(peer); });
}

// One store's word will do for a result that it has, but a bare number takes a majority.
std::optional<ResultsMark> StoreBoard::mark_to_go_on_from(const LogId& shard) const {
  if (!state(shard.log).books().eras.in_doubt) return std::nullopt;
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

WallMs StoreBoard::latest_time() const {
  WallMs latest = 0;
  for (const NodeId member : store_.members()) latest = std::max(latest, clock_of(member));
  return latest;
}

WallMs StoreBoard::reached_time() const {
  return by_majority([this](NodeId member) { return clock_of(member); });
}

WallMs StoreBoard::due_before() const {
  const auto limits = settings_.agreed();
  const WallMs now = reached_time();
  return limits ? now - std::min(now, limits->keep_results_ms) : 0;
}

bool StoreBoard::sound(NodeId member) const {
  if (member == node_.id()) return sound();
  const StoreNews* news = news_of(member);
  return news != nullptr && news->sound;
}

WallMs StoreBoard::clock_of(NodeId member) const {
  if (member == node_.id()) return node_.world().wall_ms();
  const StoreNews* news = news_of(member);
  return news != nullptr ? news->wall_ms : 0;
}

}  // namespace duelcast::stage
