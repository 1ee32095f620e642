#include "load/owned_battles.h"

#include <fmt/format.h>

#include "contracts/protocol/battle_json.h"

namespace duelcast::load {
namespace {

constexpr Duration kReadEvery = 500ms;

}  // namespace

Duration OwnedBattles::wait_for(BattleNumber timed) const {
  return context_.zero + creation_of(context_.plan[timed], context_.scenario.media.segment()) -
         client::steady_now();
}

void OwnedBattles::start(BattleNumber first) {
  hosts_[first];
  const Duration wait = context_.plan[first].timed ? wait_for(first) % context_.scenario.media.segment() : 0s;
  context_.platform.after(wait, [this, first] { open(first); });
}

void OwnedBattles::plan_timed(BattleNumber first) {
  Platform& platform = context_.platform;
  for (auto next = context_.plan[first].next; next; next = context_.plan[*next].next) {
    if (!context_.plan[*next].timed) continue;
    platform.after(wait_for(*next), [&platform, battle = *next] { platform.when_created(battle, [] {}); });
  }
}

void OwnedBattles::open(BattleNumber battle) {
  auto& hosts = hosts_[battle];
  for (HostNumber host = 0; host < context_.plan[battle].hosts; ++host) {
    hosts.push_back(std::make_shared<ScriptedHost>(context_, battle, host));
  }
  context_.platform.when_created(battle, [this, battle] {
    for (const auto& host : hosts_[battle]) host->start();
  });
}

void OwnedBattles::close(BattleNumber battle) {
  Platform& platform = context_.platform;
  const PlannedBattle& planned = context_.plan[battle];
  context_.recorder.schedule_close(platform.id(battle), context_.zero + planned.close,
                                   planned.timed ? check::Close::clock : check::Close::call);
  closed_.push_back(battle);
  reading_.insert(battle);

  if (planned.next) open(*planned.next);
  platform.when_created(battle, [this, battle, &platform] {
    const auto read = [this, battle, &platform] {
      platform.after(kReadEvery, [this, battle] { read_final(battle); });
    };
    if (context_.plan[battle].timed) return read();
    platform.api(battle).call(platform.request("POST", battle, "/end"), [this, read](auto answer) {
      if (!answer) context_.note("end refused: " + answer.error().message);
      read();
    });
  });
}

void OwnedBattles::read_final(BattleNumber battle) {
  Platform& platform = context_.platform;
  platform.api(battle).call(platform.request("GET", battle), [this, battle, &platform](auto answer) {
    const Battle read =
        answer ? battle_from_json(parse_json(answer->body)) : Battle{.outcome = Outcome::lost};
    if (read.outcome == Outcome::pending) {
      return platform.after(kReadEvery, [this, battle] { read_final(battle); });
    }
    reading_.erase(battle);
    platform.after(kFinalPatience, [this, battle] { hosts_.erase(battle); });
    if (read.outcome == Outcome::lost) return context_.recorder.miss_final(platform.id(battle));
    std::vector<uint64_t> points;
    points.reserve(read.points.size());
    for (const Points& host : read.points) points.push_back(host.total());
    context_.recorder.read_final(platform.id(battle), std::move(points), read.closed_ms, read.outcome);
    std::vector<std::string> winners;
    for (size_t host = 0; host < read.hosts.size(); ++host) {
      if ((read.winners() >> host & 1U) != 0) winners.push_back(read.hosts[host].spec.id);
    }
    context_.recorder.read_winners(platform.id(battle), std::move(winners));
    if (context_.plan[battle].timed && !read.voter_count) {
      context_.recorder.record().scores.violate(
          check::Promise::votes, to_string(read.id) + " closed by its clock, and states no unheard_voters", 1,
          {read.id});
    }
    if (read.voter_count)
      context_.recorder.read_unheard_voters(platform.id(battle), read.voter_count->unheard);
  });
}

void OwnedBattles::read_finals_again() {
  for (const BattleNumber battle : closed_) {
    if (reading_.insert(battle).second) read_final(battle);
  }
}

void OwnedBattles::give_up() {
  for (const BattleNumber battle : reading_) context_.recorder.miss_final(context_.platform.id(battle));
}

void OwnedBattles::drop_host(BattleNumber battle, HostNumber host, Time until) {
  hosts_.at(battle).at(host)->drop(until);
}

size_t OwnedBattles::starting() const {
  return std::ranges::count_if(hosts_, [](const auto& battle) {
    return battle.second.empty() || !std::ranges::all_of(battle.second, &ScriptedHost::has_fed);
  });
}

}  // namespace duelcast::load
