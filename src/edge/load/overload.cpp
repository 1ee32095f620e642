#include "edge/load/overload.h"

#include <spdlog/spdlog.h>

namespace duelcast {
namespace {

// A loop that spends this much on sending has just the time left for a finale's input, and for those who
// resume.
constexpr double kFullSendingShare = 0.65;
// A rush is slowed down from this share of that on.
constexpr double kCarefulAbove = 0.5;
// All runs are paired within a quarter of a second. They part again the faster, the more time the loop has.
constexpr double kPairedPerS = 4;
constexpr double kPartedPerS = 1.5;
// To the cost of a paired run.
constexpr double kUnpairingAdds = 0.5;
// A run that is paired has a write this often.
constexpr Duration kLongestPair = 500ms;
// An edge that ends runs keeps as many as would take this share of its loop to send. Input takes about an
// eighth, and the rest is for catching up.
constexpr double kKeptSendingShare = 0.72;
// One that hands viewers on keeps no fewer than would take this share.
constexpr double kRelievedSendingShare = 0.55;
constexpr double kLeastShare = 0.01;
// The shares of its runs that it keeps at a time, whatever that measure says.
constexpr double kLeastKept = 0.15;
constexpr double kMostKept = 0.9;
constexpr Duration kLongestLook = 500ms;
// So long into a shortage, the measures have forgotten the cost from before it.
constexpr Duration kCostSettled = 500ms;
constexpr Duration kOverRemembered = 10s;
// Whether the runs trail takes a look at each, so it is asked no more often.
constexpr Duration kSoundEvery = 250ms;

}  // namespace

Overload::Overload(Node& node, EdgeLoads& loads, Viewers viewers)
    : node_(node), loads_(loads), viewers_(std::move(viewers)) {
  gave_up_at_.fill(kLongAgo);
  loads.on_choked = [this] { review(); };
  node.metrics().gauge("edge_level", "How loaded the edge is, from 0 for calm to 11 for ending runs",
                       [this] { return static_cast<int>(level_); });
  node.metrics().gauge("edge_lateness_seconds",
                       "How late sends have been of late. From 0.025 on, joins are refused",
                       [this] { return to_seconds(meter_.lateness()); });
}

// Handshakes and requests take only the time that is left over, so theirs is not counted.
double Overload::sending_load() const {
  return (meter_.sending_share() - handshake_share_) / kFullSendingShare;
}

// The measure trails a rush, so it is scaled to the runs of now. An edge that has had to hand viewers on
// leaves further ones to its neighbours.
double Overload::need() const {
  if (shedding_.share(node_.now(), runs_) >= 1 && signs_.neighbours_have_room) return 1;
  if (sending_load() < kCarefulAbove) return sending_load();
  return sending_load() * static_cast<double>(runs_ + 1) / std::max(meter_.mean_runs(), 1.0);
}

// Pairs make an edge seem to have room, and so does the first moment of a shortage.
double Overload::share_in_use() const {
  const bool lacks_room =
      node_.cpu().stalls() || loads_.choked() || gives_up(Comfort::open_door) || signs_.just_over;
  return std::max({sending_load(), node_.cpu().share() / kFullBusyShare, shedding_.share(node_.now(), runs_),
                   lacks_room ? 1.0 : 0.0});
}

Duration Overload::own_delay(Duration unread) const {
  if (!measuring()) return unread;
  const Duration overdue = node_.now() - std::min(node_.now(), meter_.due());
  return std::max({unread, meter_.last_lateness(), overdue}) + 2 * meter_.lateness();
}

void Overload::count_runs(int64_t runs) {
  runs_ = runs;
  review();
}

void Overload::count_connections(int64_t connections, double handshake_share) {
  connections_ = connections;
  handshake_share_ = handshake_share;
  review();
}

// The runs of now would more than fill the loop. A dead edge's viewers come faster than the measure follows.
void Overload::note_resume() {
  if (meter_.busy_share() * static_cast<double>(runs_) <= meter_.mean_runs()) return;
  needed_time_at_ = node_.now();
  review();
}

// Timers go first, so they stay on time in a loop that lone votes have filled.
void Overload::note_tap(Duration unread) {
  if (!measuring()) return;
  tapped_at_ = node_.now();
  meter_.note_unread(unread);
  if (meter_.unread() <= deadline::kVoteAnswer) return;
  needed_time_at_ = node_.now();
  review();
}

void Overload::note_loss(Time now, double share) {
  if (jams_.note_loss(now, share)) review();
}

void Overload::review() {
  const Time now = node_.now();
  // An edge that has shed down to a few runs may still have too many.
  const bool measures = std::max(runs_, connections_) >= kFewRuns || loads_.choked() || jams_.jammed() ||
                        level_ >= Level::late || now < gave_up_at(Comfort::runs) + kOverRemembered ||
                        shedding_.share(now, runs_) > 0 ||
                        (runs_ > 0 && meter_.busy_share() - handshake_share_ > CpuLoad::kRelieved);
  if (measures != measuring()) {
    meter_ = LoopMeter(node_);
    signs_ = {};
    paired_share_ = 0;
    if (measures) jams_.skip_links();
    look_.set(measures ? meter_.due() : kNever);
  }
  signs_.stalls = node_.cpu().stalls();
  if (measures) {
    signs_.lateness = meter_.lateness();
    signs_.last_lateness = meter_.last_lateness();
    signs_.busy_share = meter_.busy_share() - handshake_share_;
    signs_.need = need();
    signs_.jammed = jams_.jammed();
    signs_.choked = loads_.choked();
    signs_.votes_in_the_way = now < needed_time_at_ + deadline::kVoteAnswer;
    signs_.just_over = now < gave_up_at(Comfort::runs) + kOverRemembered;
    signs_.pairing = paired_share_ > 0 && now < paired_at_ + 2 * kLongestPair;
  }
  if (const Level before = std::exchange(level_, level_of(signs_, level_)); level_ != before) {
    spdlog::debug("{} is {}, with {} runs, {:.2f} of its loop busy and {} ms late", node_.self().name,
                  name_of(level_), runs_, signs_.busy_share, signs_.lateness / 1ms);
  }
  for (size_t comfort = 0; comfort < gave_up_at_.size(); ++comfort) {
    if (gives_up(static_cast<Comfort>(comfort))) gave_up_at_[comfort] = now;
  }
}

void Overload::look() {
  const Time now = node_.now();
  const Duration span = meter_.look(node_, runs_, viewers_.waited());
  look_.set(meter_.due());
  jams_.look_at_links(now);
  if (jams_.take_rush(runs_, LoopMeter::kLookEvery)) loads_.knock();

  signs_.neighbours_have_room = loads_.room() > 0;
  time_shortage(span);
  review();
  pace_pairs(span);
  loads_.post_if_changed();
  viewers_.looked();
}

void Overload::time_shortage(Duration span) {
  const Time now = node_.now();
  if (!gives_up(Comfort::resumes) || signs_.lateness < kLateFrom) {
    signs_.behind_for = std::max(signs_.behind_for - 2 * span, 0us);
    if (signs_.behind_for == 0us) shortage_ = {};
    return;
  }
  // A pause of the process is no shortage, however long.
  span = std::min(span, kLongestLook);
  signs_.behind_for += span;
  if (signs_.behind_for > kCostSettled) {
    shortage_.carried += meter_.carried().in_pairs * to_seconds(span);
    shortage_.sending += meter_.sending_share() * to_seconds(span);
  }
  if (signs_.behind_for < kOverAfter || now < sounded_at_ + kSoundEvery) return;
  sounded_at_ = now;
  signs_.sinking = viewers_.trailing();
}

void Overload::pace_pairs(Duration span) {
  const double spare = signs_.lateness < kLateFrom ? std::max(kFullBusyShare - signs_.busy_share, 0.0) : 0;
  const double per_s = level_ >= Level::swamped ? kPairedPerS : -kPartedPerS * spare;
  paired_share_ = std::clamp(paired_share_ + per_s * to_seconds(span), 0.0, 1.0);
}

bool Overload::sheds_at_once() const {
  return gives_up(Comfort::kept_viewers) && signs_.busy_share > CpuLoad::kRelieved &&
         std::max(signs_.lateness, signs_.last_lateness) >= kBehindFrom;
}

size_t Overload::movers_due(int64_t staying) {
  const Time now = node_.now();
  const bool choked = signs_.choked;
  // In the first round the measure still has the cost from before the shortage.
  const double most = meter_.carried().singly / std::max(meter_.sending_share(), kLeastShare);
  const bool measured = !choked && sheds_at_once() && shedding_.share(now, runs_) > 0 &&
                        static_cast<double>(staying) < kFullBusyShare * most;
  const double unpaired_share =
      signs_.busy_share * (1 + (signs_.pairing ? kUnpairingAdds * paired_share_ : 0));
  return shedding_.due(now, {.wanted = gives_up(Comfort::kept_viewers),
                             .busy_share = choked ? 1 : unpaired_share,
                             .late = choked || sheds_at_once(),
                             .staying = static_cast<double>(staying),
                             .fitting = measured ? kRelievedSendingShare * most : 0,
                             .room = node_.in_doubt() && !choked ? 0 : loads_.room()});
}

size_t Overload::endings_due() {
  if (!gives_up(Comfort::runs)) return 0;
  const auto runs = static_cast<double>(runs_);
  // A late edge's clients keep it busy with races, so only the cost of a write tells what it could carry.
  const double fitting = kKeptSendingShare * shortage_.carried / std::max(shortage_.sending, kLeastShare);
  const double kept = std::clamp(fitting, kLeastKept * runs, kMostKept * runs);
  spdlog::warn("this edge has been behind for seconds, and no neighbour has room: it ends {} of {} runs",
               static_cast<size_t>(runs - kept), runs_);
  // Telling those viewers takes time too, so a further round waits as long as the first.
  signs_.behind_for = 0us;
  shortage_ = {};
  review();
  return static_cast<size_t>(runs - kept);
}

}  // namespace duelcast
