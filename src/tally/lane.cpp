#include "tally/lane.h"

#include "contracts/messages/vote_batch.h"
#include "tally/count_reporter.h"
#include "tally/tally.h"

namespace duelcast {
namespace {

constexpr Duration kStuckAfter = 500ms;
// The log never splits an entry, and its pulses would wait behind a larger one.
constexpr size_t kLargeEntryBytes = 64 << 10;
// The shards' counts of roster reports go with any entry, and get one of their own no more often than this.
constexpr Duration kRosterEntryGap = 1s;

}  // namespace

Lane::Lane(Node& node, Tally& tally, CountReporter& reporter, LogNumber number)
    : node_(node),
      tally_(tally),
      reporter_(reporter),
      number_(number),
      state_(node.world().random()),
      held_(node, state_),
      answered_(node.metrics().counter("tally_votes_total", "Votes decided by lanes that this node leads.")),
      shed_(node.metrics().counter("tally_votes_shed_total", "Votes told to retry by a full backlog.")),
      roster_timer_(node, [this] { tally_.gathered(0); }) {}

LogId Lane::id() const { return tally_.replica().id(number_); }

NodeId Lane::leader() const { return tally_.replica().status()[number_].leader; }

LogIndex Lane::applied() const { return tally_.replica().applied(number_); }

bool Lane::caught_up() const { return leads_ || tally_.replica().caught_up(number_); }

bool Lane::follows() const {
  return !leads_ && tally_.replica().current(number_) && leader() != NodeId::none;
}

bool Lane::committing() const {
  return leads_ && (proposals_.empty() || node_.now() - proposals_.front().made < kStuckAfter);
}

size_t Lane::backlog() const { return leads_ ? tally_.replica().backlog(number_) + batch_bytes_ : 0; }

tally::Obeyed Lane::obeyed(const LogId& shard) const {
  tally::Obeyed obeyed = state_.obeyed(shard);
  if (const auto asked = leases_.last_asked(shard)) obeyed.leased_ms_ago = (node_.now() - *asked) / 1ms;
  obeyed.roster_reports = std::max(leases_.roster_reports(shard), state_.roster_reports(shard));
  obeyed.from_backup = from_backup_ || state_.is_from_backup_for(shard);
  if (const Boot now = node_.world().boot(); now.id != 0 && now.id == last_votes_.id)
    obeyed.without_votes_ms = now.up_ms - std::min(now.up_ms, last_votes_.up_ms);
  return obeyed;
}

void Lane::admit(NodeId from, const tally::Votes& votes, std::optional<Duration> waited) {
  const auto [shard, count] = summarize(votes.batch.view());
  const auto reply = [this, from, request = votes.request, waited](std::vector<VoteAnswer> answers,
                                                                   Duration held = 0s) {
    node_.send(from, tally::Answers::of(request, std::move(answers), waited.value_or(0s) + held));
  };
  if (!leads_) return reply({});
  if (votes.lane != id()) return reply(std::vector(count, VoteAnswer{Verdict::expired}));
  if (backlog() >= kMaxBacklogBytes) {
    shed_ += count;
    return reply(std::vector(count, VoteAnswer{Verdict::retry}));
  }
  const bool waits = !waited && (briefing_.awaits(shard) || !in_touch_with(shard, node_.now()));
  if (waits && !state_.all_closed(votes.batch.view()))
    return held_.gave_up_on(shard) ? briefing_.turn_away(shard, from, votes)
                                   : briefing_.hold(shard, from, votes);
  auto parts = state_.split(votes.batch.view(), {id(), votes.round}, briefing_.unspilled(shard));
  if (parts.contains(LaneState::kNowhere)) briefing_.remind(shard, votes.batch);
  parts.empty() ? gather(shard, votes.batch, count, votes.round, votes.slow, reply)
                : forward(shard, std::move(parts), count, votes, reply);
}

void Lane::gather(const LogId& shard, Bytes batch, size_t votes, uint32_t round, bool look_up,
                  HeldAnswers::Reply reply) {
  Sender sender{std::move(reply), shard, batch, batch, votes, round};
  if (look_up) {
    sender.logged = state_.look_up(batch.view(), sender.known);
    if (!proposals_.empty() && node_.now() > proposals_.front().made + deadline::kVoteAnswer)
      leave_out_pending(sender);
    sender.logged_votes = std::ranges::count(sender.known, VoteAnswer{Verdict::retry});
  }
  batch_bytes_ += sender.logged.size();
  senders_.push_back(std::move(sender));
  tally_.gathered(votes);
}

void Lane::leave_out_pending(Sender& sender) {
  const auto note = [this](Sender& earlier) {
    if (!std::exchange(earlier.pending, true)) pending_.add(earlier.logged.view());
  };
  for (Proposal& proposal : proposals_) std::ranges::for_each(proposal.senders, note);
  std::ranges::for_each(senders_, note);
  sender.logged = pending_.sift(sender.logged.view(), sender.known, LaneState::kSpilled);
}

// What a spilled battle holds in a shut round never grows, so its other votes need no entry.
void Lane::forward(const LogId& shard, std::map<LaneState::Place, LaneState::Part> parts, size_t votes,
                   const tally::Votes& message, HeldAnswers::Reply reply) {
  const bool shared = message.spilled == 0;
  const auto whole = std::make_shared<SplitBatch>(node_, votes, parts.size(), shared, std::move(reply));
  for (auto& [place, part] : parts) {
    const auto& [lane, round] = place;
    const size_t count = part.places.size();
    const bool own = lane == id();
    const auto put = whole->await(std::move(part.places), own);
    const tally::Line line{{shard, lane}, message.spilled, round};
    if (own) {
      gather(shard, part.batch.take(), count, round, true, put);
    } else if (place == LaneState::kNowhere ||
               (shared && tally_.forwarder().is_slow(line, SplitBatch::kPatience))) {
      put(std::vector(count, VoteAnswer{Verdict::retry}), 0s);
    } else {
      tally_.forwarder().add(line, part.batch.take().view(), count, tally::Start::direct, message.slow, put);
      reporter_.note_forward();
    }
  }
}

// Orders get room that votes cannot use up. Any member knows a committed order, but only a leader that
// another epoch is over.
void Lane::take(NodeId from, const tally::Orders& orders) {
  const bool own = orders.lane == id();
  for (const Bar& bar : orders.orders.bar) {
    if (own ? state_.obeys(bar) : leads_) node_.send(from, tally::Barred{orders.lane, bar});
  }
  for (const Standing& seal : orders.orders.seal) {
    if ((seal.winners || seal.ending.taken_down) && (own ? state_.obeys(seal) : leads_))
      node_.send(from, tally::Sealed{orders.lane, seal.poll, {}, seal.ending.taken_down});
  }
  if (!own) return;
  if (!leads_) return pass_on(from, node_.pack(orders));
  if (backlog() < 2 * kMaxBacklogBytes && state_.sift(orders.orders, orders_)) tally_.gathered(0);
}

void Lane::pass_on(NodeId from, const Bytes& message) {
  const Member* sender = node_.fleet().find(from);
  const NodeId to = leader();
  if (sender != nullptr && sender->role == Role::stage && to != NodeId::none && to != node_.id())
    node_.world().send(to, message);
}

void Lane::take(const tally::Confirm::Item& item) {
  const size_t seals = orders_.seal.size();
  const bool ordered = state_.sift(item.orders, orders_);
  for (Standing& seal : std::span(orders_.seal).subspan(seals)) {
    if ((seal.flags & Standing::kOrAsAnswered) != 0) held_.place(seal);
  }
  if (ordered) tally_.gathered(0);
  held_.confirm(item.reach, ordered ? std::optional(next_proposal_) : std::nullopt);
  if (!item.unspilled) return;
  const LogId& shard = item.reach.pair.shard;
  // A stage that has no link to this member confirms through the others.
  leases_.grant_by_entry(shard, item.reach.index);
  briefing_.finish(shard, *item.unspilled);
  release(shard);
}

void Lane::renew_lease(const LogId& shard, Time asked, uint64_t roster_reports) {
  leases_.grant(shard, asked, roster_reports);
  const bool is_news =
      roster_reports != state_.roster_reports(shard) || from_backup_ || state_.is_from_backup_for(shard);
  if (leads_ && node_.format() >= 12 && is_news) {
    roster_reports_[shard] = roster_reports;
    roster_timer_.set_by(std::max(node_.now(), next_roster_entry_));
  }
  release(shard);
}

void Lane::release(const LogId& shard) {
  const auto ready = [&](const Briefing::Waiting& batch) {
    return in_touch_with(shard, batch.since) || state_.all_closed(batch.votes.batch.view());
  };
  for (const Briefing::Waiting& batch : briefing_.release(shard, ready))
    admit(batch.from, batch.votes, node_.now() - batch.since);
}

bool Lane::in_touch_with(const LogId& shard, Time when) const { return leases_.covers(shard, when); }

// A bar of nobody makes an entry, for which followers recount if the stage cannot hear this member. It also
// puts the battle among the holdings, so it expires if the shard has retired it and watches no more.
void Lane::ask_for_briefing(const Bytes& batch) {
  Poll poll;
  Vote vote;
  for (BatchReader reader(batch.view()); !reader.done();) {
    if (reader.read(poll, vote) && state_.open(poll)) orders_.bar.push_back({poll});
  }
  tally_.gathered(0);
  reporter_.report_all(*this, poll.shard);
}

// A lane that has gone back may know nothing of the battle, and reports it only once it has that bar.
void Lane::ask_for_orders(NodeId stage, const Poll& poll) {
  take(stage, tally::Orders{id(), {.bar = {{poll}}}});
  reporter_.report_all_soon(*this, poll.shard);
}

// The orders go in the first entry.
void Lane::propose() {
  std::vector<Sender> senders = std::exchange(senders_, {});
  if (!std::ranges::is_sorted(senders, {}, &Sender::round))
    std::ranges::stable_sort(senders, {}, &Sender::round);
  const auto rosters_due = [this] { return !roster_reports_.empty() && node_.now() >= next_roster_entry_; };
  bool tells_of_backup = leads_ && from_backup_ && node_.format() >= 12;
  for (auto next = senders.begin();
       next != senders.end() || !orders_.empty() || rosters_due() || tells_of_backup;) {
    if (!roster_reports_.empty()) next_roster_entry_ = node_.now() + kRosterEntryGap;
    roster_timer_.cancel();
    const uint32_t round = next != senders.end() ? next->round : 0;
    std::string entry =
        wire::encode_in(node_.format(), node_.format(),
                        tally::EntryHead{.orders = std::exchange(orders_, {}),
                                         .pause = tally_.headroom().pause_for(*this),
                                         .round = round,
                                         .reign = reign_,
                                         .wall_ms = node_.world().wall_ms(),
                                         .boot = node_.world().boot(),
                                         .roster_reports = std::exchange(roster_reports_, {}),
                                         .from_backup = std::exchange(tells_of_backup, false)});
    entry.reserve(entry.size() + std::min(batch_bytes_, 2 * kLargeEntryBytes));
    Proposal proposal{.made = node_.now(), .number = next_proposal_++};
    for (; next != senders.end() && next->round == round && entry.size() < kLargeEntryBytes; ++next) {
      entry.append(next->logged.view());
      batch_bytes_ -= next->logged.size();
      proposal.senders.push_back(std::move(*next));
    }
    proposal.index = tally_.replica().propose(number_, Bytes(std::move(entry)));
    proposals_.push_back(std::move(proposal));
  }
}

void Lane::apply(LogIndex index, const Bytes& entry) {
  const tally::EntryHead head = state_.apply(entry, answers_);
  if (head.from_backup) from_backup_ = false;
  tally_.applied(answers_.size());
  if (!answers_.empty()) last_votes_ = head.boot;
  if (proposals_.empty() || proposals_.front().index != index) return;
  tally_.committed(node_.now() - proposals_.front().made);
  leases_.note_entry(index, proposals_.front().made);
  answer(proposals_.front());
  held_.obeyed(proposals_.front().number, index, head.orders);
  // A stage that has yet to name the winners waits to hear where the seal was placed.
  for (const Standing& seal : head.orders.seal) {
    if (seal.ending.taken_down && !seal.winners) reporter_.report_all_soon(*this, seal.poll.shard);
  }
  proposals_.pop_front();
  reporter_.wake(answers_.size());
}

void Lane::answer(Proposal& proposal) {
  answered_ += answers_.size();
  auto next = answers_.begin();
  for (Sender& sender : proposal.senders) {
    const bool looked_up = !sender.known.empty();
    if (sender.pending) pending_.remove(sender.logged.view());
    // A copy of a vote that is still undecided stays kSpilled, so it comes again and gets an entry of its
    // own.
    std::vector<VoteAnswer> since;
    if (std::ranges::count(sender.known, LaneState::kSpilled) > 0)
      since = state_.foresee(sender.batch.view());
    for (size_t place = 0; place < sender.known.size(); ++place) {
      VoteAnswer& answer = sender.known[place];
      if (answer == VoteAnswer{Verdict::retry}) {
        answer = *next++;
      } else if (answer == LaneState::kSpilled && since[place].verdict != Verdict::retry) {
        answer = since[place];
      }
    }
    if (!looked_up) {
      sender.known.assign(next, next + static_cast<ptrdiff_t>(sender.logged_votes));
      next += static_cast<ptrdiff_t>(sender.logged_votes);
    }
    if (std::ranges::count(sender.known, LaneState::kSpilled) > 0) {
      if (looked_up) pending_.note_returned(sender.batch.view(), sender.known);
      sender.reply({}, 0s);
      continue;
    }
    held_.hold(sender.shard, {.index = proposal.index,
                              .looked_up = looked_up,
                              .batch = std::move(sender.batch),
                              .answers = std::move(sender.known),
                              .reply = std::move(sender.reply),
                              .since = node_.now()});
  }
}

// A snapshot does not say whether it covers an election by all.
void Lane::restore(std::vector<Bytes> pieces) {
  state_.restore(pieces);
  last_votes_ = {};
  founded_ = true;
  briefing_.doubt();
}

void Lane::on_reopened(bool from_backup) {
  from_backup_ |= from_backup;
  if (std::exchange(founded_, true)) briefing_.doubt();
}

void Lane::on_lead() {
  leads_ = true;
  reign_ = static_cast<uint32_t>(node_.world().random()) | 1U;
  state_.track_changes(true);
  // The last leader may have committed votes that it never reported.
  held_.lead(applied());
  reporter_.report_all(*this);
  if (from_backup_) tally_.gathered(0);
}

void Lane::on_follow() {
  leads_ = false;
  state_.track_changes(false);
  held_.give_up();
  briefing_.give_up();
  proposals_.push_back({.senders = std::exchange(senders_, {})});
  for (const Proposal& proposal : std::exchange(proposals_, {})) {
    for (const Sender& sender : proposal.senders) sender.reply({}, 0s);
  }
  batch_bytes_ = 0;
  pending_ = {};
  orders_ = {};
  roster_reports_.clear();
}

}  // namespace duelcast
