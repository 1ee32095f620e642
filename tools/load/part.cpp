#include "load/part.h"

#include <fmt/ranges.h>

#include <ctime>

#include "check/footage.h"
#include "check/packing.h"
#include "load/excuses.h"
#include "load/ferry.h"
#include "load/owned_battles.h"
#include "load/sizing.h"
#include "load/viewer_pool.h"

namespace duelcast::load {
namespace {

using client::steady_now;

constexpr Duration kTick = 1ms;
// A small machine pays dearly for each wake-up and each lone packet. The wait counts against the system.
constexpr Duration kFleetTick = 10ms;
constexpr Duration kOwnStall = 100ms;
constexpr Duration kReviewEvery = 20ms;
// Sockets are read between turns, so that a burst of actions does not make the edges look slow.
constexpr Duration kLongestTurn = 2ms;
// The setup takes this long at least, which spreads the viewers' send phases evenly.
constexpr Duration kShortestRamp = 1s;
constexpr size_t kJoinsAtOnce = 500;
constexpr size_t kBattlesAtOnce = 100;
constexpr Duration kSetupPatience = 30s;
constexpr Duration kLastAnswers = kLongestWindDown - kLastWatch;
// The whole run samples the mixers this often, and at least once for so many segments that can be watched.
constexpr Duration kSampleEvery = 1s;
constexpr int kSegmentsPerSample = 10'000;

// How long this thread has run, and how long it has waited for a core, in seconds.
std::pair<double, double> own_times() {
  double waited_ns = 0;
  std::string ran;
  std::ifstream("/proc/thread-self/schedstat") >> ran >> waited_ns;
  return {static_cast<double>(std::clock()) / CLOCKS_PER_SEC, waited_ns * 1e-9};
}

std::vector<bool> edges_away_from(const FleetFile& fleet, const std::string& machine) {
  std::vector<bool> away;
  for (const NodeEntry& node : fleet.nodes) {
    if (node.member.role == Role::edge) away.push_back(!machine.empty() && node.machine != machine);
  }
  return away;
}

check::Regions regions_of(const Scenario& scenario, const std::vector<PlannedBattle>& plan,
                          const BattleIds& ids) {
  check::Regions regions{.round_trip_ms = static_cast<uint16_t>(scenario.regions.round_trip / 1ms)};
  for (BattleNumber battle = 0; battle < plan.size(); ++battle)
    regions.of_cells[ids.of(battle).shard.cell] = plan[battle].region;
  return regions;
}

class Part {
 public:
  Part(const Scenario& scenario, const FleetFile& fleet, const PartOptions& options, PartBoard& board)
      : options_(options),
        board_(board),
        poll_every_(options.machine.empty() ? kTick : kFleetTick),
        key_(options.ids.key()),
        schedule_(scenario, options.share),
        network_(io_, {options.ca, poll_every_}),
        platform_(network_, fleet, scenario, schedule_.battles(), options.share, options.ids,
                  edges_away_from(fleet, options.machine)),
        recorder_(steady_now(), client::wall_now() + options.clock_offset / 1ms, key_),
        record_{.run = identity_of(scenario, fleet, options.share.territory), .part = options.share.part + 1},
        phones_(scenario.has_phones() ? std::make_unique<PhoneNetwork>(scenario.viewers, options.share.part)
                                      : nullptr),
        context_{scenario,      schedule_.battles(),
                 network_,      platform_,
                 recorder_,     record_,
                 phones_.get(), edges_away_from(fleet, options.machine)},
        battles_(context_),
        pool_(context_, options.share, key_),
        notices_(options.notices),
        random_(key_, options.share.part) {
    network_.on_ignored_dial = std::bind_front(&check::Recorder::dial_ignored, &recorder_);
    if (scenario.has_regions()) recorder_.record().regions = regions_of(scenario, context_.plan, options.ids);
    if (!options.roads.empty()) pool_.open_roads(agenda_, options.roads, options.share.part);
    platform_.has_ferry = !options.docks.empty();
    platform_.on_create = [this](const BattleId& id, const BattleSpec& spec) {
      recorder_.create(id, spec, steady_now());
    };
    platform_.on_created = [this](const BattleId& id) { recorder_.confirm(id, steady_now()); };
    platform_.on_trouble = [this](const Error& error) {
      context_.note(fmt::format("calls repeated after {}", name_of(error.code)));
    };
    recorder_.unread_for = [this](Time now) {
      const Duration age = network_.input_age(now);
      if (age > kOwnStall) context_.note("messages that the generator may have read late");
      return age;
    };
  }

