#include "edge/load/edge_loads.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <set>

#include "runtime/node/link_use.h"

namespace duelcast {
namespace {

constexpr Duration kPostEvery = 1s;
// Few posts get through to an edge whose links keep failing.
constexpr Duration kFootingKept = 10 * kPostEvery;
constexpr Duration kSoundKept = 1min;
constexpr size_t kMachinesTried = 8;
constexpr Duration kWatchedAfterCut = 5 * kPostEvery;
// An edge is given others' viewers up to this load, and only if it has this much less than they.
constexpr double kRoomBelow = 0.9;
constexpr double kLighterBy = 0.2;
// However many edges are full, each may fill so large a part of a neighbour's free seats with each post.
constexpr int kMostTakers = 4;
// A rise by so much is posted early, once it may leave the edge with no room.
constexpr double kRise = 0.15;
constexpr Duration kLeastPostGap = 100ms;
constexpr Duration kAnnounceEvery = 250ms;
// After a lag that all have shared, every edge has timed its ways anew by then.
constexpr Duration kLagKept = 3 * kPostEvery;
// In a lag that makes ways no slower than this, the blamer may have seen all its others as prompt.
constexpr Duration kBarelySlow = 25ms;
// A stall that others take for a silence then makes a look late enough for Hearing to count it.
constexpr Duration kLookEvery = 150ms;

struct PostLoad {
  static constexpr uint16_t kType = 500 | kNotice;
  // Empty if the edge takes no clients.
  std::optional<uint16_t> permille;
  // Only edges of 0.10.0 read it.
  WallMs wall_ms = 0;
  bool firm = false;
  // The sender has of late missed the receiver.
  bool missed = false;
};

struct Knock {
  static constexpr uint16_t kType = 501;
};

// The sender is handing viewers on, and has named the receiver to them.
struct AnnounceMovers {
  static constexpr uint16_t kType = 520 | kNotice;
  static constexpr Format kSince = 11;
};

struct TimeWay {
  static constexpr uint16_t kType = 504 | kNotice;
  int64_t sent_us = 0;
};

struct WayTimed {
  static constexpr uint16_t kType = 505 | kReply;
  int64_t sent_us = 0;
};

// The sender's only slow way is that to the receiver's machine, and another has just proved quick.
struct Blame {
  static constexpr uint16_t kType = 506 | kNotice;
};

}  // namespace

EdgeLoads::EdgeLoads(Node& node, std::function<double()> own)
    : Part(node), own_(std::move(own)), post_(node, [this] { post(); }) {
  node.on<PostLoad>([this](NodeId from, PostLoad post) {
    if (std::ranges::count(peers_, from) == 0) return;
    const bool was_open =
        std::exchange(posts_[from], post.permille ? *post.permille / 1000.0 : kClosed) != kClosed;
    // Lost packets show at both ends of a link. A stall shows at the far one, and an idle node may miss its
    // own.
    const bool stalls = !post.missed && node_.hearing().returns_of(node_.now(), from) > 1;
    firm_[from] = post.permille && post.firm && !stalls ? node_.now() : kLongAgo;
    // The sound edge loses packets to this machine, so it may doubt itself or be closed for a moment.
    const bool stays_sound = worse_off_ && sound_.contains(from) && (post.permille || was_open);
    sound_[from] = stays_sound || (post.permille && post.firm) ? node_.now() : kLongAgo;
    // Posts are too rare to show an idle edge whether it keeps being cut off. A full link makes no node deaf,
    // and after an outage of all no poster is firm, so neither gets more pings from this.
    const Homes& homes = node_.fleet().homes();
    const bool first_there = homes.machines()[homes.machine_of(from)].with_role(Role::edge).front() == from;
    if (post.firm && post.missed && first_there &&
        node_.hearing().recovered_since(node_.now() - kWatchedAfterCut))
      node_.send(from, Knock{});
    judge_link(from, /*blamed=*/false);
  });
  node.on<TimeWay>([this](NodeId from, TimeWay way) { node_.send(from, WayTimed{way.sent_us}); });
  node.on<WayTimed>([this](NodeId, WayTimed way) { blame(node_.now() - Time(Duration(way.sent_us))); });
  node.on<Blame>([this](NodeId from, Blame) { judge_link(from, /*blamed=*/true); });
  node.on<AnnounceMovers>(
      [this](NodeId, AnnounceMovers) { movers_until_ = node_.now() + deadline::kQuietAfterLoss; });
  node.on<Knock>([](NodeId, Knock) {});
  EdgeLoads::on_fleet_change();
  post_.set_in(Duration(node.world().random() % kPostEvery.count()));
}

void EdgeLoads::on_fleet_change() {
  const Homes& homes = node_.fleet().homes();
  const MachineNumber own = homes.machine_of(node_.id());
  std::vector<MachineNumber> machines = homes.neighbours(own, Role::edge);
  neighbours_ = machines.size();
  machines.push_back(own);
  peers_.clear();
  takers_.clear();
  for (const MachineNumber machine : machines)
    std::ranges::remove_copy(homes.machines()[machine].with_role(Role::edge), std::back_inserter(peers_),
                             node_.id());
  absl::erase_if(posts_, [this](const auto& entry) { return std::ranges::count(peers_, entry.first) == 0; });
}

double EdgeLoads::of(NodeId edge) const {
  if (edge != node_.id() && !node_.healthy(edge)) return kClosed;
  const auto found = posts_.find(edge);
  return found == posts_.end() ? 0 : found->second;
}

double EdgeLoads::mean() const {
  double sum = 0;
  int open = 0;
  for (const auto& [edge, load] : posts_) {
    if (!std::isfinite(of(edge))) continue;
    sum += load;
    ++open;
  }
  return sum / std::max(open, 1);
}

// This edge's own post is as old as the others', which may have risen alike since.
std::vector<std::pair<NodeId, double>> EdgeLoads::with_room() const {
  const double most = std::min(kRoomBelow, of(node_.id()) - kLighterBy);
  std::vector<std::pair<NodeId, double>> edges;
  for (const auto& [edge, load] : posts_) {
    if (load < most && node_.healthy(edge)) edges.emplace_back(edge, most - load);
  }
  return edges;
}

double EdgeLoads::room() const {
  double sum = 0;
  for (const auto& [edge, share] : with_room()) sum += share;
  return sum;
}

// Each full edge may have a line.
std::vector<std::pair<NodeId, double>> EdgeLoads::with_seats() const {
  std::vector<std::pair<NodeId, double>> edges;
  int takers = 1;
  for (const auto& [edge, load] : posts_) {
    if (edge == node_.id() || of(edge) == kClosed) continue;
    load < 1 ? void(edges.emplace_back(edge, 1 - load)) : void(++takers);
  }
  for (auto& [edge, share] : edges) share /= std::min(takers, kMostTakers);
  return edges;
}

// If the room has gone since the viewers were chosen, it was promised all the same.
void EdgeLoads::announce_movers() {
  announced_movers_at_ = node_.now();
  if (auto edges = with_room(); !edges.empty()) takers_ = std::move(edges);
  for (const NodeId edge : std::views::keys(takers_)) {
    Time& announced = announced_at_.try_emplace(edge, kLongAgo).first->second;
    if (node_.now() < announced + kAnnounceEvery) continue;
    announced = node_.now();
    node_.send(edge, AnnounceMovers{});
  }
}

// Viewers who are sent to a full machine make all its nodes late, however little each of them does.
double EdgeLoads::measure() {
  machine_.look(node_.now(), node_.world().core_shares());
  return std::max({own_(), machine_.share(), machine_.robbed() ? 1.0 : 0.0});
}

void EdgeLoads::post_if_changed() {
  if (node_.now() < posted_at_ + kLeastPostGap) return;
  const double load = measure();
  if (std::isfinite(load) && load > kRoomBelow - kRise && load > of(node_.id()) + kRise) post();
}

bool EdgeLoads::another_is_open() const {
  return std::ranges::any_of(peers_,
                             [this](NodeId peer) { return posts_.contains(peer) && of(peer) != kClosed; });
}

bool EdgeLoads::misses_a_machine() const {
  const Homes& homes = node_.fleet().homes();
  std::set<MachineNumber> all{homes.machine_of(node_.id())};
  std::set<MachineNumber> heard = all;
  for (const NodeId peer : peers_) {
    all.insert(homes.machine_of(peer));
    if (node_.healthy(peer)) heard.insert(homes.machine_of(peer));
  }
  return heard.size() < all.size();
}

void EdgeLoads::on_peer_health(NodeId peer) {
  failed_at_.erase(peer);
  if (node_.healthy(peer) || node_.fleet().find(peer) == nullptr) return;
  const Homes& homes = node_.fleet().homes();
  const MachineNumber machine = homes.machine_of(peer);
  const auto may_share_its_fate = [&](NodeId edge) {
    return edge == peer || (homes.machine_of(edge) == machine && machine != homes.machine_of(node_.id()));
  };
  if (std::ranges::any_of(peers_, may_share_its_fate)) failed_at_[peer] = node_.now();
}

bool EdgeLoads::just_lost_a_neighbour() const {
  const auto is_recent = [this](Time failed) { return node_.now() < failed + deadline::kQuietAfterLoss; };
  return !node_.in_doubt() && std::ranges::any_of(std::views::values(failed_at_), is_recent);
}

bool EdgeLoads::others_closed() const {
  const auto heard = [this](NodeId peer) { return node_.healthy(peer); };
  return std::ranges::any_of(peers_, heard) &&
         std::ranges::all_of(peers_, [this](NodeId peer) { return of(peer) == kClosed; });
}

// Jams counts by machine. Edges in the same place knock at each other, so their acknowledgements ride along.
void EdgeLoads::knock() {
  const Homes& homes = node_.fleet().homes();
  const MachineNumber own = homes.machine_of(node_.id());
  const auto& here = homes.machines()[own].with_role(Role::edge);
  const size_t place = std::ranges::find(here, node_.id()) - here.begin();
  for (const MachineNumber machine : homes.neighbours(own, Role::edge)) {
    const auto& edges = homes.machines()[machine].with_role(Role::edge);
    for (size_t step = 0; step < edges.size(); ++step) {
      const NodeId edge = edges[(place + step) % edges.size()];
      if (!node_.healthy(edge)) continue;
      node_.send(edge, Knock{});
      break;
    }
  }
}

std::set<MachineNumber> EdgeLoads::slow_machines() const {
  std::set<MachineNumber> slow;
  for (const NodeId peer : peers_) {
    if (node_.hearing().slowness_of(node_.now(), peer) > 0us && !node_.hearing().is_abroad(peer))
      slow.insert(node_.fleet().homes().machine_of(peer));
  }
  return slow;
}

// What is known of the other ways is up to a second old, so the first to turn slow proves nothing.
void EdgeLoads::time_another_way() {
  const std::set<MachineNumber> slow = slow_machines();
  if (slow.size() > 1) lagged_at_ = node_.now();
  if (slow.size() != 1) return;
  const Homes& homes = node_.fleet().homes();
  const auto other = std::ranges::find_if(peers_, [&](NodeId peer) {
    return node_.healthy(peer) && !node_.hearing().is_abroad(peer) &&
           !slow.contains(homes.machine_of(peer)) && homes.machine_of(peer) != homes.machine_of(node_.id());
  });
  if (other != peers_.end()) node_.send(*other, TimeWay{node_.now().time_since_epoch().count()});
}

// A way that is nearly slow may differ from a slow one only by chance.
void EdgeLoads::blame(Duration another_way) {
  const Time now = node_.now();
  const std::set<MachineNumber> slow = slow_machines();
  if (slow.size() > 1 || Hearing::slowness(2 * another_way) > 0us) lagged_at_ = now;
  if (now < lagged_at_ + kLagKept || node_.hearing().footing(now) != Hearing::Footing::firm) return;
  for (const NodeId peer : peers_) {
    if (slow.contains(node_.fleet().homes().machine_of(peer)) && node_.healthy(peer))
      node_.send(peer, Blame{});
  }
}

bool EdgeLoads::shares_the_link(NodeId peer) const {
  const Homes& homes = node_.fleet().homes();
  return node_.fleet().find(peer) != nullptr && homes.machine_of(peer) == homes.machine_of(node_.id());
}

// When all links are full, as after an outage, moves would only add to that. So it takes the word of another
// machine, given after the trouble here began. An edge that has that proof passes it on within its machine.
void EdgeLoads::judge_link(NodeId poster, bool blamed) {
  const Time now = node_.now();
  const size_t slow = slow_machines().size();
  slow_since_ = slow > 1 && 3 * slow >= 2 * neighbours_ ? std::min(slow_since_, now) : kNever;
  const Duration way = node_.hearing().slowness_of(now, poster);
  const bool alone_slow = way > kBarelySlow && slow_since_ <= now - way / 2 - deadline::kLateUpstream &&
                          node_.hearing().footing(now) == Hearing::Footing::firm;
  const bool proven = blamed && (shares_the_link(poster) ? slow_since_ != kNever : alone_slow);
  if (choked_ ? slow_since_ != kNever : !proven) return;
  choked_ = !choked_;
  if (choked_) post();
  on_choked();
}

// An edge that this one has missed cannot tell its stalls from lost packets, so this one has to notice them.
void EdgeLoads::look_for_stall() {
  const Time now = node_.now();
  node_.hearing().note_stall(now, now - look_due_);
  const auto missed = [&](NodeId peer) { return node_.hearing().returns_of(now, peer) > 0; };
  if (std::ranges::any_of(peers_, missed)) look_.set(look_due_ = now + kLookEvery);
}

// Links that keep failing may lead to neighbours that stall. Lost packets leave no such doubt, and their
// links may pass no post for long.
void EdgeLoads::judge_footing(Hearing::Footing footing) {
  const Time now = node_.now();
  absl::erase_if(firm_, [now](const auto& entry) { return entry.second <= now - kFootingKept; });
  absl::erase_if(sound_, [now](const auto& entry) { return entry.second <= now - kSoundKept; });
  losses_.look();
  // An idle edge has links only to its neighbours. If those have died, only a new link ends its deafness.
  if ((losses_.suspected() && !sound_.empty()) || node_.hearing().deaf_for(now) > Hearing::kSilence)
    try_links();
  // A silent edge can be sound only while this one's links go on failing.
  const bool failing = now < node_.hearing().last_return() + 2 * World::kLinkReset;
  const auto is_there = [&](const auto& entry) { return failing || node_.healthy(entry.first); };
  worse_off_ = (losses_.heavy() && !sound_.empty()) ||
               (footing == Hearing::Footing::shaky && std::ranges::any_of(firm_, is_there));
}

// A link that sends nothing loses nothing. A knock has it pinged for the next two seconds.
void EdgeLoads::try_links() {
  const Homes& homes = node_.fleet().homes();
  const MachineNumber own = homes.machine_of(node_.id());
  std::set<MachineNumber> tried{own};
  const auto knock_at = [&](NodeId peer) {
    if (tried.size() <= kMachinesTried && tried.insert(homes.machine_of(peer)).second)
      node_.send(peer, Knock{});
  };
  std::ranges::for_each(peers_, knock_at);
  for (const Role role : {Role::stage, Role::tally}) {
    if (const std::vector<CellNumber> cells = homes.cells_near(own, role); !cells.empty())
      std::ranges::for_each(node_.fleet().find_cell(cells.front())->members, knock_at);
  }
}

void EdgeLoads::post() {
  post_.set_in(kPostEvery);
  posted_at_ = node_.now();
  const Hearing::Footing footing = node_.hearing().footing(node_.now());
  judge_footing(footing);
  const double load = posts_[node_.id()] = measure();
  PostLoad post{.wall_ms = node_.world().wall_ms(),
                .firm = footing == Hearing::Footing::firm && !losses_.heavy()};
  if (std::isfinite(load)) post.permille = static_cast<uint16_t>(std::min(load, 60.0) * 1000);
  for (const NodeId peer : peers_) {
    post.missed = node_.hearing().returns_of(node_.now(), peer) > 0;
    if (post.missed && !look_.pending()) look_.set(look_due_ = node_.now() + kLookEvery);
    if (!node_.healthy(peer)) continue;
    node_.send(peer, post);
    if (choked_ && shares_the_link(peer)) node_.send(peer, Blame{});
  }
  time_another_way();
}

}  // namespace duelcast
