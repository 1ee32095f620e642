#include "edge/edge.h"

#include "delivery/subscriber.h"
#include "edge/bulk_votes.h"
#include "edge/directions.h"
#include "edge/fetches.h"
#include "edge/isolation.h"
#include "edge/viewer.h"
#include "stage/feed_forwarder.h"

namespace duelcast {

struct Edge::Parts {
  explicit Parts(Node& node) : node(node) {}

  void refuse_if_unfit() const {
    if (audience.draining()) throw Refusal(Code::draining, "this edge is draining: use another");
    if (isolation.cut_off()) throw Refusal(Code::unavailable, Isolation::kCause);
  }

  double load() const {
    return audience.draining() || isolation.cut_off() ? EdgeLoads::kClosed : audience.load();
  }

  Node& node;
  Leaders leaders{node};
  Battles battles{node, leaders};
  Voting voting{node, leaders, battles};
  BulkVotes bulk{node, voting, isolation};
  FeedForwarder feeds{node, leaders};
  delivery::Subscriber subscriber{node};
  Fetches fetches{node, battles, subscriber.streams()};
  Directions directions{node, [this] { return load(); }};
  Audience audience{node, battles, voting, subscriber.streams(), directions};
  Isolation isolation{node, [this] {
                        audience.dismiss(Code::unavailable);
                        feeds.dismiss(Code::unavailable, Isolation::kCause, isolation.other_edges());
                      }};
};

Edge::Edge(Node& node) : parts_(std::make_unique<Parts>(node)) {}

Edge::~Edge() = default;

std::unique_ptr<Session> Edge::open_viewer(Socket& socket, Grant grant) {
  parts_->refuse_if_unfit();
  return std::make_unique<Viewer>(parts_->audience, socket, std::move(grant));
}

std::unique_ptr<Session> Edge::open_host(Socket& socket, Grant grant) {
  parts_->refuse_if_unfit();
  return parts_->feeds.open(socket, std::move(grant));
}

std::unique_ptr<Session> Edge::open_bulk(Socket& socket) {
  parts_->refuse_if_unfit();
  return parts_->bulk.open(socket);
}

void Edge::count_connections(size_t in_use, size_t most, double handshake_share) {
  parts_->audience.count_connections(in_use, most, handshake_share);
}

StageClient& Edge::stage() { return parts_->battles.stage(); }

void Edge::mint(const std::optional<BattleId>& after, Reply<BattleId> reply) {
  const BattleId before = after.value_or(BattleId{{}, parts_->node.world().random()});
  const auto home = parts_->directions.home_after(before);
  stage().mint(parts_->node.fleet().homes().nonce_at(home, parts_->node.world().random()), std::move(reply));
}

void Edge::battle(const BattleId& id, const Grant* grant, Battles::Test test, Reply<BattlePtr> reply) {
  parts_->battles.get(id, grant, std::move(test),
                      [reply = std::move(reply)](const Result<Battles::Held>& copy) {
                        reply(copy ? Result<BattlePtr>((*copy)->battle) : Result<BattlePtr>(copy.error()));
                      });
}

std::vector<std::string> Edge::find_edges(const BattleId& id, bool for_host) {
  return for_host ? parts_->directions.for_host(id) : parts_->directions.for_viewer(id);
}

bool Edge::admit_vote(const Grant& grant, const BattleId& id, const VoteId& vote) {
  const bool admitted = parts_->audience.allowance.admit(grant.token, id, vote);
  if (!admitted) ++parts_->audience.counters.limited;
  return admitted;
}

void Edge::vote(const BattleId& id, const Vote& vote, std::function<void(VoteAnswer)> answered) {
  parts_->voting.cast(
      id, nullptr, {&vote, 1},
      [answered = std::move(answered)](std::span<const VoteAnswer> answers) { answered(answers[0]); });
}

void Edge::fetch(const Rendition& rendition, std::optional<Index> index, Reply<Fetched> reply) {
  parts_->fetches.fetch(rendition, index, std::move(reply));
}

void Edge::audit(const Rendition& rendition, Index index, size_t mixer_rank, Reply<Fetched> reply) {
  parts_->fetches.audit(rendition, index, mixer_rank, std::move(reply));
}

}  // namespace duelcast
