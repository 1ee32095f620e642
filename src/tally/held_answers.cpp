#include "tally/held_answers.h"

#include <ranges>

namespace duelcast {

HeldAnswers::HeldAnswers(Node& node, const LaneState& state)
    : node_(node),
      state_(state),
      release_timer_(node, [this] { release(); }),
      withheld_(
          node.metrics().counter("tally_votes_unconfirmed_total",
                                 "Saved votes told to retry, as no stage had committed their counts.")) {}

void HeldAnswers::lead(LogIndex index) { inherited_ = reported_ = index; }

void HeldAnswers::give_up() {
  for (const auto& [shard, account] : std::exchange(accounts_, {})) {
    for (const Held& held : account.held) held.reply({}, 0s);
  }
}

HeldAnswers::Account& HeldAnswers::account_of(const LogId& shard) {
  const auto [found, added] = accounts_.try_emplace(shard);
  if (added) {
    found->second.awaited = inherited_;
    found->second.since = node_.now();
  }
  return found->second;
}

void HeldAnswers::hold(const LogId& shard, Held held) { account_of(shard).held.push_back(std::move(held)); }

LogIndex HeldAnswers::await(const LogId& shard, LogIndex index) {
  Account& account = account_of(shard);
  if (account.confirmed >= account.awaited) account.since = node_.now();
  return std::exchange(account.awaited, index);
}

void HeldAnswers::reported(LogIndex index) {
  reported_ = index;
  release();
}

void HeldAnswers::note_rise(const Poll& poll, uint64_t before, LogIndex index) {
  account_of(poll.shard).rises.push_back({poll.serial, before, reported_, index});
}

// A confirmation of all counts can end within a rise, whose votes may then have been answered.
void HeldAnswers::place(Standing& seal) {
  const Account& account = account_of(seal.poll.shard);
  const LogIndex accepted = account.accepted();
  const auto [now, reported] = state_.positions(seal.poll);
  uint64_t position = accepted <= reported_ ? reported : now;
  bool vouched = accepted >= inherited_ && position == reported;
  for (const Rise& rise : std::views::reverse(account.rises)) {
    if (rise.serial != seal.poll.serial || rise.index <= accepted) continue;
    if (rise.after >= accepted) position = rise.before;
    vouched = accepted >= inherited_ && rise.after >= accepted;
  }
  seal.flags &= ~Standing::kOrAsAnswered;
  if (position <= seal.position) return;
  seal.position = position;
  // The stage compares the reigns when it takes the lane's count.
  seal.reign = 0;
  if (!vouched) seal.flags |= Standing::kForced;
}

// One that leaves a gap is void, since the lost one before it may have had a seal.
void HeldAnswers::confirm(const tally::Reach& reach, std::optional<uint64_t> proposal) {
  Account& account = account_of(reach.pair.shard);
  if (reach.after > account.accepted() || reach.index <= account.accepted()) return;
  if (proposal) {
    account.deferred.push_back({*proposal, reach.index});
  } else if (!account.deferred.empty()) {
    account.deferred.back().index = reach.index;
  } else {
    settle(account, reach.index);
  }
}

void HeldAnswers::obeyed(uint64_t proposal, LogIndex index, const LaneOrders& orders) {
  const auto note = [&](const Poll& poll) {
    Account& account = account_of(poll.shard);
    account.ordered = index;
    for (; !account.deferred.empty() && account.deferred[0].proposal <= proposal;
         account.deferred.pop_front()) {
      settle(account, account.deferred[0].index);
    }
  };
  std::ranges::for_each(orders.seal, note, &Standing::poll);
  std::ranges::for_each(orders.audit, note, &Standing::poll);
  std::ranges::for_each(orders.expire, note);
  std::ranges::for_each(orders.forget_below, note);
  std::ranges::for_each(orders.bar, note, &Bar::poll);
  std::ranges::for_each(orders.abandon, note);
  std::ranges::for_each(orders.spill, note, &Spill::poll);
}

void HeldAnswers::settle(Account& account, LogIndex index) {
  account.confirmed = index;
  while (!account.rises.empty() && account.rises.front().index <= index) account.rises.pop_front();
  account.given_up = false;
  account.since = node_.now();
  release_timer_.set_soon();
}

void HeldAnswers::release() {
  Time next = kNever;
  for (auto& [shard, account] : accounts_) next = std::min(next, release(account));
  release_timer_.set(next);
}

// "Already counted" can rest on any earlier entry, so every unconfirmed change before a batch holds it.
Time HeldAnswers::release(Account& account) {
  for (; !account.held.empty() && account.held.front().index <= reported_; account.held.pop_front()) {
    Held& held = account.held.front();
    const bool confirmed = account.confirmed >= std::min(held.index, account.awaited);
    const Time deadline = account.since + kLongestHold;
    if (!confirmed && !state_.all_closed(held.batch.view())) {
      if (deadline > node_.now()) return deadline;
      account.given_up = true;
    }
    if (!confirmed || held.looked_up || account.ordered >= held.index) {
      withheld_ += state_.revise(held.batch.view(), confirmed, held.answers);
    }
    held.reply(std::move(held.answers), node_.now() - held.since);
  }
  return kNever;
}

bool HeldAnswers::gave_up_on(const LogId& shard) const {
  const auto found = accounts_.find(shard);
  return found != accounts_.end() && found->second.given_up;
}

size_t HeldAnswers::size() const {
  size_t batches = 0;
  for (const auto& [shard, account] : accounts_) batches += account.held.size();
  return batches;
}

}  // namespace duelcast
