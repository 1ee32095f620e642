#include "common/clocks/fleet_time.h"

#include <fmt/format.h>

#include <ranges>
#include <set>

#include "contracts/placement/homes.h"

namespace duelcast {
namespace {

constexpr Duration kAskInDoubtEvery = 1s;
constexpr Duration kAskForMoreEvery = 5s;
constexpr Duration kAwaitOthers = 5s;
// Only the machines nearby are asked, and a far one may be left when all those are lost.
constexpr Duration kAwaitAny = 60s;
// Many battles may ask one node at once.
constexpr Duration kLeastAskGap = 250ms;
// It takes two other machines to outvote this one, and four to outvote two.
constexpr size_t kFewestOthers = 2;
constexpr size_t kMostOthers = 4;
// A smaller change of this machine's clock waits for the next verdict.
constexpr WallMs kStepMs = 100;
// Later than any token's dates, and small enough to count with in microseconds.
constexpr WallMs kAnyTime = WallMs{1} << 50U;

// A stage needs only the boot clocks, so its doubt about the date harms nobody.
bool judges_tokens(const Node& node) { return node.self().role != Role::stage; }

double seconds_between(WallMs from, WallMs to) {
  return (static_cast<double>(to) - static_cast<double>(from)) / 1000;
}

}  // namespace

FleetTime::FleetTime(Node& node, Duration ask_every) : Part(node), ask_every_(ask_every) {
  node.on<AskClock>([this](NodeId from, AskClock /*ask*/) { answer(from); });
  node.on<ClockRead>([this](NodeId from, const ClockRead& clock) { take(from, clock); });
  judge();
  ask_.set_soon();
}

TimeBounds FleetTime::now() {
  const WallMs wall = node_.world().wall_ms();
  const WallMs expected = own_when_judged_.carried_to(node_.now());
  if (wall > expected + kStepMs || expected > wall + kStepMs) {
    judge();
    ask_.set_by(node_.now() + kLeastAskGap);
  }
  if (awaits_others_) return {0, kAnyTime};
  const WallMs passed = wall - own_when_judged_.ms;
  return {bounds_.earliest + passed, bounds_.latest + passed};
}

// Only edges and stage members tell the time.
bool FleetTime::hears_too_few() const {
  const Homes& homes = node_.fleet().homes();
  size_t others = 0;
  for (MachineNumber machine = 0; machine < homes.machines().size() && others < kFewestOthers; ++machine) {
    const Homes::Site& site = homes.machines()[machine];
    const bool tells = !site.with_role(Role::edge).empty() || !site.with_role(Role::stage).empty();
    others += tells && machine != homes.machine_of(node_.id()) ? 1 : 0;
  }
  return readings_.size() < others;
}

bool FleetTime::could_serve_alone() const {
  const Homes& homes = node_.fleet().homes();
  const auto is_here = [&](NodeId member) {
    return homes.machine_of(member) == homes.machine_of(node_.id());
  };
  return std::ranges::any_of(std::views::values(node_.fleet().cells()), [&](const Cell& cell) {
    return cell.role == Role::stage &&
           2 * std::ranges::count_if(cell.members, is_here) > std::ssize(cell.members);
  });
}

// A node that hears no other machine can mostly serve nobody, so it gains nothing by trusting its own clock.
void FleetTime::note_known() {
  if (!awaits_others_) return;
  const bool lonely = judges_tokens(node_) && readings_.empty() && !has_platform() && !could_serve_alone();
  if (record_ < ClockRecord::checked && hears_too_few() &&
      node_.now() < started_ + (lonely ? kAwaitAny : kAwaitOthers))
    return;
  awaits_others_ = false;
  on_known();
}

// Nodes that have started together do not go on asking together.
Duration FleetTime::next_pause() const {
  const bool in_doubt = !bounds_.sure() || record_ == ClockRecord::astray;
  if ((in_doubt && judges_tokens(node_)) || awaits_others_) return kAskInDoubtEvery;
  const Duration pause = hears_too_few() ? std::min(ask_every_, kAskForMoreEvery) : ask_every_;
  return pause - pause * (static_cast<uint32_t>(node_.id()) % 200) / 1000;
}

// Edges on neighbouring machines have links to each other anyway. In a fleet too small to outvote a machine,
// every edge is asked, since any may have heard the platform.
void FleetTime::ask_around() {
  judge();
  ask_.set_in(next_pause());
  std::erase_if(asked_, [this](const auto& entry) { return entry.second + kLeastAskGap <= node_.now(); });
  const Homes& homes = node_.fleet().homes();
  const MachineNumber own = homes.machine_of(node_.id());
  std::set<MachineNumber> machines{own};
  const auto ask_one_there = [&](NodeId peer) {
    if (machines.size() <= kMostOthers && node_.healthy(peer) &&
        machines.insert(homes.machine_of(peer)).second)
      ask(peer);
  };
  for (const MachineNumber machine : homes.neighbours(own, Role::edge)) {
    const auto& edges = homes.machines()[machine].with_role(Role::edge);
    for (size_t step = 0; step < edges.size(); ++step)
      ask_one_there(edges[(static_cast<size_t>(node_.id()) + step) % edges.size()]);
  }
  if (machines.size() > kFewestOthers || node_.in_doubt()) return;
  if (const std::vector<CellNumber> cells = homes.cells_near(own, Role::stage); !cells.empty())
    std::ranges::for_each(node_.fleet().find_cell(cells.front())->members, ask_one_there);
  if (homes.machines().size() > kFewestOthers) return;
  for (const NodeId edge : node_.fleet().with_role(Role::edge)) {
    if (edge != node_.id() && node_.healthy(edge)) ask(edge);
  }
}

void FleetTime::ask(NodeId peer) {
  Time& asked = asked_.try_emplace(peer, kLongAgo).first->second;
  if (node_.now() < asked + kLeastAskGap) return;
  asked = node_.now();
  node_.send(peer, AskClock{});
}

void FleetTime::answer(NodeId peer) {
  now();
  const Boot boot = node_.world().boot();
  ClockRead clock{
      .wall_ms = node_.world().wall_ms(), .record = record_, .boot = boot.id, .up_ms = boot.up_ms};
  if (has_platform() && platform_first_hand_) {
    clock.platform = {platform_->carried_to(node_.now()),
                      static_cast<uint32_t>((node_.now() - platform_->at) / 1ms)};
  }
  node_.send(peer, clock);
}

void FleetTime::take(NodeId from, const ClockRead& clock) {
  if (node_.fleet().find(from) == nullptr) return;
  if (const auto& told = clock.platform)
    take_platform({told->wall_ms - told->age_ms, node_.now() - 1ms * told->age_ms}, /*first_hand=*/false);
  const Homes& homes = node_.fleet().homes();
  const MachineNumber machine = homes.machine_of(from);
  if (machine != homes.machine_of(node_.id())) {
    std::erase_if(readings_, [&](const auto& entry) {
      return node_.fleet().find(entry.first) == nullptr || homes.machine_of(entry.first) == machine;
    });
    readings_[from] = {node_.now(), clock};
  }
  judge();
}

void FleetTime::hear_platform(WallMs wall_ms) {
  const bool same = has_platform() && clocks_agree(platform_->carried_to(node_.now()), wall_ms);
  take_platform({wall_ms, node_.now()}, /*first_hand=*/true);
  if (!same) judge();
}

// A call may have been held up, or its header made long ago. So one that is behind replaces none that agrees.
void FleetTime::take_platform(Reading reading, bool first_hand) {
  const Time now = node_.now();
  const auto is_behind = [&](const Reading& one) {
    return one.carried_to(now) + TimeBounds::kAgreeMs < agreed_.carried_to(now);
  };
  if (has_platform() &&
      (reading.at < platform_->at ||
       (is_behind(reading) && clocks_agree(platform_->carried_to(now), agreed_.carried_to(now)))))
    return;
  platform_ = reading;
  platform_first_hand_ = first_hand;
}

std::vector<ClockVoice> FleetTime::voices(WallMs wall) const {
  const Time now = node_.now();
  std::vector<ClockVoice> all{{wall, record_}};
  if (readings_.empty() && record_ == ClockRecord::astray) {
    // With no other machine, nothing tells a step that has put the clock right from one that has put it
    // wrong.
    all = {{agreed_.carried_to(now), ClockRecord::checked}};
    if (!clocks_agree(wall, own_when_agreed_.carried_to(now))) all.push_back({wall, ClockRecord::checked});
  }
  const ClockRecord own = std::min(all.front().record, ClockRecord::checked);
  for (const auto& [peer, read] : readings_)
    all.push_back({Reading{read.clock.wall_ms, read.at}.carried_to(now), read.clock.record});
  // Clocks that have all been stepped alike have been put right.
  const auto astray = [](const ClockVoice& clock) { return clock.record == ClockRecord::astray; };
  if (!std::ranges::all_of(all, astray)) std::erase_if(all, astray);
  if (has_platform()) {
    // A pause of its VM sets even a checked clock back, but never ahead.
    const WallMs stated = platform_->carried_to(now);
    all.push_back({stated, stated > wall ? own : std::min(own, ClockRecord::unchecked)});
  }
  return all;
}

void FleetTime::judge() {
  const Time now = node_.now();
  const WallMs wall = node_.world().wall_ms();
  std::erase_if(readings_,
                [&](const auto& entry) { return now > entry.second.at + 2 * ask_every_ + kAskInDoubtEvery; });
  const bool synchronized = node_.world().synchronized_ms().has_value();
  const auto rate_own = [&](ClockRecord if_in_step) {
    record_ = synchronized                                  ? ClockRecord::synchronized
              : clocks_agree(wall, agreed_.carried_to(now)) ? if_in_step
                                                            : ClockRecord::astray;
  };
  const ClockRecord before = std::clamp(record_, ClockRecord::unchecked, ClockRecord::checked);
  rate_own(before);
  const std::vector<ClockVoice> all = voices(wall);
  bounds_ = vote_on_time(all);
  own_when_judged_ = {wall, now};
  if (!bounds_.sure()) return note_known();
  agreed_ = {bounds_.latest, now};
  own_when_agreed_ = own_when_judged_;
  const auto shows_it = [&](const ClockVoice& clock) { return clocks_agree(clock.ms, agreed_.ms); };
  rate_own(std::ranges::count_if(all, shows_it) > 1 ? ClockRecord::checked : before);
  if (const TimeBounds both{std::min(wall, bounds_.earliest), std::max(wall, bounds_.latest)}; both.sure())
    bounds_ = both;
  note_known();
}

// A node that has started while it was cut off must not go by its own clock for longer than that.
void FleetTime::on_peer_health(NodeId peer) {
  if (record_ < ClockRecord::checked && hears_too_few() && judges_tokens(node_) && node_.healthy(peer))
    ask_.set_soon();
}

// A node that hears no other machine for longer has all that its own machine can give it.
std::string FleetTime::waiting_for() const {
  const bool waits = awaits_others_ && judges_tokens(node_) && node_.now() < started_ + kAwaitOthers;
  return waits ? "the clock of another machine, to check its own" : "";
}

std::string FleetTime::warning() const {
  if (!bounds_.sure() || clocks_agree(own_when_judged_.ms, bounds_.latest)) return {};
  return fmt::format("its clock is off by {:+.0f} s, so it goes by other clocks",
                     seconds_between(bounds_.latest, own_when_judged_.ms));
}

std::string FleetTime::fault() const {
  if (bounds_.sure() || !judges_tokens(node_)) return {};
  const WallMs own = own_when_judged_.ms;
  std::string others;
  const auto add = [&](std::string_view name, const Reading& reading) {
    others +=
        fmt::format(", {} {:+.0f} s", name, seconds_between(own, reading.carried_to(own_when_judged_.at)));
  };
  for (const auto& [peer, read] : readings_) {
    if (const Member* member = node_.fleet().find(peer)) add(member->name, {read.clock.wall_ms, read.at});
  }
  if (has_platform()) add("the platform's Duelcast-Timestamp", *platform_);
  if (readings_.empty() && record_ == ClockRecord::astray)
    add("its own before a step (restart it if that put it right)", agreed_);
  return "it cannot tell the time, so some tokens get no verdict. Against its clock" +
         others.replace(0, 1, ":");
}

std::vector<BootMoment> FleetTime::on_boot_clocks(Time moment) const {
  std::vector<BootMoment> all;
  const auto add = [&](NodeId node, Boot boot, Time read) {
    if (boot.id != 0)
      all.push_back({node, boot.id, static_cast<int64_t>(boot.up_ms) - (read - moment) / 1ms});
  };
  add(node_.id(), node_.world().boot(), node_.now());
  for (const auto& [peer, read] : readings_) add(peer, {read.clock.boot, read.clock.up_ms}, read.at);
  return all;
}

bool FleetTime::ask(std::span<const BootMoment> moment) {
  const Homes& homes = node_.fleet().homes();
  bool waits = false;
  for (const BootMoment& there : moment) {
    if (node_.fleet().find(there.node) == nullptr || readings_.contains(there.node) ||
        homes.machine_of(there.node) == homes.machine_of(node_.id()))
      continue;
    ask(there.node);
    waits = true;
  }
  return waits;
}

// A suspended VM's clock has stood still, so the longest counts.
std::optional<Duration> FleetTime::since(std::span<const BootMoment> moment) const {
  std::optional<Duration> longest;
  for (const BootMoment& now : on_boot_clocks(node_.now())) {
    for (const BootMoment& then : moment) {
      if (then.boot == now.boot)
        longest = std::max(longest, std::optional<Duration>(1ms * (now.up_ms - then.up_ms)));
    }
  }
  return longest;
}

TimeBounds fleet_time(const Node& node) {
  auto* time = node.part<FleetTime>();
  return time != nullptr ? time->now() : node.world().wall_ms();
}

}  // namespace duelcast
