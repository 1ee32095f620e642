#include "sim/full_fleet.h"

#include <fmt/format.h>

#include "contracts/placement/homes.h"
#include "sim/failures.h"

namespace duelcast::test {
namespace {

// Of a whole machine, for a message to or from a client, one between nodes, and a packet at each of its ends.
constexpr Duration kClientMessage = 250us;
constexpr Duration kNodeMessage = 40us;
constexpr Duration kPacket = 100us;
// Theft is log-normal, and comes in spells.
constexpr double kStolen = 0.22;
constexpr double kTheftSpread = 0.4;
constexpr double kMostStolen = 0.6;
constexpr Duration kTheftSpell = 8s;
// Three edges, and the clients' process.
constexpr double kEdgeThreads = 4;
// The kernel goes first.
constexpr double kKernelThreads = 6;
// No edge gets near it. It spreads a battle over one edge for each 140 viewers.
constexpr uint32_t kEdgeViewers = 4500;
constexpr size_t kCellSize = 5;

constexpr size_t kViewersForBattle = 200;
constexpr double kBattleSkew = 1.1;
constexpr double kLayoutSkew = 1.5;
constexpr Duration kBattleLength = 300s;
constexpr Duration kStay = 180s;
constexpr Duration kTapEvery = 240s;
constexpr Duration kVoteEvery = 80s;
constexpr Duration kTick = 100ms;

Shape full_shape(const FullFleetPlan& plan) {
  Settings settings;
  settings.edge_viewers = kEdgeViewers;
  return {.edges = plan.machines,
          .relays = plan.machines,
          .mixers = plan.machines,
          .stage_cells = plan.machines / kCellSize,
          .tally_cells = (plan.machines + 15) / 16,
          .cell_size = kCellSize,
          .logs = kCellSize,
          .settings = settings,
          .machines = plan.machines,
          .stages_side_by_side = true};
}

}  // namespace

FullFleet::FullFleet(const FullFleetPlan& plan)
    : Cluster(full_shape(plan), plan.seed), plan_(plan), thieves_(plan.seed), luck_(plan.machines) {
  sim().tap = nullptr;
  for (const NodeId id : with_role(Role::edge)) all_edges_.push_back(member(id).url);
  run_for(1s);
  share_cores();
  zero_ = now() + plan.seating;

  std::vector<double> odds(plan.machines * plan.viewers_each / kViewersForBattle);
  for (size_t place = 0; place < odds.size(); ++place) odds[place] = std::pow(place + 1.0, -kBattleSkew);
  const double each =
      static_cast<double>(plan.machines * plan.viewers_each) / std::reduce(odds.begin(), odds.end());
  for (const double share : odds) {
    constexpr std::array<size_t, 10> kHosts = {2, 2, 2, 3, 4, 4, 4, 4, 6, 6};
    const size_t hosts = ranks_.empty() ? kSeats : kHosts[draw(kHosts.size())];
    Rank& rank = ranks_.emplace_back(Rank{hosts, static_cast<size_t>(std::ceil(share * each))});
    // The largest outlast the play, whose outcome would otherwise hang on one draw.
    const Duration left = ranks_.size() <= 3 ? kBattleLength : sim().between(0s, kBattleLength);
    sim().after(sim().between(0s, 1s), [=, this, &rank] { create_battle(rank, plan_.seating + left); });
    for (size_t i = 0; i < rank.viewers; ++i)
      sim().after(sim().between(2s, plan.seating * 3 / 4), [this, &rank] { seat_viewer(rank); });
  }
  sim().after(plan.seating, [this] { act(); });
  widen();
  fmt::print("   s  live bridges ended dials | packets pings links renditions strays | busy packets\n");
}

// The edges' connections refer to the hosts.
FullFleet::~FullFleet() {
  for (const NodeId id : with_role(Role::edge)) sim().crash(id);
  for (const auto& [id, listed] : sim().fleet().members()) sim().hardware(id).shared = {};
  for (const auto& [id, listed] : sim().fleet().members()) sim().network().machine_of(id)->kernel = {};
}

void FullFleet::share_cores() {
  for (const Homes::Site& site : sim().fleet().homes().machines()) {
    SimCores& cores = cores_.emplace_back();
    cores.stolen = kStolen;
    sim().network().machine_of(site.with_role(Role::edge).front())->kernel = {
        &cores, &cores.add(kKernelThreads), kPacket};
    for (const auto& nodes : site.nodes) {
      for (const NodeId id : nodes) {
        const double threads = member(id).role == Role::edge ? kEdgeThreads : 1;
        sim().hardware(id).shared = {&cores, &cores.add(threads), kNodeMessage};
        sim().hardware(id).client_message = kClientMessage;
      }
    }
  }
  report_cores(std::vector<Duration>(cores_.size()));
}

// As the kernel does, twice a second.
void FullFleet::report_cores(std::vector<Duration> worked) {
  constexpr Duration kSpan = 500ms;
  const double kept = std::exp(-to_seconds(kSpan) / to_seconds(kTheftSpell));
  for (const auto& [id, listed] : sim().fleet().members()) {
    const size_t machine = sim().fleet().homes().machine_of(id);
    const double share = to_seconds(cores_[machine].worked - worked[machine]) / to_seconds(kSpan);
    sim().hardware(id).cores = {std::min(share, 1 - cores_[machine].stolen), cores_[machine].stolen};
  }
  for (size_t machine = 0; machine < cores_.size(); ++machine) {
    double& luck = luck_[machine];
    luck = kept * luck + std::sqrt(1 - kept * kept) * std::normal_distribution()(thieves_);
    cores_[machine].stolen =
        std::min(kStolen * std::exp(kTheftSpread * (luck - kTheftSpread / 2)), kMostStolen);
    unstolen_s_ += (1 - cores_[machine].stolen) * to_seconds(kSpan);
  }
  std::ranges::transform(cores_, worked.begin(), &SimCores::worked);
  sim().after(kSpan, [this, worked] { report_cores(worked); });
}

void FullFleet::create_battle(Rank& rank, Duration voting) {
  const BattleSpec spec = thin_battle(rank.hosts, voting / 1s * 1s + 1s, 10s);
  const NodeId asked = with_role(Role::edge)[draw(plan_.machines)];
  const auto again = [=, this, &rank] { sim().after(1s, [=, this, &rank] { create_battle(rank, voting); }); };
  const auto created = [=, this, &rank](const BattleId& battle) {
    rank.battle = battle;
    for (const HostSpec& host : spec.hosts)
      sim().after(sim().between(0s, 500ms), [=, this, &rank] { seat_host(rank, battle, host.id); });
    sim().after(voting + deadline::kGrace, [this, &rank] { create_battle(rank, kBattleLength); });
  };
  sim().after(0s, asked, [=, this] {
    edge(asked)->edge.mint({}, [=, this](const Result<BattleId>& battle) {
      if (!battle) return again();
      recorder().create(*battle, spec, now());
      edge(asked)->edge.stage().run(*battle, command::Create{spec},
                                    [=](const auto& made) { made ? created(*battle) : again(); });
    });
  });
}

// A client asks one of the edges over which its battle is spread, as those of `duelcast load` do.
void FullFleet::ask_directions(Person& person, const BattleId& battle,
                               const std::function<void(const std::vector<std::string>&)>& then) {
  const bool hosts = person.viewer == nullptr;
  const size_t width =
      hosts ? 1 : edges_for_audience(static_cast<double>(person.rank->viewers), 0, sim().fleet().settings());
  const NodeId id =
      sim().fleet().homes().ranked(battle, Role::edge, 1 + draw(std::min(width, plan_.machines))).back();
  sim().after(0s, id, [=, this, &person] {
    sim().charge(id, 0);
    Edge& asked = edge(id)->edge;
    const std::vector<std::string> named = asked.find_edges(battle, hosts);
    person.served_at = now();
    person.last_resort = named;
    std::ranges::copy(asked.spare_edges(battle, hosts, named), std::back_inserter(person.last_resort));
    if (plan_.resort == FullFleetPlan::Resort::any_edge) person.last_resort = all_edges_;
    if (plan_.resort == FullFleetPlan::Resort::none) person.last_resort.clear();
    then(named);
  });
}

void FullFleet::seat_host(Rank& rank, const BattleId& battle, const std::string& id) {
  Person& person = people_.emplace_back(Person{.rank = &rank});
  ask_directions(person, battle, [=, this, &person](const std::vector<std::string>& named) {
    person.host =
        &hosts_.emplace_back(*this, recorder(), edge_number(member(node_id(named.front()))), battle, id);
    person.host->use_edges(named);
  });
}

void FullFleet::seat_viewer(Rank& rank) {
  if (!rank.battle) return sim().after(1s, [this, &rank] { seat_viewer(rank); });
  Person& person = people_.emplace_back(Person{.viewer = &add_viewer(), .rank = &rank});
  SimViewer& viewer = *person.viewer;
  viewer.after_segment = [this, &person, &viewer] {
    const CutHeader header = viewer.segments.back().header;
    const bool picture = !viewer.segments.back().layout.is_bridge();
    ++(picture ? pictures_ : bridges_);
    if (picture) oldest_picture_ = std::max(oldest_picture_, check::between(header.cut_ms, sim().wall_ms()));
    viewer.segments.clear();
    viewer.chained.clear();
    if (header.phase >= Phase::result && person.rank->battle != viewer.client().battle()) go_on(person, true);
  };
  viewer.after_run = [this, &person](Code code) {
    if (code != Code::ok) go_on(person, code == Code::ended);
  };
  arrive(person);
}

void FullFleet::arrive(Person& person) {
  ask_directions(person, *person.rank->battle, [this, &person](const std::vector<std::string>& named) {
    person.viewer->use_edges(named);
    go_on(person, false);
  });
}

// It joins the next battle on the connection that it has.
void FullFleet::go_on(Person& person, bool to_another) {
  if (to_another && person.rank->battle == person.viewer->client().battle())
    return sim().after(1s, [this, &person] { go_on(person, true); });
  person.viewer->join(*person.rank->battle, draw_layout(person.rank->hosts));
}

void FullFleet::act() {
  sim().after(kTick, [this] { act(); });
  const auto some = [this](Duration every, const auto& action) {
    const auto count = (std::ssize(people_) * kTick + sim().between(0s, every)) / every;
    for (int64_t i = 0; i < count; ++i) {
      Person& person = people_[draw(people_.size())];
      if (person.viewer != nullptr && person.viewer->client().has_run()) action(person);
    }
  };
  some(kTapEvery, [this](Person& person) { person.viewer->switch_to(draw_layout(person.rank->hosts)); });
  some(kVoteEvery, [this](Person& person) {
    const client::Viewer& client = person.viewer->client();
    if (client.enrolled() && client.countdown(now()) > 0s) person.viewer->vote(draw(person.rank->hosts));
  });
  // Another takes the place of each one who goes.
  some(kStay, [this](Person& person) {
    if (person.viewer->client().open_votes() > 0) return;
    person.viewer->close();
    arrive(person);
  });
}

void FullFleet::widen() {
  sim().after(250ms, [this] { widen(); });
  const Duration patience = plan_.resort == FullFleetPlan::Resort::any_edge ? 1500ms : 3s;
  for (Person& person : people_) {
    if (person.last_resort.empty()) continue;
    const bool served = person.host != nullptr
                            ? person.host->client().feeding()
                            : person.viewer->client().connected() && !person.viewer->client().racing();
    if (served) person.served_at = now();
    if (now() < person.served_at + patience) continue;
    const std::vector<std::string> edges = std::exchange(person.last_resort, {});
    person.host != nullptr ? person.host->use_edges(edges) : person.viewer->use_edges(edges);
  }
}

size_t FullFleet::draw_skewed(size_t count) {
  std::vector<double> odds(count);
  for (size_t place = 0; place < count; ++place) odds[place] = std::pow(place + 1.0, -kLayoutSkew);
  return std::discrete_distribution<size_t>(odds.begin(), odds.end())(sim().rng());
}

Layout FullFleet::draw_layout(size_t hosts) {
  constexpr std::array<Size, kSizes> kSizesByRank = {2, 1, 3, 0, 6, 5, 7, 4};
  std::vector<Focus> focuses = {kGridFocus};
  for (size_t seat = 0; seat < hosts; ++seat) focuses.push_back(seat_focus(seat));
  for (size_t pair = 0; pair < hosts * hosts; ++pair) {
    if (pair / hosts != pair % hosts) focuses.push_back(pair_focus(pair / hosts, pair % hosts));
  }
  const Focus focus = focuses[draw_skewed(focuses.size())];
  return {focus, kSizesByRank[draw_skewed(kSizes)]};
}

bool FullFleet::strays(const Person& person) {
  const Homes& homes = sim().fleet().homes();
  const size_t at = homes.machine_of(node_id("edge" + std::to_string(person.viewer->client().edge())));
  const size_t home = homes.home_of(person.viewer->client().battle().nonce);
  const size_t steps = std::max(at, home) - std::min(at, home);
  const size_t width =
      edges_for_audience(static_cast<double>(person.rank->viewers), 0, sim().fleet().settings());
  return std::min(steps, plan_.machines - steps) > (width + Homes::kNeighbours) / 2;
}

FullFleet::Figures FullFleet::play(Duration span) {
  const auto counts = [this] {
    const PacketCounts packets = sim().network().packets();
    Duration worked{};
    for (const SimCores& cores : cores_) worked += cores.worked;
    // Each packet is counted at both of its ends.
    return std::array{pictures_ * to_seconds(thin_battle().media.segment()),
                      bridges_,
                      total(Role::edge, "viewers_turned_out_total"),
                      static_cast<double>(packets[Traffic::client_dials]) / 2,
                      static_cast<double>(packets.between_nodes()) / 2,
                      static_cast<double>(packets[Traffic::pings]) / 2,
                      to_seconds(worked),
                      unstolen_s_};
  };
  const auto before = counts();
  run_for(span);
  const auto after = counts();
  const auto machines = static_cast<double>(plan_.machines);
  Figures mean;
  double unstolen = 0;
  const std::array rates{&mean.live,    &mean.bridges, &mean.ended, &mean.dials,
                         &mean.packets, &mean.pings,   &mean.busy,  &unstolen};
  for (size_t i = 0; i < rates.size(); ++i) *rates[i] = (after[i] - before[i]) / machines / to_seconds(span);
  mean.busy /= unstolen;
  mean.for_packets = 2 * mean.packets * to_seconds(kPacket) / unstolen;
  for (const NodeId id : with_role(Role::relay))
    mean.relay_links += static_cast<double>(sim().open_links(id)) / machines;
  mean.renditions = total(Role::relay, "renditions") / machines;
  double seated = 0;
  for (const Person& person : people_) {
    if (person.viewer == nullptr || person.viewer->last_picture < now() - 2s) continue;
    ++seated;
    mean.strays += strays(person) ? 1 : 0;
  }
  mean.strays /= std::max(seated, 1.0);
  fmt::print(
      "{:4} {:5.0f} {:7.1f} {:5.1f} {:5.1f} | {:7.0f} {:5.0f} {:5.0f} {:10.0f} {:5.0f}% | {:3.0f}% "
      "{:6.0f}%\n",
      (now() - zero_) / 1s, mean.live, mean.bridges, mean.ended, mean.dials, mean.packets, mean.pings,
      mean.relay_links, mean.renditions, 100 * mean.strays, 100 * mean.busy, 100 * mean.for_packets);
  std::fflush(stdout);
  return mean;
}

}  // namespace duelcast::test
