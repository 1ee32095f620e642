#include "demo/demo_battle.h"

#include <fmt/format.h>

#include <boost/json/serialize.hpp>

#include "common/media/scoreboard.h"
#include "contracts/model/deadlines.h"
#include "contracts/protocol/battle_json.h"

namespace duelcast::tools {
namespace {

constexpr Size kSize = 1;
constexpr std::array<Focus, 6> kTour = {seat_focus(0), seat_focus(1), pair_focus(2, 3),
                                        kLeaderFocus,  seat_focus(3), kGridFocus};
constexpr Duration kTapPeriod = 1700ms;
// For a machine that is busy with other work.
constexpr Duration kSlack = 30s;

BattleSpec demo_spec(CodecKind codec, Duration voting) {
  BattleSpec spec{
      .media = {.codec = codec}, .voting_ms = static_cast<uint32_t>(voting / 1ms), .result_ms = 2000};
  for (const std::string name : {"Red", "Blue", "Green", "Amber"}) {
    const size_t number = spec.hosts.size();
    spec.hosts.push_back({fmt::format("host-{}", number), name, fmt::format("room-{}", number)});
  }
  return spec;
}

BattleId mint(Gateway& gateway, const Keys& keys) {
  const auto minted =
      gateway.call({.method = "POST", .target = "/v1/battle-ids", .bearer = keys.platform.at(0)});
  return parse_battle_id(minted.at("id").as_string());
}

BattleId create(Gateway& gateway, const Keys& keys, const BattleId& id, const BattleSpec& spec) {
  gateway.call({.method = "PUT",
                .target = battle_path(id),
                .bearer = keys.platform.at(0),
                .body = serialize(spec_to_json(spec))});
  return id;
}

// It opens the rematch too.
std::string room_token(const Keys& keys, const std::string& room, const std::string& host = {}) {
  return sign_token(keys.tokens.at(0),
                    {.role = host.empty() ? TokenRole::viewer : TokenRole::host,
                     .grant = {.room = room, .host = host},
                     .expires_s = static_cast<int64_t>(client::wall_now() / 1000 + 86'400)});
}

}  // namespace

DemoBattle::DemoBattle(Gateway& gateway, Screen& screen, const Keys& keys, CodecKind codec, Duration voting)
    : gateway_(gateway),
      screen_(screen),
      keys_(keys),
      spec_(demo_spec(codec, voting)),
      id_(create(gateway, keys, mint(gateway, keys), spec_)),
      viewer_token_(room_token(keys, spec_.hosts[0].room)),
      watcher_(gateway, screen, id_, [this](const BattleId&) { return viewer_token_; }, {kGridFocus, kSize}),
      tap_alarm_(gateway.network(), [this](Time now) { switch_layout(now); }) {
  bring_people();
  tap_alarm_.set(client::steady_now() + kTapPeriod);
}

void DemoBattle::bring_people() {
  crowds_.emplace_back(gateway_, id_, keys_, spec_.hosts.size());
  for (const HostSpec& host : spec_.hosts)
    feeders_.emplace_back(gateway_, id_, own_token(keys_, id_, host.id));
}

void DemoBattle::switch_layout(Time now) {
  if (watcher_.end()) return;
  watcher_.switch_to({kTour[taps_++ % kTour.size()], kSize});
  tap_alarm_.set(now + kTapPeriod);
}

void DemoBattle::wait_for(const std::function<bool()>& done, Duration limit) {
  const auto broken = [&] { return watcher_.end() && watcher_.end()->code != Code::ended; };
  if (!gateway_.run_until([&] { return done() || broken(); }, limit + kSlack)) {
    throw std::runtime_error("the battle has stopped moving");
  }
  if (broken()) throw std::runtime_error(watcher_.end()->message);
}

std::string DemoBattle::host_token(size_t host) const {
  return room_token(keys_, spec_.hosts.at(host).room, spec_.hosts.at(host).id);
}

void DemoBattle::play_for(Duration picture) {
  const size_t segments = picture / spec_.media.segment();
  wait_for([&] { return watcher_.totals().segments >= segments || watcher_.end(); }, picture);
}

void DemoBattle::rematch(bool others_vote) {
  const BattleId next = mint(gateway_, keys_);
  gateway_.call({.method = "PUT",
                 .target = battle_path(id_) + "/next",
                 .bearer = keys_.platform.at(0),
                 .body = fmt::format(R"({{"next": "{}"}})", to_string(next))});
  const auto shows = [&](Phase phase) { return watcher_.view().header.phase == phase; };
  wait_for([&] { return shows(Phase::result) && crowds_.back().finished(); },
           1ms * spec_.voting_ms + deadline::kGrace);
  check_result(others_vote);
  screen_.say("\nA rematch. The viewer follows on its connection.");
  id_ = create(gateway_, keys_, next, spec_);
  bring_people();
  wait_for([&] { return shows(Phase::voting); }, 1ms * spec_.result_ms);
}

void DemoBattle::finish(bool others_vote) {
  wait_for([&] { return watcher_.end() && crowds_.back().finished(); },
           1ms * (spec_.voting_ms + spec_.result_ms) + deadline::kGrace);
  const Watcher::Totals& totals = watcher_.totals();
  screen_.say(fmt::format(
      "The viewer got {} segments with {} gaps, and made {} switches ({} refused). The slowest took {} ms to "
      "arrive.",
      totals.segments, totals.gaps, totals.switches, totals.refused_switches, totals.longest_switch / 1ms));
  if (totals.gaps > 0) throw std::runtime_error("the viewer's run had a gap");
  if (std::ranges::any_of(feeders_, [](const Feeder& feeder) { return feeder.saved_chunks() == 0; })) {
    throw std::runtime_error("a host's picture never arrived");
  }
  check_result(others_vote);
}

void DemoBattle::check_result(bool others_vote) {
  const Battle battle =
      battle_from_json(gateway_.call({.target = battle_path(id_), .bearer = keys_.platform.at(0)}));
  if (battle.outcome != Outcome::exact) throw std::runtime_error("the battle has no exact result");
  const std::vector<uint64_t> acknowledged = crowds_.back().acknowledged();
  bool agrees = true;
  uint64_t from_others = 0;
  screen_.say(fmt::format("  {:<8}{:>14}{:>14}{:>14}", "Host", "Final tally", "On screen", "Acknowledged"));
  for (size_t host = 0; host < acknowledged.size(); ++host) {
    const uint64_t points = battle.points.at(host).total();
    const uint64_t shown = watcher_.view().header.counts.at(host);
    screen_.say(fmt::format("  {:<8}{:>14}{:>14}{:>14}", spec_.hosts[host].name, points_text(points),
                            points_text(shown), points_text(acknowledged[host])));
    agrees = agrees && points == shown && points >= acknowledged[host];
    from_others += points - acknowledged[host];
  }
  if (!agrees || (from_others > 0 && !others_vote)) {
    throw std::runtime_error("the final tally differs from the acknowledged votes");
  }
  screen_.say(fmt::format("The result is exact. {} votes were sent twice, and each counted once.",
                          crowds_.back().repeats()));
  if (from_others > 0) screen_.say(fmt::format("{} more votes came from outside the demo.", from_others));
}

}  // namespace duelcast::tools
