#include "stage/results/comparison.h"

namespace duelcast::stage {

Comparison::Comparison(Node& node, StoreWorker& store, Judge& judge)
    : node_(node), store_(store), judge_(judge) {
  node.on<AskIdentity>([this](NodeId from, const AskIdentity& ask) { answer(from, ask); });
  node.on<IdentityTold>([this](NodeId from, const IdentityTold& told) { take(from, told); });
}

void Comparison::ask(const LogId& shard) {
  if (store_.busy()) return;
  answers_.try_emplace(shard);
  for (const NodeId peer : store_.peers())
    node_.send(peer, AskIdentity{shard, judge_.own_mark(shard).sequence});
  decide(shard);
}

void Comparison::answer(NodeId to, const AskIdentity& ask) {
  const ResultsMark mark = judge_.own_mark(ask.shard);
  const IdentityTold told{ask.shard, mark, std::min(ask.sequence, mark.sequence)};
  if (told.sequence == 0 || store_.busy() || judge_.abandoned()) return node_.send(to, told);
  store_.run([told](ResultStore& store) { return store.identity(told.shard, told.sequence); },
             [this, to, told](std::optional<uint64_t> identity) {
               node_.send(to, IdentityTold{told.shard, told.mark, told.sequence, identity.value_or(0)});
             });
}

void Comparison::take(NodeId from, const IdentityTold& told) {
  if (!answers_.contains(told.shard) || store_.busy()) return;
  store_.run([told](ResultStore& store) { return store.identity(told.shard, told.sequence); },
             [this, from, told](std::optional<uint64_t> own) {
               const auto answers = answers_.find(told.shard);
               if (answers == answers_.end()) return;
               Answer& answer = answers->second[from] = {.mark = told.mark};
               if (told.identity != 0 && own.value_or(0) != 0) {
                 if (own != told.identity) {
                   answer.word = Answer::Word::differs;
                 } else if (told.sequence == judge_.own_mark(told.shard).sequence) {
                   answer.word = Answer::Word::same;
                 }
               }
               decide(told.shard);
             });
}

std::vector<NodeId> Comparison::rivals(const LogId& shard) const {
  std::vector<NodeId> rivals;
  const auto answers = answers_.find(shard);
  if (answers == answers_.end()) return rivals;
  for (const auto& [peer, answer] : answers->second) {
    if (answer.word == Answer::Word::differs && judge_.abandoned(shard, answer.mark) == false)
      rivals.push_back(peer);
  }
  return rivals;
}

// A store passes if a majority has its newest result, or if no member in reach has another. It is given up if
// a majority has another. In between, nobody can know which is the present, so it waits.
void Comparison::decide(const LogId& shard) {
  const std::map<NodeId, Answer>& answers = answers_.at(shard);
  const size_t half = store_.members().size() / 2;
  const size_t same =
      std::ranges::count(answers, Answer::Word::same, [](const auto& peer) { return peer.second.word; });
  const size_t others = same >= half ? 0 : rivals(shard).size();
  const bool all_heard =
      judge_.abandoned(shard, judge_.own_mark(shard)).has_value() &&
      std::ranges::all_of(store_.peers(), [&](NodeId peer) { return answers.contains(peer); });
  if (same < half && others <= half && (others > 0 || !all_heard)) return;
  answers_.erase(shard);
  judge_.on_compared(shard, others > half);
}

}  // namespace duelcast::stage
