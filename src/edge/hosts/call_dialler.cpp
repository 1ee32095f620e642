#include "edge/hosts/call_dialler.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include "contracts/placement/homes.h"

namespace duelcast::call {
namespace {

constexpr Duration kLongestWait = Ask::kHeld + 2s;
constexpr size_t kMostRequests = 10'000;

Error no_node() { return {Code::unsupported, "this fleet has no ingest node, which WebRTC needs"}; }

}  // namespace

std::string to_text(const Id& id) { return absl::BytesToHexString(wire::encode(id)); }

Id parse_id(std::string_view text) {
  if (text.size() != 2 * sizeof(Id) || !std::ranges::all_of(text, absl::ascii_isxdigit))
    throw Refusal(Code::malformed, "a connection's ID has 40 hex digits");
  return wire::decode<Id>(absl::HexStringToBytes(std::string(text)));
}

Dialler::Request::Request(Dialler& dialler, uint64_t number, Answered reply)
    : answered(std::move(reply)), deadline(dialler.node_, [&dialler, number] {
        dialler.finish({number, silent_node()});
      }) {
  deadline.set_in(kLongestWait);
}

Dialler::Dialler(Node& node) : Part(node) {
  node.on<Answer>([this](NodeId from, const Answer& answer) { take(from, answer); });
}

void Dialler::dial(const Dial& dial, NodeId avoided, Answered answered) {
  std::vector<NodeId> nodes = nodes_for(dial.battle);
  std::ranges::stable_partition(nodes, [avoided](NodeId id) { return id != avoided; });
  start(dial, nodes, no_node(), std::move(answered));
}

void Dialler::publish(const Publish& publish, uint64_t host, Answered answered) {
  start(publish, nodes_for({.nonce = host}), no_node(), std::move(answered));
}

std::vector<NodeId> Dialler::nodes_for(const BattleId& battle) const {
  const Homes& homes = node_.fleet().homes();
  const size_t regions = homes.regions().size();
  std::vector<NodeId> nodes;
  for (size_t step = 0; step < regions; ++step) {
    const RegionNumber region = (homes.region_of(node_.id()) + step) % regions;
    std::ranges::copy(homes.ranked_in(region, battle, Role::ingest, 1 + Homes::kNeighbours),
                      std::back_inserter(nodes));
  }
  return nodes;
}

void Dialler::add(uint64_t number, Bytes message, const std::vector<NodeId>& nodes, Answered answered) {
  if (requests_.size() >= kMostRequests) throw Refusal(Code::overloaded, "too many calls wait here");
  Request& request = requests_.try_emplace(number, *this, number, std::move(answered)).first->second;
  request.message = std::move(message);
  request.untried.assign(nodes.rbegin(), nodes.rend());
}

void Dialler::try_next(uint64_t number, const Error& refusal) {
  Request& request = requests_.at(number);
  if (!is_transient(request.refusal.code)) request.refusal = refusal;
  if (std::erase_if(request.untried, [this](NodeId id) { return !node_.healthy(id); }) > 0)
    request.refusal = silent_node();
  if (request.untried.empty()) return finish({number, request.refusal});
  request.asked = request.untried.back();
  request.untried.pop_back();
  node_.world().send(request.asked, request.message);
}

void Dialler::take(NodeId from, const Answer& answer) {
  const auto found = requests_.find(answer.request);
  // A connection whose answer nobody gets soon ends by itself.
  if (found == requests_.end() || found->second.asked != from) return;
  // A host who dials too often must not go on to the other nodes.
  const Code code = answer.error.code;
  const bool is_of_that_node =
      code == Code::unsupported || (is_transient(code) && code != Code::rate_limited);
  is_of_that_node ? try_next(answer.request, answer.error) : finish(answer);
}

void Dialler::finish(const Answer& answer) {
  const auto request = requests_.extract(answer.request);
  request.mapped().answered(request.mapped().asked, answer);
}

void Dialler::on_peer_health(NodeId peer) {
  if (!node_.healthy(peer)) on_peer_reset(peer);
}

void Dialler::on_peer_reset(NodeId peer) {
  std::vector<uint64_t> lost;
  for (const auto& [number, request] : requests_) {
    if (request.asked == peer) lost.push_back(number);
  }
  for (const uint64_t number : lost) try_next(number, silent_node());
}

}  // namespace duelcast::call
