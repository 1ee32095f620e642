#include "stand_in.h"

#include <boost/asio/post.hpp>

#include "base/hash.h"

namespace duelcast::bench {
namespace {

constexpr Duration kStep = 10ms;
constexpr size_t kStepsToJoin = 1s / kStep;
// The last ping of a crowd goes with each viewer's next segment.
constexpr size_t kStepsToAnswer = 250ms / kStep;
constexpr Duration kRound = 500ms;

net::LinkConfig links_of(const FleetFile& file) {
  net::LinkConfig config{.secret = file.secrets.node};
  for (const NodeEntry& node : file.nodes)
    config.endpoints[node.member.id()] = {boost::asio::ip::make_address(node.address), node.link_port};
  return config;
}

}  // namespace

class StandIn::Life {
 public:
  Life(StandIn& edge, Battles::Held copy, size_t voters)
      : battle(copy->battle->id),
        reporter(edge.world_.node(), edge.battles_, battle, [this] { return summary_; }),
        edge_(edge),
        copy_(std::move(copy)),
        all_(voters) {
    step_.set_soon();
  }

  void answer(const calls::Call& call, calls::Mark& mark) {
    if (node_.now() < hear_from_) hear_from_ = call.time_of(call.hear_from, node_.now());
    if (!step_.pending()) step_.set(hear_from_);
    if (auto report = reporter.overdue()) mark.reports.push_back(std::move(*report));
  }
  void hand_on(size_t movers, Life& to) {
    for (size_t place = StandIn::kSilent; place < StandIn::kSilent + movers; ++place) {
      auto& [name, entry] = voters_.at(place);
      entry.flags |= roster::Entry::kSingled;
      to.take_over(name, entry, {reporter.life(), entry.visits[0].number});
      entry.state = roster::Entry::State::silent;
      entry.heard = entry.missed = {reporter.stamp_of(node_.now()).count()};
      reporter.note(name, entry, 0us);
    }
  }
  bool is_over() const { return copy_->battle->phase != Phase::voting; }

  BattleId battle;
  RosterReporter reporter;

 private:
  using Standing = RosterReporter::Standing;

  void step() {
    if (voters_.size() < all_) return join_some();
    summary_.past_taps = true;
    // Neighbours in number answer at different times.
    for (size_t at = StandIn::kSilent + answer_steps_; at < voters_.size() && summary_.busy;
         at += kStepsToAnswer)
      hear(at);
    summary_.busy = ++answer_steps_ < kStepsToAnswer;
    reporter.note(0us);
    step_.set_in(summary_.busy ? kStep : kRound);
  }

  void join_some() {
    // The first voter's report goes at once.
    const size_t more = voters_.empty() ? 1 : std::min(all_ / kStepsToJoin + 1, all_ - voters_.size());
    for (size_t each = 0; each < more; ++each) {
      const roster::Name name = mix64(reporter.life(), voters_.size());
      const roster::Number number = reporter.restate(0, Standing::open);
      const roster::Entry entry{.state = roster::Entry::State::here,
                                .flags = roster::Entry::kTraceable,
                                .runs = 1,
                                .came = {reporter.stamp_of(node_.now()).count()},
                                .visits = {{.id = mix64(name, 1) >> 16U, .counted = true, .number = number}}};
      voters_.emplace_back(name, entry);
      summary_.began = voters_.size();
      reporter.note_audience(voters_.size());
      reporter.note(name, entry, 0us);
    }
    reporter.note(0us);
    reporter.await(reporter.next(), [&edge = edge_, more, came = node_.now()](bool /*saved*/) {
      edge.longest_wait_ = std::max(edge.longest_wait(), edge.world_.now() - came);
      edge.enrolled_ += more;
    });
    if (voters_.size() < all_) step_.set_in(kStep);
  }

  void take_over(roster::Name name, roster::Entry entry, const roster::Pass& pass) {
    entry.flags |= roster::Entry::kResumed;
    entry.came = entry.pictured = {reporter.stamp_of(node_.now()).count()};
    entry.visits[0].number = reporter.take_over(pass, 0);
    voters_.emplace_back(name, entry);
    reporter.note(name, entry, 0us);
  }

  void hear(size_t place) {
    auto& [name, entry] = voters_[place];
    if (!entry.connected()) return;
    reporter.restate(entry.visits[0].number, Standing::heard);
    entry.state = roster::Entry::State::answered;
    entry.flags |= roster::Entry::kThrough;
    entry.cleared = entry.signed_off = 1;
    entry.visits[0].state = roster::Visit::State::signed_off;
    ++summary_.signed_off;
    reporter.note_answer(name, entry, 0us);
  }

  StandIn& edge_;
  Node& node_ = edge_.world_.node();
  Battles::Held copy_;
  size_t all_;
  std::vector<std::pair<roster::Name, roster::Entry>> voters_;
  roster::Summary summary_{.busy = true};
  Time hear_from_ = kNever;
  size_t answer_steps_ = 0;
  Timer step_{node_, [this] { step(); }};
};

StandIn::StandIn(const FleetFile& file, const NodeEntry& self)
    : world_(file.fleet(), self.member.id(), links_of(file)),
      post_(world_.node(), [this](const auto& from, const calls::Call& call) { answer(from, call); }, {}) {
  world_.node().on<stage::RosterReplies>([this](NodeId /*from*/, const stage::RosterReplies& replies) {
    lives_.remove_if(std::mem_fn(&Life::is_over));
    for (const auto& item : replies.items) {
      for (Life& life : lives_) life.reporter.take(std::get<0>(item));
    }
  });
  thread_ = std::jthread([this] { world_.run(); });
}

StandIn::~StandIn() { world_.stop(); }

void StandIn::join(const BattleId& battle, size_t lives, size_t voters_each) {
  boost::asio::post(world_.io(), [=, this] {
    battles_.get(battle, nullptr, {}, [=, this](const Result<Battles::Held>& copy) {
      if (!copy) return join(battle, lives, voters_each);
      for (size_t life = 0; life < lives; ++life) lives_.emplace_back(*this, *copy, voters_each);
    });
  });
}

void StandIn::hand_on(size_t movers_each) {
  boost::asio::post(world_.io(), [=, this] {
    Life* from = &lives_.back();
    for (Life& to : lives_) std::exchange(from, &to)->hand_on(movers_each, to);
  });
}

void StandIn::answer(const CallPost::Address& from, const calls::Call& call) {
  calls::Mark mark{.battle = call.battle,
                   .leader = call.leader,
                   .echo = call.stamp,
                   .settled = call.stamp,
                   .well = true,
                   .has_voters = true};
  for (Life& life : lives_) {
    if (life.battle == call.battle) life.answer(call, mark);
  }
  post_.send(from, std::move(mark));
}

}  // namespace duelcast::bench
