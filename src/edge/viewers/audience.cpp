#include "edge/viewers/audience.h"

#include <algorithm>
#include <ranges>

#include "edge/viewers/viewer.h"

namespace duelcast {
namespace {

constexpr double kTakeoverSlack = 1.08;
// A loop that is this busy counts as full, so a slow machine is sent fewer viewers.
constexpr double kFullBusyShare = 0.8;
// One that spends this much on sending takes no new ones. The rest is for its input, and for those who
// resume.
constexpr double kFullSendingShare = 0.65;
// Those who are turned away may keep it this busy, and so many of its audience get in each second regardless.
constexpr double kMostBusyShare = 0.9;
constexpr double kAdmittedWhenFull = 0.02;
// A rush is slowed down from this share of that on.
constexpr double kCarefulAbove = 0.5;
// An edge with fewer runs and connections is not late because of them.
constexpr int64_t kFewRuns = 250;
// The order in which viewers are handed on is worked out again after this long.
constexpr Duration kOrderKept = 2s;
// In a Goodbye, whose bytes count against the bitrate cap.
constexpr size_t kEdgesNamed = 2;
// Viewers leave over this long, so that the other edges meet no herd.
constexpr Duration kLeavingSpread = 2s;
// Of its audience in a second, and at least so many.
constexpr double kAdmittedInDoubt = 0.08;
constexpr double kLeastAdmitted = 50;
constexpr double kAdmittedInOutage = 10;
// An edge has the packets for a further one for each viewer that it has fewer than this.
constexpr double kSmallAudience = 200;
constexpr int64_t kLeastProbesPerS = 5;
constexpr int64_t kRunsForProbePerS = 100;
constexpr Duration kWelcomeEvery = 50ms;

}  // namespace

Audience::Counters::Counters(Metrics& metrics)
    : segments(metrics.counter("segments_sent_total", "Segments sent to viewers")),
      bridges(metrics.counter("bridges_sent_total", "Bridge segments sent in place of a late picture")),
      late_segments(
          metrics.counter("segments_late_total", "Segments sent after a 300 ms buffer would have run out")),
      joins(metrics.counter(R"(joins_total{outcome="joined"})", "Joins and resumes")),
      refused_joins(metrics.counter(R"(joins_total{outcome="refused"})", "Joins and resumes")),
      switches(
          metrics.counter(R"(switches_total{outcome="next_boundary"})", "Taps that were not superseded")),
      slow_switches(
          metrics.counter(R"(switches_total{outcome="later_boundary"})", "Taps that were not superseded")),
      refused_switches(
          metrics.counter(R"(switches_total{outcome="refused"})", "Taps that were not superseded")),
      broken_runs(metrics.counter("runs_broken_total", "Runs that ended before their battle did")),
      limited(metrics.counter("viewer_rate_limited_total", "Taps and votes over a viewer's limits")),
      shed(metrics.counter("viewers_shed_total", "Viewers sent to other edges for lack of CPU")) {}

Audience::Audience(Node& node, Battles& battles, Voting& voting, delivery::Subscriber& subscriber,
                   Directions& directions)
    : Part(node),
      battles(battles),
      voting(voting),
      streams(subscriber.streams()),
      counters(node.metrics()),
      upstreams_(subscriber.upstreams()),
      directions_(directions),
      draining_(node.self().draining) {
  directions.loads().on_choked = [this] { carry(0, 0); };
  node.metrics().gauge("viewers", "Viewers with a run, unless they seem gone", [this] { return runs_; });
  node.metrics().gauge("edge_lateness_seconds",
                       "How late sends have been of late. From 0.025 on, joins are refused",
                       [this] { return to_seconds(pressure_.lateness()); });
  node.metrics().gauge("edge_load_share",
                       "The share in use of the nearest limit: viewers, bitrate, connections or CPU",
                       [this] { return load(); });
  node.metrics().gauge("viewer_bytes_per_second", "The sum of the viewers' bitrates",
                       [this] { return bits_per_s_ / 8.0; });
}

uint32_t Audience::add(Viewer& viewer) {
  pressure_.jams().count_connection();
  while (!viewers_.emplace(++next_number_, &viewer).second) {
  }
  return next_number_;
}

void Audience::remove(uint32_t number) {
  viewers_.erase(number);
  unwelcomed_.erase(number);
}

void Audience::welcome(uint32_t number) {
  unwelcomed_.insert(number);
  if (!welcome_.pending()) welcome_waiting();
}

std::optional<size_t> Audience::connections_per_s() const {
  if (!node_.in_doubt() && !pressure_.jammed()) return turnstile_.connections_per_s();
  const auto runs = static_cast<double>(runs_ + places.lent);
  // Until TCP has resent, nearly all who dial are about to hear from their own connections.
  const double ration = node_.hearing().heard_again(node_.now())
                            ? std::max(kLeastAdmitted, kAdmittedInDoubt * runs)
                            : kAdmittedInOutage;
  return static_cast<size_t>(std::max(ration, kSmallAudience - runs));
}

// After a gap that all edges have shared, viewers are about to hear from their own. A lost edge's are not.
bool Audience::is_worth_moving_to() const {
  return upstreams_.steady() || (upstreams_.on_time() && directions_.loads().just_lost_a_neighbour());
}

void Audience::welcome_waiting() {
  while (!unwelcomed_.empty() && supplied() && is_worth_moving_to() && !draining_ &&
         has_room(1, 0, Newcomer::resuming)) {
    find(unwelcomed_.extract(unwelcomed_.begin()).value())->say_ready();
  }
  if (!unwelcomed_.empty()) welcome_.set_in(kWelcomeEvery);
}

Viewer* Audience::find(uint32_t number) const {
  const auto found = viewers_.find(number);
  return found == viewers_.end() ? nullptr : found->second;
}

std::vector<std::string> Audience::other_edges(const BattleId& battle) const {
  const Directions::Viewers viewers = Directions::viewers_of(battles, battle);
  std::vector<std::string> urls;
  if ((!leaving_.empty() || pressure_.behind() || node_.cpu().stalls()) && !draining_)
    urls = directions_.with_room(battle, viewers);
  if (urls.empty()) urls = directions_.away_from_here(battle, viewers);
  urls.resize(std::min(urls.size(), kEdgesNamed));
  return urls;
}

std::string Audience::edge_with_room(const BattleId& battle, bool or_abroad) const {
  // A refusal has to fit the small messages' burst at the lowest bitrate.
  constexpr size_t kLongestNamedUrl = 80;
  const Directions::Viewers viewers = Directions::viewers_of(battles, battle);
  auto urls = directions_.with_room(battle, viewers);
  if (urls.empty() && or_abroad) urls = directions_.abroad(battle, viewers);
  return urls.empty() || urls.front().size() > kLongestNamedUrl ? "" : urls.front();
}

bool Audience::has_room(size_t runs, uint32_t bits_per_s, Newcomer who) const {
  const bool watching = who != Newcomer::fresh;
  if (runs > 0 && who != Newcomer::staying &&
      pressure_.step() >= (watching ? Pressure::refuse_resuming : Pressure::refuse_new))
    return false;
  if (runs > 0 && !watching && !has_time_for(runs)) return false;
  if (runs > 0 && !watching && shedding_.share(node_.now(), runs_) >= 1 && directions_.loads().room() > 0)
    return false;
  const double slack = watching ? kTakeoverSlack : 1;
  const Settings& settings = node_.settings();
  return (runs == 0 || static_cast<double>(runs_ + runs) <= settings.edge_viewers * slack) &&
         static_cast<double>(bits_per_s_ + bits_per_s) <= settings.edge_mbit_per_s * 1e6 * slack;
}

// Handshakes and requests take only the time that is left over, so theirs is not counted.
double Audience::sending_load() const {
  return (pressure_.sending_share() - handshake_share_) / kFullSendingShare;
}

// The measure trails a rush, so it is scaled to the runs of now.
bool Audience::has_time_for(size_t runs) const {
  if (pressure_.busy_share() - handshake_share_ > kFullBusyShare) return false;
  return sending_load() < kCarefulAbove ||
         sending_load() * static_cast<double>(runs_ + runs) < pressure_.mean_runs();
}

bool Audience::admit(uint32_t bits_per_s, Newcomer who) {
  const bool room = has_room(1, bits_per_s, who);
  if (!room) turnstile_.note_refusal(node_.now());
  if (who != Newcomer::resuming) return room;
  if (room) turnstile_.note_resume();
  // The runs of now would more than fill the loop. A dead edge's viewers come faster than the measure
  // follows.
  if (pressure_.busy_share() * static_cast<double>(runs_) > pressure_.mean_runs()) pressure_.need_time();
  return room;
}

// The bitrate cap lets a viewer catch up only slowly, so stalls add up. It must leave while a move still
// fits.
bool Audience::hands_on(Time now, const Run& run) {
  if (!node_.cpu().stalls() || run.behind(now) < deadline::kLatePicture || directions_.loads().room() == 0)
    return false;
  ++counters.shed;
  return true;
}

bool Audience::needs_relief() const { return pressure_.busy_share() - handshake_share_ > CpuLoad::kRelieved; }

// This edge must shed viewers anyway, and might get to the tap only in time to refuse it.
bool Audience::hands_on_with_tap(Time now, const Run& run) {
  if (!run.tap_fits_a_move(now) || !pressure_.behind() || !needs_relief() || directions_.loads().room() == 0)
    return false;
  ++counters.shed;
  return true;
}

double Audience::load() const {
  return std::max({static_cast<double>(runs_) / node_.settings().edge_viewers,
                   static_cast<double>(bits_per_s_) / (node_.settings().edge_mbit_per_s * 1e6),
                   connection_share_, sending_load(), node_.cpu().share() / kFullBusyShare,
                   shedding_.share(node_.now(), runs_),
                   node_.cpu().stalls() || directions_.loads().choked() ? 1.0 : 0.0});
}

bool Audience::crowded() const { return runs_ >= kFewRuns; }

bool Audience::may_probe() { return probes_.take(node_.now(), kLeastProbesPerS + runs_ / kRunsForProbePerS); }

void Audience::carry(int runs, int64_t bits_per_s) {
  runs_ += runs;
  bits_per_s_ += bits_per_s;
  pressure_.count_runs(runs_);
  // An edge that has shed down to a few runs may still have too many.
  const bool many = std::max(runs_, connections_) >= kFewRuns || directions_.loads().choked() ||
                    (runs_ > 0 && needs_relief());
  pressure_.set_on(many);
  if (many) return;
  turnstile_.open();
  leaving_.clear();
}

void Audience::on_probe() {
  if (pressure_.take_rush()) directions_.loads().knock();
  const bool full = pressure_.busy_share() > kMostBusyShare || pressure_.step() != Pressure::none;
  turnstile_.adjust(node_.now(), full,
                    std::max(kLeastAdmitted, kAdmittedWhenFull * static_cast<double>(runs_)));
  directions_.loads().post_if_changed();
  shed();
  carry(0, 0);
}

void Audience::count_connections(size_t in_use, size_t most, double handshake_share) {
  handshake_share_ = handshake_share;
  connections_ = static_cast<int64_t>(in_use);
  connection_share_ = static_cast<double>(in_use) / static_cast<double>(most);
  carry(0, 0);
}

void Audience::on_drain() {
  stopping_ = draining_ = true;
  send_away();
}

void Audience::on_fleet_change() {
  const bool was_draining = std::exchange(draining_, stopping_ || node_.self().draining);
  if (draining_ && !was_draining) send_away();
}

std::vector<std::pair<uint32_t, Viewer*>> Audience::in_order() const {
  std::vector<std::pair<uint32_t, Viewer*>> viewers(viewers_.begin(), viewers_.end());
  std::ranges::sort(viewers);
  return viewers;
}

void Audience::send_away() {
  const auto viewers = in_order();
  for (size_t i = 0; i < viewers.size(); ++i)
    viewers[i].second->send_away(node_.now() + kLeavingSpread * i / viewers.size(), Code::draining);
}

// The viewers of the largest battles go first, since other edges have their renditions anyway. Among those
// the earliest go first, as a newcomer may be behind already from its last move.
void Audience::order_for_shedding() {
  std::vector<std::pair<int64_t, uint32_t>> order;
  for (const auto& [number, viewer] : viewers_) {
    if (const Run* run = viewer->run(); run != nullptr && run->started() && !viewer->leaving())
      order.emplace_back(-int64_t{battles.viewers(run->battle_id())}, number);
  }
  std::ranges::sort(order, std::greater());
  const auto numbers = std::views::values(order);
  next_to_shed_.assign(numbers.begin(), numbers.end());
  ordered_at_ = node_.now();
}

void Audience::shed() {
  const auto watches = [this](uint32_t number) {
    const Viewer* viewer = find(number);
    return viewer != nullptr && viewer->run() != nullptr;
  };
  std::erase_if(leaving_, std::not_fn(watches));
  const Time now = node_.now();
  const bool choked = directions_.loads().choked();
  size_t due = shedding_.due(now, {.busy_share = choked ? 1 : pressure_.busy_share() - handshake_share_,
                                   .late = choked || pressure_.behind(),
                                   .staying = static_cast<double>(runs_ - std::ssize(leaving_)),
                                   .room = node_.in_doubt() && !choked ? 0 : directions_.loads().room()});
  if (due > 0 && now >= ordered_at_ + kOrderKept) order_for_shedding();
  for (; due > 0 && !next_to_shed_.empty(); next_to_shed_.pop_back()) {
    const uint32_t number = next_to_shed_.back();
    if (!watches(number) || find(number)->leaving()) continue;
    find(number)->send_away(now, Code::overloaded);
    leaving_.push_back(number);
    ++counters.shed;
    --due;
  }
}

}  // namespace duelcast
