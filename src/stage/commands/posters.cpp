#include "stage/commands/posters.h"

namespace duelcast::stage {
namespace {

// Twice what the platform has for its answer.
constexpr Duration kPatience = 10s;

}  // namespace

Posters::Posters(Node& node, Notifier own) : Part(node), own_(std::move(own)) {
  node.on<Post>([this](NodeId from, const Post& post) {
    const Done answer = [this, from, request = post.request](bool delivered) {
      node_.send(from, Posted{request, delivered});
    };
    own_ ? own_(post.battle, answer) : answer(false);
  });
  node.on<Posted>([this](NodeId /*from*/, const Posted& posted) {
    if (const auto asked = asked_.extract(posted.request)) asked.mapped().done(posted.delivered);
  });
}

Notifier Posters::notifier() { return own_ ? std::bind_front(&Posters::post, this) : Notifier(); }

void Posters::post(const Battle& battle, Done done) {
  const std::vector<NodeId>& members = node_.fleet().find_cell(node_.self().cell)->members;
  const size_t place = std::ranges::find(members, node_.id()) - members.begin();
  size_t& turn = battle.outcome == Outcome::pending ? feeds_turn_ : finals_turn_;
  const auto member = [&] { return members[(place + turn) % members.size()]; };
  while (member() != node_.id() && !node_.healthy(member())) ++turn;
  // Posts that fail together pass the turn on only once.
  done = [&turn, taken = turn, done = std::move(done)](bool delivered) {
    if (!delivered && turn == taken) ++turn;
    done(delivered);
  };
  if (member() == node_.id()) return own_(battle, std::move(done));
  if (next_request_ == 0) next_request_ = node_.world().random() >> 1U;
  asked_[++next_request_] = {member(), node_.now() + kPatience, std::move(done)};
  timer_.set_by(node_.now() + kPatience);
  node_.send(member(), Post{next_request_, battle});
}

void Posters::on_peer_reset(NodeId peer) {
  fail([peer](const Asked& asked) { return asked.member == peer; });
}

void Posters::fail(const std::function<bool(const Asked&)>& lost) {
  std::vector<Done> failed;
  std::erase_if(asked_, [&](const auto& entry) {
    if (lost(entry.second)) failed.push_back(entry.second.done);
    return lost(entry.second);
  });
  timer_.set(asked_.empty() ? kNever : asked_.begin()->second.deadline);
  for (const Done& done : failed) done(false);
}

}  // namespace duelcast::stage