  PartRecord play() {
    agenda_.read_ahead(!options_.roads.empty());
    if (context_.scenario.media.codec == CodecKind::h264) check::Footage::of(context_.scenario.media);
    const Time began = steady_now();
    renew_board(began);
    set_up_ranks(false);
    board_.preparing_s = to_seconds(steady_now() - began);
    board_.progress = Progress::prepared;
    await_zero();
    set_up_ranks(true);
    board_.progress = Progress::seated;
    await_start();
    follow_schedule();
    wind_down();
    prune_record();
    if (const uint64_t late = phones_ ? phones_->late_packets() : 0) {
      record_.notes.incidents["packets that the generator passed on over 50 ms late"] = late;
    }
    record_.record = std::move(recorder_.record());
    return std::move(record_);
  }

 private:
  // Runs the sockets, and `step` between them, until it gives true.
  void run_until(Duration every, const std::function<bool(Time)>& step) {
    boost::asio::steady_timer timer(io_);
    const std::function<void(boost::system::error_code)> turn = [&](boost::system::error_code) {
      const Time now = steady_now();
      if (now >= renewed_ + kReviewEvery) renew_board(now);
      if (step(now)) return io_.stop();
      timer.expires_after(now + every - client::steady_now());
      timer.async_wait(turn);
    };
    timer.async_wait(turn);
    io_.restart();
    io_.run();
  }

  // With one edge on the machine, a client would have none to fail over to.
  bool plays_its_own_machine() const {
    const std::vector<bool>& far = context_.far_edges;
    return !options_.machine.empty() && !far[options_.share.part] && std::ranges::count(far, false) > 1;
  }

  void renew_board(Time now) {
    platform_.stay_on_machine(over_loopback_ && !board_.own_edges_failed);
    renewed_ = now;
    board_.alive = std::chrono::steady_clock::now();
    board_.lacked_descriptors = network_.lacked_descriptors();
    board_.actions = context_.actions;
    board_.late_actions = context_.late_actions;
    board_.cpu_s = static_cast<double>(std::clock()) / CLOCKS_PER_SEC;
    board_.pictures = recorder_.record().segments_received - recorder_.record().bridges_received;
  }

  // `advance` gives how many of the `total` are ready. The schedule waits for none that are not.
  void set_up(std::string_view what, size_t total, const std::function<size_t(Time)>& advance) {
    size_t best = 0;
    Time deadline = steady_now() + kSetupPatience;
    run_until(std::max(2 * kTick, poll_every_), [&](Time now) {
      const size_t ready = advance(now);
      if (ready > std::exchange(best, std::max(best, ready))) deadline = now + kSetupPatience;
      if (ready < total && now >= deadline) {
        board_.was_stuck = true;
        if (options_.one_setup) return true;
        throw std::runtime_error(fmt::format("the setup is stuck{}: {} of {} {}. Incidents: {}",
                                             network_.lacked_descriptors() ? " for want of descriptors" : "",
                                             ready, total, what, record_.notes.incidents));
      }
      return ready >= total || now >= context_.zero;
    });
  }

  // Those whose starting battle is timed, or the others.
  void set_up_ranks(bool timed) {
    std::vector<BattleNumber> own;
    for (BattleNumber first = 0; first < context_.scenario.battles.count; ++first) {
      if (!platform_.owns(first)) continue;
      if (timed) battles_.plan_timed(first);
      if (context_.plan[first].timed == timed) own.push_back(first);
    }
    size_t opened = 0;
    set_up("battles are fed", own.size(), [&](Time) {
      const size_t ready = opened - std::min(opened, battles_.starting());
      while (opened < std::min(own.size(), ready + kBattlesAtOnce)) battles_.start(own[opened++]);
      return ready;
    });
    while (opened < own.size()) battles_.start(own[opened++]);
    std::vector<Action> arrivals;
    std::ranges::copy_if(arrivals_, std::back_inserter(arrivals),
                         [&](const Action& arrival) { return context_.plan[arrival.battle].timed == timed; });
    if (!arrivals.empty()) seat_viewers(arrivals);
  }

  // Says whether more may be due.
  bool perform_some(Duration until) {
    std::array<Action, 8> room;
    size_t count = 0;
    for (std::optional<Action> action; count < room.size() && (action = agenda_.next(until));)
      room[count++] = *action;
    pool_.expect({room.data(), count});
    for (const Action& action : std::span(room).first(count)) perform(steady_now(), action);
    return count == room.size();
  }

