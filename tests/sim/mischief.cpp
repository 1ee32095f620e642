#include "sim/mischief.h"

#include <fmt/format.h>

#include <cerrno>

#include "contracts/model/deadlines.h"
#include "sim/level.h"

namespace duelcast::test {

using Kind = check::Fault::Kind;

std::vector<std::vector<NodeId>> Mischief::groups(Role role) {
  std::map<CellNumber, std::vector<NodeId>> by_cell;
  for (const NodeId id : cluster_.with_role(role)) by_cell[cluster_.member(id).cell].push_back(id);
  std::vector<std::vector<NodeId>> all;
  for (auto& [cell, nodes] : by_cell) {
    std::ranges::shuffle(nodes, cluster_.sim().rng());
    const auto busiest = std::ranges::find(nodes, cluster_.busiest(role, target_));
    if (busiest != nodes.end() && chance(2)) std::iter_swap(nodes.begin(), busiest);
    all.push_back(nodes);
  }
  return all;
}

NodeId Mischief::any_node() {
  static constexpr std::array kOdds = {Role::edge,  Role::relay, Role::mixer, Role::stage,
                                       Role::stage, Role::tally, Role::tally};
  const auto all = groups(kOdds[cluster_.draw(kOdds.size())]);
  return all[cluster_.draw(all.size())].front();
}

void Mischief::undo_in(Duration span, std::optional<NodeId> victim, std::function<void()> undo) {
  ++open_faults_;
  if (victim) failing_.insert(*victim);
  cluster_.sim().after(span, [this, victim, undo = std::move(undo)] {
    undo();
    --open_faults_;
    if (victim) failing_.erase(*victim);
  });
}

void Mischief::await_undoing() {
  cluster_.await(
      "the faults' end", [&] { return open_faults_ == 0; }, deadline::kInterruption);
}

DiskState Mischief::choose_disk(NodeId id) {
  const Cell* cell = cluster_.sim().fleet().find_cell(cluster_.member(id).cell);
  if (cell == nullptr || chance(2)) return DiskState::intact;
  const size_t others = std::ranges::count_if(
      cell->members, [&](NodeId other) { return other != id && cluster_.damaged(other); });
  if (others >= cell->members.size() / 2) return DiskState::intact;
  static constexpr std::array kDamage = {DiskState::old, DiskState::old, DiskState::empty, DiskState::empty,
                                         DiskState::flipped_bit};
  return kDamage[cluster_.draw(kDamage.size())];
}

void Mischief::crash(NodeId id, Crash how, Duration span) {
  cluster_.crash(id, how);
  undo_in(span, id, [this, id] { cluster_.restart(id, choose_disk(id)); });
}

void Mischief::fail(NodeId id, Duration span) {
  const uint64_t kind = cluster_.draw(4);
  if (kind == 0) {
    cluster_.pause(id);
    undo_in(span, id, [this, id] { cluster_.pause(id, false); });
  } else if (kind == 1) {
    cluster_.cut(id);
    undo_in(span, id, [this, id] { cluster_.cut(id, false); });
  } else {
    crash(id, kind == 2 ? Crash::kill : Crash::power, span);
  }
}

// It is killed in time, whether or not it has drained by then.
void Mischief::restart_gently(NodeId id) {
  cluster_.drain(id);
  undo_in(between(10ms, 2s), {}, [this, id] { crash(id, Crash::kill, between(10ms, 1s)); });
}

void Mischief::fail_disk(NodeId id, Duration span) {
  SimDisk& disk = cluster_.disk(id);
  cluster_.note(cluster_.member(id).name + "'s disk fails");
  (chance(2) ? disk.append_error : disk.sync_error) = chance(2) ? ENOSPC : EIO;
  undo_in(span, id, [this, id, &disk] {
    cluster_.note(cluster_.member(id).name + "'s disk works again");
    disk.append_error = disk.sync_error = 0;
  });
}

void Mischief::fail_link(Duration span) {
  const NodeId from = any_node();
  const NodeId to = any_node();
  if (from == to) return;
  const std::string link = "the link from " + cluster_.member(from).name + " to " + cluster_.member(to).name;
  if (chance(3)) {
    cluster_.note(link + " is reset");
    return cluster_.sim().break_session(from, to);
  }
  cluster_.note(link + " is blocked");
  cluster_.sim().block(from, to, true);
  undo_in(span, {}, [=, this] {
    cluster_.note(link + " is open");
    cluster_.sim().block(from, to, false);
  });
}

// A minority cannot reach the rest of its cell, but everybody else reaches both sides.
void Mischief::split_cell(Duration span) {
  const std::vector<NodeId> cell = groups(chance(2) ? Role::stage : Role::tally).front();
  const size_t minority = 1 + cluster_.draw(cell.size() / 2);
  const auto set = [this, cell, minority](bool split) {
    for (size_t i = 0; i < minority; ++i) {
      cluster_.note(cluster_.member(cell[i]).name +
                    (split ? " is split from its cell" : " is back in its cell"));
      for (size_t j = minority; j < cell.size(); ++j) {
        cluster_.sim().block(cell[i], cell[j], split);
        cluster_.sim().block(cell[j], cell[i], split);
      }
    }
  };
  set(true);
  undo_in(span, {}, [set] { set(false); });
}

void Mischief::keep_apart(NodeId id, Duration span) {
  std::vector<NodeId> others;
  std::string roles;
  while (others.empty()) {
    for (const Role role : kRoles) {
      if (role == Role::edge && cluster_.member(id).role == role) continue;
      if (!chance(3)) continue;
      std::ranges::remove_copy(cluster_.with_role(role), std::back_inserter(others), id);
      roles += " " + std::string(name_of(role));
    }
  }
  const auto set = [=, this](bool apart) {
    cluster_.note(cluster_.member(id).name + (apart ? " is apart from:" + roles : " is apart no more"));
    for (const NodeId other : others) {
      cluster_.sim().block(id, other, apart);
      cluster_.sim().block(other, id, apart);
    }
  };
  set(true);
  undo_in(span, id, [set] { set(false); });
}

void Mischief::step_clock() {
  const NodeId id = any_node();
  const bool forward = chance(2);
  cluster_.note(cluster_.member(id).name + "'s clock steps an hour " + (forward ? "on" : "back"));
  cluster_.sim().step_wall_clock(id, forward ? 1h : -1h);
}

void Mischief::slew_clock() { cluster_.slew_clock(any_node(), chance(2) ? 2s : -2s); }

void Mischief::pause_vm(NodeId id, Duration span) {
  const std::vector<NodeId> nodes = cluster_.beside(id);
  if (std::ranges::any_of(nodes, [&](NodeId node) { return failing_.contains(node); })) return;
  cluster_.pause_vm(id);
  undo_in(span, {}, [this, id] { cluster_.pause_vm(id, false); });
  for (const NodeId node : nodes) undo_in(span, node, [] {});
}

void Mischief::hiccup(Duration span) {
  if (std::exchange(hiccuping_, true)) return;
  const bool dark = !chance(3);
  dark ? cluster_.blackout() : cluster_.lag(chance(2) ? 150ms : between(20ms, 250ms));
  undo_in(span, {}, [this, dark] {
    dark ? cluster_.blackout(false) : cluster_.lag(0us);
    hiccuping_ = false;
  });
}

// Now and then a message or a disk job takes far longer than usual. That counts as a lag.
void Mischief::make_slow() {
  cluster_.note("links and disks become uneven");
  Sim& sim = cluster_.sim();
  const Duration span = between(1s, 8s);
  cluster_.recorder().record().faults.push_back(
      {Kind::lag, cluster_.recorder().wall(sim.now()), cluster_.recorder().wall(sim.now() + span)});
  undo_in(span, {}, [&sim, latency = sim.latency, work_time = sim.work_time] {
    sim.latency = latency;
    sim.work_time = work_time;
  });
  sim.latency = [this](NodeId, NodeId) { return between(100us, chance(40) ? 400ms : 10ms); };
  sim.work_time = [this](NodeId, Workers) { return between(200us, chance(40) ? 300ms : 15ms); };
}

void Mischief::fail_minorities() {
  for (int round = 0; round < 3; ++round) {
    cluster_.run_for(between(300ms, 2s));
    if (chance(3)) step_clock();
    cluster_.back_up(any_node());
    for (const Role role : kRoles) {
      if (chance(2)) continue;
      for (const auto& nodes : groups(role)) {
        const size_t victims = 1 + cluster_.draw(std::max<size_t>((nodes.size() - 1) / 2, 1));
        for (size_t i = 0; i < victims; ++i) {
          chance(6) ? restart_gently(nodes[i]) : fail(nodes[i], between(10ms, 3s));
        }
      }
    }
    await_undoing();
    cluster_.await("the cells to settle", [&] { return cluster_.cells_settled(); });
  }
}

void Mischief::starve_one() {
  crowd_.calm_down();
  cluster_.run_for(between(1500ms, 5s));
  for (int round = 0; round < 2; ++round) {
    const Duration span = between(2s, 6s);
    keep_apart(any_node(), span);
    crowd_.demand_service(span + between(1s, 3s));
    cluster_.await("the cells to settle", [&] { return cluster_.cells_settled(); });
  }
}

Duration Mischief::any_interruption() {
  return between(100ms, long_interruptions_ && chance(3) ? deadline::kInterruption - 2s : 7s);
}

void Mischief::interrupt_clients() {
  cluster_.run_for(between(1500ms, 5s));
  crowd_.calm_down();
  const Duration span = any_interruption();
  for (int i = 0; i < 4; ++i) crowd_.disturb_someone(between(span / 2, span));
  if (chance(2)) fail(any_node(), between(10ms, 3s));
  cluster_.run_for(span);
  await_undoing();
  await_way_back(span);
}

// Long enough for a viewer who is late to be found out.
void Mischief::await_way_back(Duration interruption) { cluster_.run_for(3500ms + interruption / 3); }

void Mischief::cause_outage() {
  cluster_.run_for(between(500ms, 8s));
  const Duration span = any_interruption();
  const bool blackout = chance(4);
  const Role lost = kRoles[cluster_.draw(kRoles.size())];
  for (const Role role : kRoles) {
    if (!blackout && role != lost) continue;
    for (const auto& nodes : groups(role)) {
      const bool majority = !blackout && (role == Role::stage || role == Role::tally);
      for (size_t i = 0; i < (majority ? nodes.size() / 2 + 1 : nodes.size()); ++i) {
        blackout ? crash(nodes[i], Crash::power, span) : fail(nodes[i], span);
      }
    }
  }
  for (const Kind kind : {Kind::tally, Kind::role}) {
    if (!blackout && (kind == Kind::tally) != (lost == Role::tally)) continue;
    const bool picture = !blackout && (lost == Role::relay || lost == Role::mixer);
    const Kind outage = picture ? Kind::picture : kind;
    cluster_.set_outage(outage, true);
    undo_in(span, {}, [this, outage] { cluster_.set_outage(outage, false); });
  }
  await_undoing();
  await_way_back(span);
}

bool Mischief::has_lost(Role role, CellNumber cell) {
  size_t nodes = 0;
  size_t working = 0;
  for (const NodeId id : cluster_.with_role(role)) {
    if (cluster_.member(id).cell != cell) continue;
    ++nodes;
    const bool bad_disk = cell != 0 && (cluster_.damaged(id) || cluster_.disk(id).append_error != 0 ||
                                        cluster_.disk(id).sync_error != 0);
    working += cluster_.sim().failing(id) || bad_disk || id == returned_ ? 0 : 1;
  }
  return cell == 0 ? working == 0 : 2 * working <= nodes;
}

// Faults that overlap are an outage only while they take a whole role or a cell's majority.
void Mischief::watch_for_outages() {
  std::set<std::pair<Kind, CellNumber>> outages;
  if (has_lost(Role::edge)) outages.emplace(Kind::role, 0);
  if (has_lost(Role::relay) || has_lost(Role::mixer)) outages.emplace(Kind::picture, 0);
  for (const auto& [number, cell] : cluster_.sim().fleet().cells()) {
    if (!has_lost(cell.role, number)) continue;
    cell.role == Role::stage ? outages.emplace(Kind::role, number) : outages.emplace(Kind::lanes, 0);
  }
  if (!watching_for_outages_) outages.clear();
  const auto scope = [](CellNumber cell) {
    return cell == 0 ? check::Scope{} : check::Scope{.all = false, .stage_cells = {cell}};
  };
  for (const auto& [kind, cell] : outages_) {
    if (!outages.contains({kind, cell})) cluster_.recorder().end_outage(kind, cluster_.now(), scope(cell));
  }
  for (const auto& [kind, cell] : outages) {
    if (!outages_.contains({kind, cell})) cluster_.recorder().begin_outage(kind, cluster_.now(), scope(cell));
  }
  outages_ = std::move(outages);
  if (watching_for_outages_) cluster_.sim().after(10ms, [this] { watch_for_outages(); });
}

void Mischief::run_wild() {
  cluster_.run_for(between(0s, 2s));
  watching_for_outages_ = true;
  watch_for_outages();
  if (chance(2)) make_slow();
  const Duration gap = between(200ms, 1500ms);
  for (const Time end = cluster_.now() + 8s; cluster_.now() < end; cluster_.run_for(between(0ms, gap))) {
    const Duration span = between(1ms, chance(2) ? 400ms : 3s);
    const NodeId id = any_node();
    const uint64_t kind = cluster_.draw(17);
    if (kind < 2) {
      fail_link(span);
    } else if (kind < 4) {
      split_cell(span);
    } else if (kind == 4) {
      chance(2) ? step_clock() : cluster_.back_up(id);
    } else if (kind == 14) {
      slew_clock();
    } else if (kind == 15) {
      pause_vm(id, span);
    } else if (kind == 16) {
      hiccup(span);
    } else if (kind >= 12 && !failing_.contains(id)) {
      keep_apart(id, span);
    } else if (!failing_.contains(id)) {
      kind == 5 && cluster_.member(id).cell != 0 ? fail_disk(id, span) : fail(id, span);
    }
  }
  await_undoing();
  watching_for_outages_ = false;
  await_way_back(0s);
}

void Mischief::approach_close(Duration left) {
  const Time zero = crowd_.await_finale(std::chrono::ceil<std::chrono::seconds>(std::max(left, 0us)) + 4s);
  target_ = crowd_.short_battle();
  cluster_.run_for(zero - left - cluster_.now());
}

// Two such cuts leave every role a node that reaches all the others, unless they part whole roles.
void Mischief::add_any_cut(Partition& partition, bool of_votes) {
  using enum Role;
  // Votes take the first three.
  static constexpr std::array kLinks = {
      std::pair(edge, tally),  std::pair(relay, tally), std::pair(edge, relay),
      std::pair(stage, tally), std::pair(edge, stage),  std::pair(relay, stage),
      std::pair(edge, mixer),  std::pair(relay, mixer), std::pair(mixer, stage)};
  auto [role, from] = kLinks[cluster_.draw(of_votes ? 3 : kLinks.size())];
  if (chance(2)) std::swap(role, from);
  std::vector<NodeId> nodes = cluster_.with_role(role);
  if (chance(3)) {
    const auto cells = groups(role);
    nodes = {cells[cluster_.draw(cells.size())].front()};
  } else if (role == relay && nodes.size() == 3 && chance(2)) {
    nodes.erase(nodes.begin() + static_cast<int>(cluster_.draw(3)));
  }
  partition.add(nodes, from);
}

void Mischief::part_roles() {
  chance(4) ? cluster_.run_for(between(1s, 4s)) : approach_close(between(-deadline::kGrace, 3s));
  Partition partition(cluster_);
  const bool of_votes = chance(2);
  for (const size_t cuts = chance(4) ? 1 : 2; partition.cuts() < cuts;) add_any_cut(partition, of_votes);
  const Duration span = between(500ms, long_interruptions_ && chance(8) ? 30s : 10s);
  partition.set(true);
  undo_in(span, {}, [partition] { partition.set(false); });
  await_undoing();
  await_way_back(span);
}

void Mischief::flap() {
  approach_close(between(0s, 6s));
  const NodeId id = chance(2) ? cluster_.stage_leader(target_) : any_node();
  if (id == NodeId::none) throw std::runtime_error("a shard has no leader before any fault");
  const uint64_t kind = cluster_.draw(3);
  for (uint64_t rounds = 4 + cluster_.draw(6); rounds > 0; --rounds) {
    kind == 0 ? cluster_.pause(id) : cluster_.crash(id, kind == 1 ? Crash::kill : Crash::power);
    cluster_.run_for(700ms);
    kind == 0 ? cluster_.pause(id, false) : cluster_.restart(id);
    cluster_.run_for(3300ms);
  }
}

void Mischief::bend_clocks() {
  crowd_.calm_down();
  cluster_.run_for(between(4500ms, 6s));
  if (chance(2)) {
    for (uint64_t clocks = 1 + cluster_.draw(3); clocks > 0; --clocks) slew_clock();
    for (int i = 0; i < 3; ++i) crowd_.demand_service(9s);
    return;
  }
  for (int round = 0; round < 2; ++round) {
    const Duration span = between(100ms, 6s);
    pause_vm(any_node(), span);
    await_undoing();
    await_way_back(0s);
    cluster_.await("the cells to settle", [&] { return cluster_.cells_settled(); });
  }
}

void Mischief::swap_machines() {
  cluster_.run_for(between(500ms, 4s));
  const Role role = chance(2) ? Role::stage : Role::tally;
  const std::vector<NodeId> cell = groups(role).front();
  const NodeId seat = cell.front();
  const auto middle = cell.begin() + 1 + std::ssize(cell) / 2;
  const std::vector<NodeId> behind(cell.begin() + 1, middle);
  const std::vector<NodeId> ahead(middle, cell.end());
  const auto cut = [this](const std::vector<NodeId>& nodes, bool off) {
    for (const NodeId id : nodes) cluster_.cut(id, off);
  };
  watching_for_outages_ = true;
  watch_for_outages();

  for (uint64_t successors = chance(3) ? 2 : 1; successors > 0; --successors) {
    cluster_.replace(seat, /*clone=*/chance(3), chance(2) ? behind : std::vector<NodeId>());
    cluster_.run_for(between(10ms, 1500ms));
    cluster_.tell_all();
    cluster_.await("the cells to settle", [&] { return cluster_.cells_settled(); });
  }
  cut(behind, true);
  cluster_.run_for(between(1s, 3s));

  const size_t latest = cluster_.machines_of(seat) - 1;
  cut(ahead, true);
  cut(behind, false);
  returned_ = seat;
  cluster_.bring_back(seat, cluster_.draw(latest), ahead);
  const Duration span = between(500ms, 4s);
  cluster_.run_for(span);
  cluster_.bring_back(seat, latest, {});
  returned_.reset();
  cut(ahead, false);
  watching_for_outages_ = false;
  await_way_back(span);
}

void Mischief::disturb_network() {
  cluster_.run_for(1500ms);
  const double steady = Level::measure(cluster_, 3s).busiest_machine_packets_per_s;
  if (!chance(3)) {
    const LinkBudget budget{steady * (chance(2) ? 2 : 3), chance(2) ? 1s : 0s};
    cluster_.note(fmt::format("each link carries {:.0f} packets a second, behind a {}", budget.packets_per_s,
                              budget.queue > 0s ? "queue" : "policer"));
    cluster_.sim().network().budget = budget;
  }
  for (uint64_t rounds = 1 + cluster_.draw(2); rounds > 0; --rounds) {
    chance(2) ? cluster_.run_for(between(0s, 2s)) : approach_close(between(-deadline::kGrace, 3s));
    const Duration span = between(200ms, chance(2) ? 1200ms : 4s);
    hiccup(span);
    await_undoing();
    await_way_back(span);
    cluster_.run_for(check::kAfterFault);
  }
}

}  // namespace duelcast::test
