#include "common/keys/key_inquiry.h"

#include "contracts/placement/homes.h"

namespace duelcast {
namespace {

constexpr Duration kBetweenRounds = 50ms;
constexpr Duration kLongestRound = 1s;

// The nearest stage cell that does not lie wholly on the node's own machine, whose file is the one in doubt.
std::vector<NodeId> witnesses_of(const Node& node) {
  const Homes& homes = node.fleet().homes();
  const MachineNumber own = homes.machine_of(node.id());
  std::vector<NodeId> members;
  for (const CellNumber cell : homes.cells_near(own, Role::stage)) {
    members = node.fleet().find_cell(cell)->members;
    if (std::ranges::any_of(members, [&](NodeId member) { return homes.machine_of(member) != own; })) break;
  }
  return members;
}

}  // namespace

KeyWitness::KeyWitness(Node& node, const Keys& keys) : names_(names_of(keys)) {
  node.on<AskKeys>([this, &node](NodeId from, const AskKeys& ask) {
    node.send(from, KeysTold{ask.round, names_});
  });
}

KeyInquiry::KeyInquiry(Node& node)
    : node_(node), next_round_(node, [this] { begin_round(); }), round_over_(node, [this] { settle(true); }) {
  node.on<KeysTold>([this](NodeId from, KeysTold told) { take(from, std::move(told)); });
}

void KeyInquiry::judge(const UnknownKey& key, std::function<void(const Error&)> reply) {
  if (node_.format() < AskKeys::kSince) return reply(key.error());
  waiting_.push_back({key.name(), key.error(), std::move(reply)});
  if (asked_.empty()) next_round_.set_by(std::max(node_.now(), next_round_from_));
}

void KeyInquiry::begin_round() {
  asked_ = std::exchange(waiting_, {});
  answers_.clear();
  ++round_;
  next_round_from_ = node_.now() + kBetweenRounds;
  round_over_.set_in(kLongestRound);
  const std::vector<NodeId> members = witnesses_of(node_);
  majority_ = members.size() / 2 + 1;
  for (const NodeId member : members) node_.send(member, AskKeys{round_});
}

void KeyInquiry::take(NodeId from, KeysTold told) {
  if (told.round != round_ || asked_.empty()) return;
  answers_[from] = std::move(told.names);
  settle(false);
}

void KeyInquiry::settle(bool is_over) {
  std::vector<Case> cases = std::exchange(asked_, {});
  std::vector<Case> decided;
  for (Case& each : cases) {
    const auto having = static_cast<size_t>(std::ranges::count_if(
        answers_, [&](const auto& answer) { return std::ranges::count(answer.second, each.name) > 0; }));
    const bool is_wrong = answers_.size() - having >= majority_;
    if (!is_wrong && having < majority_ && !is_over) {
      asked_.push_back(std::move(each));
      continue;
    }
    if (!is_wrong) {
      each.refusal = {Code::unavailable,
                      having > 0
                          ? "this edge's fleet file lacks that key, though other machines' files have it"
                          : "this edge's fleet file lacks that key, and no stage cell says if it is new"};
    }
    decided.push_back(std::move(each));
  }
  if (asked_.empty()) round_over_.cancel();
  if (asked_.empty() && !waiting_.empty()) next_round_.set(std::max(node_.now(), next_round_from_));
  // A reply may bring the connection's next request.
  for (const Case& each : decided) each.reply(each.refusal);
}

}  // namespace duelcast