  void seat_viewers(const std::vector<Action>& arrivals) {
    const size_t total = arrivals.size();
    const size_t before = pool_.served();
    const size_t pace = joins_per_second(options_.machine.empty());
    const double gap_s = std::ceil(static_cast<double>(total) / pace) * to_seconds(kShortestRamp) / total;
    Time next = steady_now();
    size_t arrived = 0;
    set_up("viewers are watching", total, [&](Time now) {
      next = std::max(next, now - kReviewEvery);
      for (; arrived < std::min(total, pool_.served() - before + kJoinsAtOnce) && next <= now;
           next += from_seconds(gap_s)) {
        pool_.perform(now, arrivals[arrived++]);
      }
      return pool_.served() - before;
    });
    while (arrived < total) pool_.perform(steady_now(), arrivals[arrived++]);
  }

  void await_zero() {
    run_until(kTick, [&](Time) { return board_.zero_ms != 0; });
    record_.run.start_ms = board_.zero_ms;
    const Time now = steady_now();
    context_.zero = now + 1ms * static_cast<int64_t>(record_.run.start_ms - recorder_.wall(now));
    platform_.set_zero(context_.zero);
    for (const OutageChange& change : hiccups_of(context_.scenario)) take(change);
  }

  void await_start() {
    run_until(kTick, [&](Time now) { return now >= context_.zero; });
    // The promises hold during the setup too, but its waits are not the scenario's.
    check::Record& record = recorder_.record();
    record.timings = {.broken_runs = record.timings.broken_runs};
    for (auto& [region, timings] : record.abroad) timings = {.broken_runs = timings.broken_runs};
    for (auto& [id, battle] : record.battles) battle.camera_to_screen = {};
    record.scores.left_out = {};
  }

  void take(const OutageChange& change) {
    const check::Scope battles =
        scope_of(change.ranks, change.stage_cells, context_.plan, nonces_of(options_.ids.all()));
    if (change.begins)
      return recorder_.begin_outage(change.kind, context_.zero + change.at, battles, change.region);
    recorder_.end_outage(change.kind, context_.zero + change.at, battles, change.region);
  }

  void read_notices(Time now) {
    if (now < next_notices_) return;
    next_notices_ = now + kReviewEvery;
    for (const Notice& notice : notices_.read()) {
      if (const auto* change = std::get_if<OutageChange>(&notice)) take(*change);
      if (const auto* health = std::get_if<RegionHealth>(&notice))
        platform_.set_lost(health->region, health->lost);
    }
  }

  void follow_schedule() {
    const auto before = own_times();
    const Scenario& scenario = context_.scenario;
    const std::optional<Duration> sample_every = time_between_samples();
    Time next_sample =
        sample_every ? context_.zero + *sample_every * options_.share.part / options_.share.territory.parts()
                     : kNever;
    run_until(poll_every_, [&](Time began) {
      read_notices(began);
      for (; began >= next_sample; next_sample += *sample_every) sample_mixers();
      while (perform_some(began - context_.zero)) {
        if (steady_now() >= began + std::max(kLongestTurn, poll_every_)) return false;
      }
      return began >= context_.zero + scenario.duration;
    });
    const auto after = own_times();
    record_.notes.cpu_s = after.first - before.first;
    record_.notes.starved_s = after.second - before.second;
  }

  void perform(Time now, const Action& action) {
    context_.performed(now - (context_.zero + action.at));
    if (action.kind == Action::Kind::close) return battles_.close(action.battle);
    if (action.kind != Action::Kind::drop_host) return pool_.perform(now, action);
    battles_.drop_host(action.battle, action.host, context_.zero + action.until);
  }

  // The parts share the samples as they share the ranks.
  std::optional<Duration> time_between_samples() const {
    const Scenario& scenario = context_.scenario;
    Rank owned = 0;
    for (Rank rank = 1; rank <= scenario.battles.count; ++rank) owned += options_.share.owns(rank) ? 1 : 0;
    if (owned == 0) return std::nullopt;
    const auto renditions = std::min<int64_t>(
        scenario.viewers.count, int64_t{scenario.battles.count} * (1 + kSeats * kSeats) * kSizes);
    return std::min<Duration>(kSampleEvery, scenario.media.segment() * kSegmentsPerSample / renditions) *
           scenario.battles.count / owned;
  }

