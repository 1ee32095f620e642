#include "ingest/call/switchboard.h"

#include "contracts/model/caller_room.h"

namespace duelcast::call {
namespace {

// Her pages, and the dials that she has given up.
constexpr size_t kCallersPerHost = 4;
// Callers move within a second of being told to.
constexpr Duration kTimeToMove = 3s;

}  // namespace

Switchboard::Switchboard(Node& node, Leaders& leaders, ingest::Gate& gate, OpenLine open_line)
    : Part(node),
      gate_(gate),
      open_line_(std::move(open_line)),
      refused_(node.metrics().counter("call_refused_total", "Dials that were turned away at the door")),
      packets_(node.metrics().counter("call_packets_total", "Packets that callers here have had passed on")),
      stage_(node, leaders, *this) {
  gate.watch([this] { review_all(); });
  node.on<Dial>([this](NodeId edge, const Dial& dial) { take(edge, dial); });
  node.on<Ask>([this](NodeId edge, const Ask& ask) { take(edge, ask); });
  const auto take_each = [this](NodeId from, const auto& batch) {
    for (const auto& item : batch.items) std::visit([&](const auto& each) { this->take(from, each); }, item);
  };
  node.on<Notices>(take_each);
  node.on<Talk>(take_each);
  node.metrics().gauge("call_callers", "Connections in hosts' calls", [this] { return connections(); });
  node.metrics().gauge("call_caller_limit", "The most that it takes", [this] { return room(); });
}

void Switchboard::on_drain() { leave_by_ = node_.now() + kTimeToMove; }

bool Switchboard::drained() const { return callers_.empty() || node_.now() >= leave_by_; }

size_t Switchboard::room() const { return open_line_ ? caller_room(node_.world().cores()) : 0; }

Secret Switchboard::add(NodeId edge, const Dial& dial, ingest::Pass pass, OpenLine open_line) {
  Caller::Owner& owner = *this;
  auto caller = std::make_unique<Caller>(node_, owner, edge, dial, std::move(pass), std::move(open_line));
  const Secret secret = caller->secret();
  callers_.emplace(secret, std::move(caller));
  return secret;
}

Secret Switchboard::add_stand_in(const Grant& grant, const BattleId& battle, OpenLine open_line) {
  return add(NodeId::none, {.battle = battle}, {grant}, std::move(open_line));
}

Caller* Switchboard::find(const Secret& secret) const {
  const auto found = callers_.find(secret);
  return found == callers_.end() || found->second->has_ended() ? nullptr : found->second.get();
}

void Switchboard::take(NodeId edge, const Dial& dial) {
  try {
    if (!open_line_) throw Refusal(Code::unsupported, "no ingest node has a call_port");
    ingest::Pass pass = gate_.admit_caller(dial, connections(), room());
    if (pass.grant) make_way_for(*pass.grant);
    add(edge, dial, std::move(pass), open_line_);
  } catch (const Refusal& refusal) {
    ++refused_;
    node_.send(edge, Answer{dial.request, refusal.error()});
  }
}

size_t Switchboard::connections() const {
  return std::ranges::count_if(
      callers_, [](const auto& each) { return !each.second->has_ended() && !each.second->is_stand_in(); });
}

// A dial that waits goes before a connection that stands, and that before the one that is heard.
void Switchboard::make_way_for(const Grant& grant) {
  const uint64_t host = ingest::host_key(grant);
  std::vector<Caller*> hers;
  for (const auto& [secret, caller] : callers_) {
    if (caller->grant() && !caller->has_ended() && !caller->is_stand_in() &&
        ingest::host_key(*caller->grant()) == host)
      hers.push_back(caller.get());
  }
  if (hers.size() < kCallersPerHost) return;
  const auto worth = [](const Caller* caller) {
    return std::tuple(caller->speaks(), caller->is_connected(), caller->dialled());
  };
  // The code sends the dial to no other node, and does not tell her page of another device.
  std::ranges::min(hers, {}, worth)
      ->end({Code::rate_limited, "this host has too many connections to the call"});
}

void Switchboard::take(NodeId edge, const Ask& ask) {
  if (Caller* caller = find(ask.secret)) return caller->take(edge, ask);
  node_.send(edge, Answer{ask.request, {Code::not_found, "the connection has ended"}});
}

void Switchboard::take(NodeId from, const auto& notice) {
  const auto found = battles_.find(notice.battle);
  if (found != battles_.end()) found->second.circle->take(from, notice);
}

void Switchboard::take(NodeId /*from*/, const Said& said) {
  // News that came just before the packet may bar it, or let it through.
  if (unreviewed_.contains(said.battle)) review();
  const auto found = battles_.find(said.battle);
  if (found == battles_.end() || found->second.circle->battle() == nullptr || said.voice == 0) return;
  for (Caller* caller : found->second.callers) caller->hear(said);
}

void Switchboard::take(NodeId /*from*/, const Wished& wished) {
  const auto found = battles_.find(wished.battle);
  if (found == battles_.end()) return;
  for (Caller* caller : found->second.callers) caller->heed(wished.voice, wished.wish);
}

void Switchboard::pass_on(Circle& circle, const Said& said) {
  if (circle.battle() == nullptr) return;
  ++packets_;
  for (Caller* caller : battles_.at(circle.id()).callers) caller->hear(said);
  circle.spread(said);
}

void Switchboard::pass_back(const Circle& circle, const Circle::Speaker& speaker, const Wish& wish) {
  const Wished wished{circle.id(), speaker.voice, wish};
  speaker.node == node_.id() ? take(node_.id(), wished) : talk_.send(speaker.node, wished);
}

std::shared_ptr<Circle> Switchboard::circle_of(const BattleId& battle) {
  Entry& entry = battles_[battle];
  if (!entry.circle) entry.circle = std::make_shared<Circle>(surroundings_, battle);
  return entry.circle;
}

void Switchboard::on_watched(const BattleId& id, const Result<BattlePtr>& battle) {
  if (const auto found = battles_.find(id); found != battles_.end()) found->second.circle->on_watched(battle);
}

void Switchboard::review_soon(const BattleId& battle) {
  unreviewed_.insert(battle);
  review_.set_soon();
}

void Switchboard::review_all() {
  for (const auto& [battle, entry] : battles_) review_soon(battle);
}

void Switchboard::review() {
  while (!unreviewed_.empty()) {
    const auto found = battles_.find(unreviewed_.extract(unreviewed_.begin()).value());
    if (found == battles_.end()) continue;
    auto& [circle, callers] = found->second;
    callers.clear();
    std::vector<Voice> voices;
    for (const auto& [secret, caller] : callers_) {
      if (&caller->circle() != circle.get()) continue;
      caller->check_seat();
      if (&caller->circle() != circle.get() || caller->has_ended()) continue;
      callers.push_back(caller.get());
      if (auto voice = caller->voice()) voices.push_back(std::move(*voice));
    }
    circle->set_own_voices(std::move(voices));
    for (Caller* caller : callers) caller->route();
  }
  std::erase_if(callers_, [](const auto& each) { return each.second->has_ended(); });
  std::erase_if(battles_, [](const auto& each) {
    const bool is_unused = each.second.circle.use_count() == 1;
    if (is_unused) each.second.circle->leave();
    return is_unused;
  });
}

}  // namespace duelcast::call
