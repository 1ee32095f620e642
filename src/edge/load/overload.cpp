#include "edge/load/overload.h"

#include <spdlog/spdlog.h>

namespace duelcast {
namespace {

// A loop that spends this much on sending has just the time left for a finale's input, and for those who
// resume.
constexpr double kFullSendingShare = 0.65;
// A rush is slowed down from this share of that on.
constexpr double kCarefulAbove = 0.5;
// So many joins for each run are a rush, which is over after that time.
constexpr double kRushPerS = 0.1;
constexpr Duration kRushTakes = 2s;
// Runs are paired the faster, the later the edge is, and at most all within a quarter of a second. They part
// again the faster, the more time the loop has and the longer it has been on time.
constexpr double kPairedPerS = 4;
constexpr Duration kPairedFastestFrom = 150ms;
constexpr double kPartedPerS = 0.5;
// To the cost of a paired run.
constexpr double kUnpairingAdds = 0.5;
// A run that is paired has a write this often.
constexpr Duration kLongestPair = 500ms;
// Until the edge has ended runs.
constexpr double kMostRanked = 0.875;
// Times what fits in pairs.
constexpr double kFarTooMany = 1.5;
// An edge that ends runs keeps as many as take this share of its loop. The rest is for catching up, and for
// most of a finale.
constexpr double kKeptShare = 0.85;
// Of its runs, whatever one measure says.
constexpr double kLeastKept = 0.15;
// Until it has told the others it keeps fewer: by the first share if those are as many, and by the second at
// most.
constexpr double kLentForTelling = 0.12;
constexpr double kMostLent = 0.33;
// One that hands viewers on keeps no fewer than would take this share to send.
constexpr double kRelievedSendingShare = 0.55;
constexpr double kLeastShare = 0.01;
constexpr Duration kLongestLook = 500ms;
// So long into a shortage, the measures have forgotten the cost from before it, and runs are paired.
constexpr Duration kCostSettled = 1s;
// The door takes a fifth of a second to shut, and a client races once its segment is 0.3 s late.
constexpr Duration kStarvesFrom = 70ms;
constexpr Duration kOverRemembered = 10s;
constexpr Duration kShortageRemembered = 30s;
// While trouble lasts. A higher level is logged ten times as soon.
constexpr Duration kLogEvery = 10s;
// A loop that has a core for less of its busy time is late because of its machine.
constexpr double kWaitsBelow = 0.8;
// Edges with this load are given nobody for the sake of even machines. It leaves room for a finale.
constexpr double kLightBelow = 0.7;
// Neighbours whose links are short too have said so by then.
constexpr Duration kNeighboursHeard = 1500ms;
// Whether the runs are sinking takes a look at many, so it is asked no more often.
constexpr Duration kSoundEvery = 250ms;

}  // namespace

Overload::Overload(Node& node, EdgeLoads& loads, Viewers viewers)
    : node_(node), loads_(loads), viewers_(std::move(viewers)) {
  gave_up_at_.fill(kLongAgo);
  loads.on_choked = [this] { review(); };
  node.metrics().gauge("edge_level", "How loaded the edge is, from 0 for calm. At 12 and 14 it ends runs",
                       [this] { return static_cast<int>(level_); });
  node.metrics().gauge("edge_lateness_seconds",
                       "How late sends have been of late. From 0.025 on, a busy edge refuses joins",
                       [this] { return to_seconds(meter_.lateness()); });
}

// A loop that waits for its core does more at each turn, so waits limit it only once they make it late.
double Overload::counted_share() const {
  return node_.now() < short_at_ + kShortageRemembered ? 1 : meter_.on_core();
}

// Handshakes and requests take only the time that is left over, so theirs is not counted.
double Overload::sending_load() const {
  return (meter_.sending_share() - handshake_share_) * counted_share() / kFullSendingShare;
}

// The measure trails a rush, so it is scaled to the runs of now. An edge that has had to hand viewers on
// leaves further ones to its neighbours.
double Overload::need() const {
  if (shedding_.share(node_.now(), runs_) >= 1 && signs_.neighbours_have_room) return 1;
  if (sending_load() < kCarefulAbove) return sending_load();
  return sending_load() * static_cast<double>(runs_ + 1) / std::max(meter_.mean_runs(), 1.0);
}

// Pairs make an edge seem to have room, and so does the first moment of a shortage. Waits for a core count
// here, since they show that another machine would do better.
double Overload::share_in_use() const {
  const bool lacks_room = node_.cpu().stalls() || loads_.choked() || gives_up(Comfort::open_door) ||
                          signs_.just_over || link_.narrow(node_.now());
  return std::max({(meter_.sending_share() - handshake_share_) / kFullSendingShare,
                   node_.cpu().share() / kFullBusyShare, shedding_.share(node_.now(), runs_),
                   lacks_room ? 1.0 : 0.0});
}

// A round of timers that is far too long would hold up the very look that could end it.
bool Overload::takes_turns() const {
  if (gives_up(Comfort::single_writes)) return true;
  if (gives_up(Comfort::prompt_turns) && node_.now() < tapped_at_ + deadline::kSwitch) return true;
  // Viewers who wait in line race away unbidden, so it bears rounds that grow slowly, and all while it hands
  // on.
  const bool has_movers =
      hands_on() && signs_.neighbours_have_room && shedding_.share(node_.now(), runs_) > 0;
  return measuring() && level_ != Level::behind && !has_movers &&
         node_.now() >= meter_.due() + std::max(2 * kBehindFrom, 3 * signs_.last_lateness);
}

bool Overload::starves() const {
  const bool too_many = signs_.just_over || static_cast<double>(runs_) > kKeptShare * meter_.most_now();
  return viewers_.telling() || signs_.resting ||
         (signs_.last_lateness >= kStarvesFrom && too_many && !signs_.rush);
}

// Pairs have no time to wait for single segments. Runs that are about to be paired will not be late for long.
double Overload::ranked_share() const {
  if (signs_.just_over) return 1;
  const bool far_too_many =
      gives_up(Comfort::single_writes) && static_cast<double>(runs_) > kFarTooMany * meter_.most_now();
  return far_too_many ? kMostRanked : std::min(paired_share_, kMostRanked);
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
                        loads_.machine().robbed() || level_ >= Level::late || link_.narrow(now) ||
                        now < gave_up_at(Comfort::runs) + kOverRemembered ||
                        shedding_.share(now, runs_) > 0 ||
                        (runs_ > 0 && meter_.busy_share() - handshake_share_ > CpuLoad::kRelieved);
  if (measures != measuring()) {
    meter_ = LoopMeter(node_);
    link_ = {};
    signs_ = {};
    paired_share_ = 0;
    relieved_at_ = now;
    if (measures) jams_.skip_links();
    look_.set(measures ? meter_.due() : kNever);
  }
  signs_.stalls = node_.cpu().stalls();
  if (measures) {
    signs_.lateness = meter_.lateness();
    signs_.last_lateness = meter_.last_lateness();
    signs_.busy_share = (meter_.busy_share() - handshake_share_) * counted_share();
    signs_.idles = meter_.busy_share() - handshake_share_ < CpuLoad::kRelieved;
    signs_.rush = meter_.joins_per_s() > kRushPerS * static_cast<double>(runs_) && !loads_.choked() &&
                  now < relieved_at_ + kRushTakes;
    signs_.need = need();
    signs_.jammed = jams_.jammed() || link_.narrow(now);
    signs_.resting = link_.rests_runs();
    signs_.link_is_short = link_.endings_due() > 0;
    signs_.choked = loads_.choked() || link_.rested_since() <= now - kNeighboursHeard;
    signs_.robbed = loads_.machine().robbed();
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

  if (!gives_up(Comfort::kept_viewers)) relieved_at_ = now;
  signs_.neighbours_have_room = loads_.room() > 0;
  spared_ = std::isfinite(link_.seats()) ? viewers_.spared() : 0;
  link_.look(now, static_cast<double>(viewers_.seated() - spared_), patience_with_link());
  time_shortage(span);
  review();
  pace_pairs(span);
  log_trouble();
  loads_.post_if_changed();
  viewers_.looked();
}

// After an outage or an edge's loss, many viewers catch up at once, and that passes.
std::optional<Duration> Overload::patience_with_link() const {
  if (viewers_.seated() < kFewRuns) return std::nullopt;
  return node_.in_doubt() || loads_.just_lost_a_neighbour() ? kOverAfter : 0us;
}

void Overload::log_trouble() {
  if (level_ < Level::jammed || (level_ <= logged_level_ && node_.now() < logged_at_ + kLogEvery)) return;
  if (node_.now() < logged_at_ + kLogEvery / 10) return;
  logged_at_ = node_.now();
  logged_level_ = level_;
  spdlog::info(
      "this edge is {}{}: {} runs, {} ms late, its loop {:.0f}% busy and {:.0f}% on a core, {:.0f}% of runs "
      "paired",
      name_of(level_), signs_.jammed && level_ != Level::jammed ? " and jammed" : "", runs_,
      signs_.lateness / 1ms, 100 * meter_.busy_share(), 100 * meter_.busy_share() * meter_.on_core(),
      100 * paired_share_);
}

void Overload::time_shortage(Duration span) {
  const Time now = node_.now();
  if (level_ < Level::behind || signs_.lateness < kLateFrom || viewers_.telling()) {
    signs_.behind_for = std::max(signs_.behind_for - 2 * span, 0us);
    if (signs_.behind_for == 0us) shortage_ = {};
    return;
  }
  // A pause of the process is no shortage, however long.
  span = std::min(span, kLongestLook);
  signs_.behind_for += span;
  if (signs_.behind_for >= kCostSettled) short_at_ = now;
  if (signs_.behind_for > kCostSettled) {
    for (double* sum : {&shortage_.carried, &shortage_.sending, &shortage_.input_each, &shortage_.seconds})
      *sum *= 1 - to_seconds(span) / to_seconds(kOverAfter);
    shortage_.carried += meter_.carried().in_pairs * to_seconds(span);
    shortage_.sending += (meter_.sending_share() - handshake_share_) * to_seconds(span);
    shortage_.input_each += (meter_.busy_share() - meter_.sending_share()) * to_seconds(span) /
                            static_cast<double>(std::max({runs_, connections_, int64_t{1}}));
    shortage_.seconds += to_seconds(span);
  }
  if (signs_.behind_for < kOverAfter || now < sounded_at_ + kSoundEvery) return;
  sounded_at_ = now;
  signs_.all_fit = static_cast<double>(runs_) * share_of_a_run() <= 1;
  signs_.sinking = viewers_.sinking();
}

void Overload::pace_pairs(Duration span) {
  double per_s = 0;
  if (level_ >= Level::rushed) {
    pressed_at_ = node_.now();
    if (signs_.lateness > kBehindFrom && signs_.last_lateness >= kLateFrom)
      per_s = kPairedPerS * to_seconds(signs_.lateness - kBehindFrom) /
              to_seconds(kPairedFastestFrom - kBehindFrom);
  } else if (signs_.lateness < kLateFrom) {
    const double spare = std::max(kFullBusyShare - signs_.busy_share, 0.0);
    per_s = -kPartedPerS * spare * (1 + to_seconds(node_.now() - pressed_at_));
  }
  paired_share_ = std::clamp(paired_share_ + per_s * to_seconds(span), 0.0, 1.0);
}

bool Overload::machine_is_full() const { return loads_.machine().full() && meter_.on_core() < kWaitsBelow; }

// A round's moves cost the machine as much as their viewers do in seconds. On a full one they would make all
// its edges late enough for the next round.
bool Overload::sheds_at_once() const { return is_pressed() && !machine_is_full(); }

// On a crowded machine, that takes lateness which viewers notice, and more than one pause.
bool Overload::is_pressed() const {
  const bool late = loads_.machine().crowded() && meter_.on_core() < kWaitsBelow
                        ? signs_.lateness >= kBehindFrom && signs_.last_lateness >= deadline::kReportAfter
                        : std::max(signs_.lateness, signs_.last_lateness) >= kBehindFrom;
  return hands_on() && !signs_.idles && late;
}

// A machine that has taken others' viewers would be the first to fail in a finale, when moves cost most.
double Overload::lighter_neighbours() const {
  if (!loads_.machine().heavy() || level_ >= Level::late || signs_.jammed || signs_.rush || node_.in_doubt())
    return 0;
  double sum = 0;
  for (const auto& [edge, room] : loads_.with_room())
    sum += std::clamp(kLightBelow - loads_.of(edge), 0.0, room);
  return sum;
}

size_t Overload::movers_due(int64_t staying) {
  const Time now = node_.now();
  const bool choked = signs_.choked;
  // In the first round the measure still has the cost from before the shortage.
  const double most = meter_.carried().singly / std::max(meter_.sending_share(), kLeastShare);
  const bool measured = !choked && is_pressed() && shedding_.share(now, runs_) > 0 &&
                        static_cast<double>(staying) < kFullBusyShare * most;
  const double busy_share = signs_.busy_share / (is_pressed() ? std::max(counted_share(), kLeastShare) : 1);
  const double unpaired_share = busy_share * (1 + (signs_.pairing ? kUnpairingAdds * paired_share_ : 0));
  const double robbed_share = signs_.robbed ? CpuLoad::kRelieved / (1 - loads_.machine().excess()) : 0;
  const size_t due =
      shedding_.due(now, {.wanted = hands_on(),
                          .busy_share = std::max(choked ? 1 : unpaired_share, robbed_share),
                          .late = choked || is_pressed(),
                          .machine_full = !choked && machine_is_full(),
                          .staying = static_cast<double>(staying),
                          .fitting = measured && !signs_.robbed ? kRelievedSendingShare * most : 0,
                          .room = node_.in_doubt() && !choked ? 0 : loads_.room()});
  return due > 0 ? due
                 : shedding_.spare(LoopMeter::kLookEvery, static_cast<double>(staying), lighter_neighbours());
}

// Over the present shortage. Those who get nothing make input too, which ends with their runs.
double Overload::share_of_a_run() const {
  return shortage_.sending / shortage_.carried + shortage_.input_each / shortage_.seconds;
}

size_t Overload::endings_due() {
  if (!gives_up(Comfort::runs)) return 0;
  if (const size_t count = link_.endings_due(); count > 0) {
    link_.note_endings();
    review();
    return count;
  }
  const auto runs = static_cast<double>(runs_);
  seats_ = std::max(kLeastKept * runs, kKeptShare / share_of_a_run());
  const double kept = seats_ * (1 - std::min(kLentForTelling * (runs / seats_ - 1), kMostLent));
  signs_.behind_for = 0us;
  signs_.sinking = false;
  shortage_ = {};
  review();
  if (!(runs >= seats_ + 1)) return 0;
  const auto count = static_cast<size_t>(runs - kept);
  spdlog::warn("this edge has been behind for seconds, and no neighbour has room: it ends {} of {} runs",
               count, runs_);
  return count;
}

bool Overload::has_seats(size_t runs) const {
  return signs_.just_over && signs_.lateness < kLateFrom && !viewers_.telling() &&
         static_cast<double>(runs_ + static_cast<int64_t>(runs)) <= seats_;
}

}  // namespace duelcast
