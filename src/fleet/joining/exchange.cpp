#include "fleet/joining/exchange.h"

#include <fmt/format.h>

namespace duelcast::joining {
namespace {

// A machine that has missed more gets the whole edition.
constexpr size_t kRecentDiffs = 8;

}  // namespace

Card Exchange::card() const {
  return {self_, life_, edition_.stamp, static_cast<uint64_t>((world_.now() - writer_seen_) / 1ms)};
}

void Exchange::call(const Peer& peer, Call call, Reply<Answer> reply) {
  call.from = card();
  call.to = peer.name;
  auto on_answer = [this, peer, reply = std::move(reply), proposal = call.proposal, had = edition_.stamp,
                    has_given = !call.diffs.empty()](Result<Answer> answer) mutable {
    if (!answer) return reply(std::move(answer));
    take(answer->diffs);
    if (!peer.name.empty() && answer->from.peer.name != peer.name) {
      return reply(
          Error{Code::not_found, fmt::format("{} is at {} now", answer->from.peer.name, peer.address)});
    }
    // A proposal is for the edition after `had`, and for no other.
    if (has_given || answer->from.has >= had || had != edition_.stamp) return reply(std::move(answer));
    this->call(peer, {.diffs = diffs_after(answer->from.has), .proposal = std::move(proposal)},
               std::move(reply));
  };
  world_.call(peer.address, std::move(call), std::move(on_answer));
}

Answer Exchange::answer(const Call& call) {
  take(call.diffs);
  return {.from = card(), .diffs = diffs_after(call.from.has)};
}

void Exchange::take(std::span<const Diff> diffs) {
  std::optional<Edition> before;
  for (const Diff& diff : diffs) {
    if (diff.stamp <= edition_.stamp || (!diff.is_whole() && diff.base != edition_.stamp)) continue;
    Edition old = std::exchange(edition_, diff.applied_to(edition_));
    if (!before) before = std::move(old);
    if (diff.is_whole()) {
      recent_.clear();
    } else {
      recent_.push_back(diff);
    }
    if (recent_.size() > kRecentDiffs) recent_.pop_front();
  }
  if (!before) return;
  saved_ = world_.save(edition_);
  on_edition(*before);
}

std::vector<Diff> Exchange::diffs_after(Stamp theirs) const {
  if (theirs >= edition_.stamp) return {};
  const auto next = std::ranges::find(recent_, theirs, &Diff::base);
  if (next == recent_.end()) return {Diff::whole(edition_)};
  return {next, recent_.end()};
}

}  // namespace duelcast::joining
