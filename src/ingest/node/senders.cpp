#include "ingest/node/senders.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "common/feeds/sender_cost.h"

namespace duelcast::ingest {
namespace {

// The log has at most one line about refusals in this time.
constexpr Duration kRefusalRest = 1s;
// How long a stopping node keeps hosts on air. It must exit within 10 s.
constexpr Duration kTimeToMove = 9s;
// Of one host's senders with a picture. Each costs a source, but one that is disconnected only dials again.
constexpr size_t kMostOffAir = 4;

bool has_successor(const Node& node) {
  return std::ranges::any_of(node.fleet().members(), [&](const auto& each) {
    return each.first != node.id() && each.second.role == Role::ingest && !each.second.draining;
  });
}

}  // namespace

Senders::Senders(Node& node, Keys keys)
    : Part(node),
      refused_(node.metrics().counter("ingest_refused_total", "Senders that were turned away at the door")),
      failed_(node.metrics().counter("ingest_failed_total", "Senders whose stream could not be used")),
      gate_(node, time_, reach_, std::move(keys)),
      desk_(
          node, lines_,
          [this](seats::Key host, const BattleId& battle) {
            for (Sender* sender : senders_of(host)) offer(*sender, battle);
          },
          [this](seats::Key host, const Devices& known) {
            for (Sender* sender : senders_of(host)) sender->learn(known);
          }) {
  Metrics& metrics = node.metrics();
  metrics.gauge("ingest_senders", "Hosts who are connected", [this] { return hosts().size(); });
  metrics.gauge("ingest_sender_limit", "The most that it takes", [this] { return room(); });
  metrics.gauge("ingest_senders_on_air", "Those who feed a battle",
                [this] { return std::ranges::count_if(senders_, &Sender::on_air); });
  gate_.watch([this] { on_gate_change(); });
  on_gate_change();
  tick();
}

void Senders::on_gate_change() {
  draining_since_ = gate_.draining() ? std::min(draining_since_, node_.now()) : kNever;
  for (const auto& sender : senders_) {
    if (const auto why = gate_.objection({sender->grant()}, false)) sender->end(*why);
  }
  inform_gate();
}

Grant Senders::admit(std::string_view token) {
  inform_gate();
  try {
    return gate_.admit_sender(token);
  } catch (const Refusal& refusal) {
    note_refusal(refusal.what());
    throw;
  }
}

void Senders::take(Grant admitted, SenderProtocol protocol, std::unique_ptr<ChunkSource> source) {
  gate_.confirm_sender(admitted);
  spdlog::info("host {} has connected", admitted.host);
  Sender& sender = *senders_.emplace_back(
      std::make_unique<Sender>(surroundings_, std::move(admitted), protocol, std::move(source)));
  sender.start();
  look_for_battles(sender);
  limit_senders_of(host_key(sender.grant()));
  inform_gate();
}

std::vector<BattleId> Senders::battles_of(const ChunkSource* source) const {
  const auto found = std::ranges::find(senders_, source, &Sender::source);
  if (found == senders_.end()) return {};
  std::vector<BattleId> battles = (*found)->battles();
  std::erase_if(battles, [&](const BattleId& battle) { return !(*found)->airs_in(battle); });
  return battles;
}

void Senders::note_refusal(const std::string& why) {
  ++refused_;
  if (node_.now() < refusal_logged_ + kRefusalRest) return;
  refusal_logged_ = node_.now();
  spdlog::info("refused a sender: {}", why);
}

void Senders::on_drain() {
  leave_by_ = node_.now() + (has_successor(node_) ? kTimeToMove : 0s);
  gate_.shut();
  tick();
  for (const auto& sender : senders_) sender->ask_to_move();
  last_call_.set(leave_by_);
}

std::string Senders::waiting_for() const {
  if (node_.self().draining) return "the end of its draining";
  if (reach_.cut_off()) return "a way to a stage that other ingest nodes reach";
  return hosts().size() >= room() ? "room for another sender" : "";
}

uint64_t Senders::load_of(const BattleId& battle) const {
  return std::ranges::count_if(senders_, [&](const auto& sender) { return sender->feeds(battle); });
}

// A newcomer may have to be transcoded, so those who are passed make room for more of them.
size_t Senders::room() const {
  std::map<seats::Key, double> shares;
  for (const auto& sender : senders_) {
    if (sender->ending()) continue;
    double& share = shares.try_emplace(host_key(sender->grant()), 1).first->second;
    if (!sender->stands_by()) share = std::min(share, sender->transcoded_share());
  }
  double cores = std::min<double>(static_cast<double>(node_.world().cores()), UINT16_MAX);
  for (const auto& [host, share] : shares) cores += sender_cores(1) - sender_cores(share);
  return std::min<size_t>(node_.settings().ingest_senders, static_cast<size_t>(cores / sender_cores(1)));
}

std::set<seats::Key> Senders::hosts() const {
  std::set<seats::Key> hosts;
  for (const auto& sender : senders_) {
    if (!sender->ending()) hosts.insert(host_key(sender->grant()));
  }
  return hosts;
}

std::vector<Sender*> Senders::senders_of(seats::Key host) const {
  std::vector<Sender*> hers;
  for (const auto& sender : std::views::reverse(senders_)) {
    if (!sender->ending() && host_key(sender->grant()) == host) hers.push_back(sender.get());
  }
  return hers;
}

void Senders::inform_gate() { gate_.set_senders(hosts(), room()); }

// A host keeps the newest of her senders that are starting, and a few that are off the air.
void Senders::limit_senders_of(seats::Key host) {
  std::vector<Sender*> hers = senders_of(host);
  std::ranges::stable_partition(
      hers, [](const Sender* sender) { return !sender->has_picture() || !sender->stands_by(); });
  size_t starting = 0;
  size_t off_air = 0;
  for (Sender* sender : hers) {
    if (sender->has_picture() ? !sender->on_air() && ++off_air > kMostOffAir : ++starting > 1)
      sender->end({Code::displaced, "a newer connection of this host has taken over"});
  }
}

void Senders::on_change(Sender& sender) {
  if (const std::optional<Error>& why = sender.ending()) {
    spdlog::info("host {} is disconnected: {}", sender.grant().host, why->message);
    if (why->code == Code::malformed || why->code == Code::unsupported || why->code == Code::too_large)
      ++failed_;
    return sweep_.set_soon();
  }
  look_for_battles(sender);
  limit_senders_of(host_key(sender.grant()));
}

void Senders::look_for_battles(Sender& sender) {
  const Grant& grant = sender.grant();
  grant.battle ? offer(sender, *grant.battle) : desk_.await(host_key(grant), sender.known());
}

void Senders::offer(Sender& sender, const BattleId& battle) {
  if (!gate_.has_expired(sender.grant())) sender.offer(battle);
}

// A host dials again, which costs her nothing between two battles.
void Senders::end_if_due(Sender& sender) {
  if (gate_.draining() && !sender.has_battle_to_finish(draining_since_) && sender.check_no_voting_but_in({}))
    sender.end({Code::draining, "this ingest node is draining: use another"});
  if (const auto why = gate_.objection({sender.grant()}, sender.battles().empty())) sender.end(*why);
  std::vector<BattleId> out_of_reach = sender.battles();
  std::erase_if(out_of_reach, [this](const BattleId& battle) { return !gate_.objection(battle.shard); });
  if (out_of_reach.empty() || !sender.check_no_voting_but_in(out_of_reach)) return;
  gate_.send_away(sender.grant(), out_of_reach[0].shard);
  sender.end(*gate_.objection(out_of_reach[0].shard));
}

void Senders::end_all() {
  for (const auto& sender : senders_) sender->end({Code::draining, "this ingest node is shutting down"});
}

void Senders::tick() {
  tick_.set_in(seats::kRepeat);
  // A step of this machine's clock must end no token.
  inform_gate();
  for (const auto& sender : senders_) {
    end_if_due(*sender);
    sender->look_after();
    if (!sender->ending()) look_for_battles(*sender);
  }
}

void Senders::sweep() {
  std::erase_if(senders_, [](const auto& sender) { return sender->ending().has_value(); });
  inform_gate();
}

}  // namespace duelcast::ingest