  // Has two mixers make a segment that a viewer has just received. The battle is the part's own, so the edge
  // that is asked is at its home. On a fleet they are its first two mixers, so that the edge dials no far
  // one.
  void sample_mixers() {
    const size_t mixers = record_.run.nodes[Role::mixer] / context_.scenario.regions.count;
    const std::optional<ViewerPool::Seen> seen = pool_.sample(random_);
    if (!seen || mixers < 2) return;
    const bool chained =
        context_.scenario.media.has_chains() && !context_.scenario.plain && random_.chance(0.5);
    const Layout layout = chained ? seen->layout.chain() : seen->layout;
    for (const size_t rank : {0U, options_.machine.empty() ? 1 + random_.below(mixers - 1) : 1}) {
      const std::string rest = fmt::format("/segments/{}/{}?mixer={}", to_string(layout), seen->index, rank);
      platform_.api(seen->battle)
          .call_once(platform_.request("GET", seen->battle, rest), [this, seen](auto answer) {
            if (!answer)
              return context_.note(fmt::format("samples refused as {}", name_of(answer.error().code)));
            recorder_.sample(platform_.id(seen->battle), answer->body, answer->headers["duelcast-mixer"]);
          });
    }
  }

  void wind_down() {
    const Time calm = context_.zero + context_.scenario.calm_from();
    run_until(kReviewEvery, [&](Time now) {
      read_notices(now);
      pool_.wind_down(now, now >= calm + kLastWatch);
      const bool rests = pool_.idle() && pool_.open_votes() + battles_.reading() == 0;
      pool_.keep_viewers(rests);
      board_.departures = pool_.departures();
      board_.welcomes = pool_.welcomes();
      board_.progress = rests ? Progress::resting : Progress::seated;
      const bool others_may_come = !options_.roads.empty() && !board_.dismissed && now < calm + kLastWatch;
      return now >= calm + kLastAnswers || (rests && !others_may_come);
    });
    run_until(kTick, [&](Time now) { return pool_.dismiss_some(now); });
    battles_.read_finals_again();
    const Time deadline = steady_now() + kLastWatch;
    run_until(kReviewEvery, [&](Time now) { return now >= deadline || battles_.reading() == 0; });
    battles_.give_up();
  }

  void prune_record() {
    auto& battles = recorder_.record().battles;
    for (BattleNumber number = 0; number < context_.plan.size(); ++number) {
      const Rank rank = context_.plan[number].rank;
      if (!options_.share.territory.unshared(rank) || pool_.has_shared(rank)) continue;
      const auto battle = battles.find(platform_.id(number));
      if (battle != battles.end()) check::prune_unshared(battle->second);
    }
  }

  const PartOptions& options_;
  PartBoard& board_;
  Duration poll_every_;
  uint64_t key_;
  Schedule schedule_;
  std::vector<Action> arrivals_ = schedule_.starting_viewers();
  Agenda agenda_{schedule_};
  boost::asio::io_context io_{1};
  client::Network network_;
  Ferry ferry_{network_, options_.docks};
  Platform platform_;
  check::Recorder recorder_;
  PartRecord record_;
  std::unique_ptr<PhoneNetwork> phones_;
  Context context_;
  OwnedBattles battles_;
  ViewerPool pool_;
  NoticeReader notices_;
  Time next_notices_;
  Time renewed_;
  Random random_;
  bool over_loopback_ = plays_its_own_machine();
};

}  // namespace

RunIdentity identity_of(const Scenario& scenario, const FleetFile& fleet, const Territory& territory) {
  RunIdentity run{
      .scenario_hash = scenario.hash, .parts = territory.parts(), .segment_ms = scenario.media.segment_ms};
  for (const NodeEntry& node : fleet.nodes) {
    ++run.nodes[node.member.role];
    if (node.member.role != Role::edge) continue;
    if (scenario.has_regions()) run.edge_regions.push_back(territory.region_of(run.edge_names.size()));
    run.edge_names.push_back(node.member.name);
    run.edge_machines.push_back(node.machine);
  }
  return run;
}

PartRecord play_part(const Scenario& scenario, const FleetFile& fleet, const PartOptions& options,
                     PartBoard& board) {
  if (!options.roads.empty()) {
    const auto wall = std::chrono::floor<Duration>(std::chrono::system_clock::now().time_since_epoch());
    client::shift_steady_clock(Time(wall + options.clock_offset) - steady_now());
  }
  return Part(scenario, fleet, options, board).play();
}

}  // namespace duelcast::load
