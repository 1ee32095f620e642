#include "tally/lane.h"

#include "contracts/messages/vote_batch.h"
#include "tally/count_reporter.h"
#include "tally/tally.h"
#include "tally/thaw.h"

namespace duelcast {
namespace {

constexpr Duration kStuckAfter = 500ms;

tally::EntryHead read_head(uint8_t format, wire::Reader& reader) {
  if (format == 1) return frozen::thaw(reader.get<frozen::format1::LaneHead>());
  if (format == 2) return frozen::thaw(reader.get<frozen::format2::LaneHead>());
  if (format == 3) return frozen::thaw(reader.get<frozen::format3::LaneHead>());
  invariant(format == tally::kFormat, "this release can read the lane's log");
  return reader.get<tally::EntryHead>();
}

}  // namespace

Lane::Lane(Node& node, Tally& tally, CountReporter& reporter, LogNumber number)
    : node_(node),
      tally_(tally),
      reporter_(reporter),
      number_(number),
      state_(node.world().random()),
      held_(node, state_),
      answered_(node.metrics().counter("tally_votes_total", "Votes decided by lanes that this node leads.")),
      shed_(node.metrics().counter("tally_votes_shed_total", "Votes told to retry by a full backlog.")) {}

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

void Lane::take(NodeId from, const tally::Votes& votes) {
  const BatchSummary summary = summarize(votes.batch.view());
  const size_t count = summary.votes;
  const auto answer_all = [&](Verdict verdict) {
    node_.send(from, tally::Answers{votes.request, std::vector(count, VoteAnswer{verdict})});
  };
  if (!leads_) return node_.send(from, tally::Answers{votes.request});
  if (votes.lane != id()) return answer_all(Verdict::expired);
  if (backlog() >= kMaxBacklogBytes) {
    shed_ += count;
    return answer_all(Verdict::retry);
  }
  Sender sender{from, votes.request, summary.shard, votes.batch, votes.batch, count};
  if (votes.slow) {
    sender.logged = state_.look_up(votes.batch.view(), sender.known);
    sender.logged_votes = std::ranges::count(sender.known, Verdict::retry, &VoteAnswer::verdict);
  }
  batch_bytes_ += sender.logged.size();
  senders_.push_back(std::move(sender));
  tally_.gathered(count);
}

// Orders get room that votes cannot use up.
void Lane::take(NodeId from, const tally::Orders& orders) {
  for (const Bar& bar : orders.orders.bar) {
    if (leads_ && (orders.lane != id() || state_.obeys(bar)))
      node_.send(from, tally::Barred{orders.lane, bar});
  }
  if (!leads_ || orders.lane != id() || backlog() >= 2 * kMaxBacklogBytes) return;
  if (state_.sift(orders.orders, orders_)) tally_.gathered(0);
}

void Lane::take(const tally::Confirm::Item& item) {
  const bool ordered = state_.sift(item.orders, orders_);
  if (ordered) tally_.gathered(0);
  held_.confirm(item.reach, ordered ? std::optional(next_proposal_) : std::nullopt);
}

void Lane::propose() {
  if (senders_.empty() && orders_.empty()) return;
  std::string entry =
      wire::encode(tally::kFormat, tally::EntryHead{tally_.share(), std::exchange(orders_, {})});
  entry.reserve(entry.size() + std::exchange(batch_bytes_, 0));
  for (const Sender& sender : senders_) entry.append(sender.logged.view());
  const LogIndex index = tally_.replica().propose(number_, Bytes(std::move(entry)));
  proposals_.push_back({index, node_.now(), std::exchange(senders_, {}), next_proposal_++});
}

void Lane::apply(LogIndex index, const Bytes& entry) {
  wire::Reader reader(entry);
  const auto format = reader.get<uint8_t>();
  const tally::EntryHead head = read_head(format, reader);
  answers_.clear();
  state_.bar(head.orders.bar);
  state_.count(format <= 3 ? frozen::thaw_votes(reader.rest()).view() : reader.rest(), head.share, answers_);
  state_.obey(head.orders);
  tally_.applied(answers_.size());
  if (proposals_.empty() || proposals_.front().index != index) return;
  tally_.committed(node_.now() - proposals_.front().made);
  answer(proposals_.front());
  held_.obeyed(proposals_.front().number, index, head.orders);
  proposals_.pop_front();
  reporter_.wake(answers_.size());
}

void Lane::answer(Proposal& proposal) {
  answered_ += answers_.size();
  auto next = answers_.begin();
  for (Sender& sender : proposal.senders) {
    const bool looked_up = !sender.known.empty();
    for (VoteAnswer& answer : sender.known) {
      if (answer.verdict == Verdict::retry) answer = *next++;
    }
    if (!looked_up) {
      sender.known.assign(next, next + static_cast<ptrdiff_t>(sender.logged_votes));
      next += static_cast<ptrdiff_t>(sender.logged_votes);
    }
    held_.hold(sender.shard, {.index = proposal.index,
                              .looked_up = looked_up,
                              .to = sender.node,
                              .batch = std::move(sender.batch),
                              .answers = {sender.request, std::move(sender.known)}});
  }
}

void Lane::on_lead() {
  leads_ = true;
  state_.track_changes(true);
  // The last leader may have committed votes that it never reported.
  held_.lead(applied());
  reporter_.report_all(*this);
}

void Lane::on_follow() {
  leads_ = false;
  state_.track_changes(false);
  held_.give_up();
  proposals_.push_back({.senders = std::exchange(senders_, {})});
  for (const Proposal& proposal : std::exchange(proposals_, {})) {
    for (const Sender& sender : proposal.senders) node_.send(sender.node, tally::Answers{sender.request});
  }
  batch_bytes_ = 0;
  orders_ = {};
}

}  // namespace duelcast
