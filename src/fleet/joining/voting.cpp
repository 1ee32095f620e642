#include "fleet/joining/voting.h"

namespace duelcast::joining {

bool is_quorum(const Edition& edition, std::span<const Seat> present) {
  size_t seated = 0;
  size_t named = 0;
  for (const Seat& one : present) {
    const Seat* seat = edition.seat_of(one.name);
    seated += seat != nullptr ? 1 : 0;
    named += seat != nullptr && seat->life == one.life ? 1 : 0;
  }
  return 2 * named > edition.keepers.size() || (seated > 0 && seated == edition.keepers.size());
}

std::optional<Vote> cast_vote(Exchange& exchange, Vote& vote, const Call& call) {
  const Edition& edition = exchange.edition();
  // The vote on this edition is given up, so the edition itself must be safe first.
  if (call.from.has != edition.stamp || edition.seat_of(exchange.self().name) == nullptr ||
      !exchange.is_saved())
    return std::nullopt;
  Vote next = vote.base == edition.stamp ? vote : Vote{edition.stamp};
  const Proposal& proposal = call.proposal.value();
  if (proposal.ballot < next.promised) return next;
  next.promised = proposal.ballot;
  if (proposal.diff) {
    next.accepted_in = proposal.ballot;
    next.accepted = proposal.diff;
  }
  if (!exchange.world().save(next)) return std::nullopt;
  return vote = std::move(next);
}

// One of a proposal's two phases.
struct Proposer::Round {
  Proposal proposal;
  // The proposer's own, until a keeper shows one that may have been decided already.
  Diff diff;
  Ballot accepted_in;
  Stamp wanted;
  std::vector<Peer> keepers;
  // Empty once the round is over.
  std::function<void(bool)> done;
  std::vector<Seat> agreed{};
  size_t answers = 0;
};

void Proposer::propose(Diff diff, std::vector<Peer> keepers, std::function<void(bool)> done) {
  invariant(diff.base == exchange_.edition().stamp, "a proposal follows the proposer's edition");
  const Stamp wanted = diff.stamp;
  ask(std::make_shared<Round>(Round{.proposal = {{++highest_round_, life_}},
                                    .diff = std::move(diff),
                                    .wanted = wanted,
                                    .keepers = std::move(keepers),
                                    .done = std::move(done)}));
}

void Proposer::ask(const std::shared_ptr<Round>& round) {
  for (const Peer& keeper : round->keepers) {
    exchange_.call(keeper, {.proposal = round->proposal},
                   [this, round](const Result<Answer>& answer) { count(round, answer); });
  }
}

void Proposer::count(const std::shared_ptr<Round>& round, const Result<Answer>& answer) {
  if (!round->done) return;
  const auto end = [&] { std::exchange(round->done, nullptr)(exchange_.edition().stamp == round->wanted); };
  if (exchange_.edition().stamp != round->diff.base) return end();
  if (answer && answer->vote) {
    const Vote& vote = *answer->vote;
    highest_round_ = std::max(highest_round_, vote.promised.round);
    // Waiting for the others could last until a dead one's call has failed.
    if (vote.promised != round->proposal.ballot) return end();
    round->agreed.push_back({answer->from.peer.name, answer->from.life});
    if (!round->proposal.diff && vote.accepted && vote.accepted_in > round->accepted_in) {
      round->accepted_in = vote.accepted_in;
      round->diff = *vote.accepted;
    }
  }
  if (!is_quorum(exchange_.edition(), round->agreed)) {
    if (++round->answers == round->keepers.size()) end();
    return;
  }
  if (round->proposal.diff) {
    exchange_.take({&round->diff, 1});
    return end();
  }
  ask(std::make_shared<Round>(Round{.proposal = {round->proposal.ballot, round->diff},
                                    .diff = round->diff,
                                    .wanted = round->wanted,
                                    .keepers = round->keepers,
                                    .done = std::exchange(round->done, nullptr)}));
}

}  // namespace duelcast::joining
