#include "stage/results/searches.h"

namespace duelcast::stage {
namespace {

constexpr Duration kSearchFor = 2s;
constexpr size_t kMostSearches = 4096;

Error unproved() { return {Code::unavailable, "too few of the stage's members can search all its results"}; }

}  // namespace

Searches::Searches(Node& node, StoreWorker& store, const StoreBoard& board, const Comparison& comparison)
    : node_(node), store_(store), board_(board), comparison_(comparison) {
  node.on<AskResult>([this](NodeId from, const AskResult& ask) {
    look_up(ask, [this, from](const ResultSought& sought) { node_.send(from, sought); });
  });
  node.on<ResultSought>([this](NodeId from, ResultSought sought) { take(from, std::move(sought)); });
}

void Searches::find(const BattleId& id, Reply<BattlePtr> reply) {
  if (searches_.size() >= kMostSearches) return reply(store_busy());
  const AskResult ask{++last_request_, id};
  Search& search = searches_[ask.request] = {id.shard,
                                             board_.state(id.shard.log).books().retired,
                                             std::move(reply),
                                             node_.now() + kSearchFor,
                                             {node_.id()}};
  timer_.set_by(search.deadline);
  for (const NodeId peer : store_.peers()) {
    search.awaited.insert(peer);
    node_.send(peer, ask);
  }
  look_up(ask, [this](ResultSought sought) { take(node_.id(), std::move(sought)); });
}

void Searches::look_up(const AskResult& ask, const std::function<void(ResultSought)>& answer) {
  if (store_.busy()) return answer({ask.request});
  store_.run([id = ask.battle](ResultStore& store) { return store.find(id); },
             [this, ask, answer, mark = board_.own_mark(ask.battle.shard),
              sound = board_.sound()](std::optional<std::optional<StoredResult>> found) {
               if (!found) return answer({ask.request});
               const bool compared = *found && comparison_.passed(**found);
               answer({ask.request, std::move(*found), mark, sound && board_.sound(), compared});
             });
}

void Searches::take(NodeId from, ResultSought sought) {
  const auto found = searches_.find(sought.request);
  if (found == searches_.end() || found->second.awaited.erase(from) == 0) return;
  Search& search = found->second;
  if (sought.mark.unchecked || board_.judge(search.shard, sought.mark) == Eras::Verdict::abandoned)
    sought = {sought.request};
  const size_t half = store_.members().size() / 2;
  const bool complete = sought.sound && sought.mark.sequence >= search.up_to;
  if (sought.result && !board_.dropped(*sought.result)) {
    if (search.missed_here) {
      store_.run(
          [shard = sought.result->battle.id.shard, sequence = sought.result->sequence](ResultStore& store) {
            store.prove(shard, sequence);
            return true;
          },
          [](std::optional<bool> /*sound*/) {});
    }
    const bool most = ++search.keepers[sought.result->identity()] > half;
    // A store that is behind may lack a later battle with that ID.
    if (most || (sought.compared && sought.mark.sequence >= search.up_to))
      return finish(sought.request, std::make_shared<const Battle>(std::move(sought.result->battle)));
  } else if (complete) {
    search.missed_here |= from == node_.id();
    if (++search.misses > half) return finish(sought.request, BattlePtr());
  }
  if (search.awaited.empty()) finish(sought.request, unproved());
}

void Searches::finish(uint64_t request, Result<BattlePtr> result) {
  searches_.extract(request).mapped().reply(std::move(result));
}

void Searches::give_up() {
  while (!searches_.empty()) {
    const auto& [request, oldest] = *searches_.begin();
    if (oldest.deadline > node_.now()) return timer_.set(oldest.deadline);
    finish(request, unproved());
  }
}

}  // namespace duelcast::stage
